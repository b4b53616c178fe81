package cluster

import (
	"cmp"
	"encoding/json"
	"net/http"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/member"
)

// lineageHeader carries the sender's lineageState as JSON in each call on the control port.
const lineageHeader = "Fieldcam-Lineage"

// lineageState identifies the etcd cluster that produced a node's control state.
type lineageState struct {
	Number member.Lineage `json:"number"`
	// RestoreID is random, and tells apart restores that chose one Number. It is empty before the first restore.
	RestoreID          string `json:"restore_id,omitempty"`
	ListsSeveralVoters bool   `json:"lists_several_voters,omitempty"`
}

// collidesWith reports whether two different restores have the same Number, so that their revisions are not comparable.
func (l lineageState) collidesWith(other lineageState) bool {
	return l.Number == other.Number && l.RestoreID != other.RestoreID
}

// trackSeed runs as a watcher of control.SeedSchema.
func (s *store) trackSeed(update control.Update) {
	if seed := control.FindSeed(update.Entries); seed.Exists() {
		s.seed.Store(&seed)
	}
}

func (s *store) getSeed() control.Row[control.Seed] {
	return *cmp.Or(s.seed.Load(), &control.Row[control.Seed]{})
}

// getLineageState returns fields that belong to one lineage, even while the node follows a restore.
func (s *store) getLineageState() lineageState {
	for {
		state := lineageState{Number: s.getLineage(), RestoreID: s.getSeed().Name}
		if state.ListsSeveralVoters = s.listsSeveralVoters(); state.Number == s.getLineage() {
			return state
		}
	}
}

// lineageTransport adds lineageHeader to each request.
type lineageTransport struct {
	*http.Transport
	store *store
}

func (t lineageTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	value, _ := json.Marshal(t.store.getLineageState()) // Every field is encodable.
	request = request.Clone(request.Context())
	request.Header.Set(lineageHeader, string(value))
	return t.Transport.RoundTrip(request)
}

func parseLineageHeader(r *http.Request) (sender lineageState) {
	_ = json.Unmarshal([]byte(r.Header.Get(lineageHeader)), &sender) // The zero value matches no lineage.
	return sender
}

// refuseOtherHistories passes on the requests of nodes for which this node's revisions mean the same commits.
func (c *Cluster) refuseOtherHistories(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch own, sender := c.store.getLineageState(), parseLineageHeader(r); {
		case own.collidesWith(sender):
			http.Error(w, "it runs another restore of this cluster; to abandon one of the two, stop its nodes, "+
				"delete their control directories and join them to the other", http.StatusConflict)
		case own.Number == sender.Number && sender.ListsSeveralVoters && !own.ListsSeveralVoters && r.URL.Path != statusMethod.Path &&
			c.supervisor.local.mayBeFirstVoterAlone(r.Context()):
			http.Error(w, "its disk predates the second voter", http.StatusServiceUnavailable)
		default:
			next.ServeHTTP(w, r)
		}
	})
}
