package cluster

import (
	"context"
	"crypto/subtle"
	"errors"
	"math"
	"net/http"
	"slices"
	"strings"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/pki"
	"example.com/fieldcam/internal/cluster/rpc"
	"example.com/fieldcam/internal/cluster/statedir"
)

// maxNodeCount limits the size of a cluster.
const maxNodeCount = 256

// serveJoin admits a node that presents the join secret, and gives it the control state.
func (c *Cluster) serveJoin(ctx context.Context, request joinRequest) (statedir.State, error) {
	if request.Protocol != pki.ProtocolServerName {
		return statedir.State{}, rpc.Refuse(http.StatusUpgradeRequired, "%v", pki.ErrOtherRelease)
	}
	for {
		id, err := c.admitNode(ctx, request)
		if errors.Is(err, control.ErrConflict) {
			continue
		}
		if err != nil {
			return statedir.State{}, err
		}
		c.config.Logger.Info("admitted a node", "id", id, "name", request.Node.Name, "address", request.Node.ControlAddress)
		state := c.store.exportState()
		state.Node = id
		return state, nil
	}
}

func (c *Cluster) admitNode(ctx context.Context, request joinRequest) (control.NodeID, error) {
	// The secret is checked against the mirror, so that an anonymous request costs no consensus
	// round. The commit's condition fails if the mirror was outdated.
	record, err := readClusterRecord(c.store.mirror)
	if err != nil {
		return 0, err
	}
	if subtle.ConstantTimeCompare(request.Secret, record.Value.JoinSecret) != 1 {
		c.metrics.refusedRequests.Inc()
		if !c.HasCaughtUp() || !c.HasQuorum() { // The token may be newer than the mirror, or come from a restore.
			return 0, control.ErrUnavailable
		}
		return 0, rpc.Refuse(http.StatusForbidden, "the join token is no longer valid; print the current one with `fieldcam cluster token`")
	}
	row, err := c.findReplacedNode(ctx, request.Node)
	if err != nil {
		return 0, err
	}
	return c.commitAdmission(ctx, request, record, row)
}

// commitAdmission writes the row of the joining node in place of row, which need not exist.
func (c *Cluster) commitAdmission(
	ctx context.Context, request joinRequest, record control.Row[clusterRecord], row control.Row[control.NodeInfo],
) (control.NodeID, error) {
	// Concurrent admissions would conflict in etcd. Here one that has waited costs no commit.
	c.admissionMutex.Lock()
	defer c.admissionMutex.Unlock()
	if ctx.Err() != nil {
		return 0, ctx.Err()
	}
	if c.store.mirror.Lookup(clusterSchema.Key(clusterRecordName)).Revision != record.Revision {
		return 0, control.ErrConflict
	}
	joined := request.Node
	joined.ID, joined.Voter, joined.Draining = row.Value.ID, row.Value.Voter, row.Value.Draining
	joined.Subcluster, joined.Movable = row.Value.Subcluster, row.Value.Movable || !row.Exists()
	joined.JoinRevision = c.store.mirror.Revision()
	if !row.Exists() {
		if len(c.store.nodes.List()) >= maxNodeCount || record.Value.LastNodeID == math.MaxUint16 {
			return 0, rpc.Refuse(http.StatusConflict, "the cluster has reached its limit of %d nodes or %d node IDs", maxNodeCount, math.MaxUint16)
		}
		record.Value.LastNodeID++
		joined.ID = record.Value.LastNodeID
	}
	event := Event{Node: c.config.Node.Name, Actor: "join token", Action: ActionJoin, Detail: joined.Name + " at " + joined.ControlAddress}
	row.Value = joined
	others := slices.DeleteFunc(c.store.nodes.ListRows(), func(other control.Row[control.NodeInfo]) bool { return other.Value.ID == joined.ID })
	ops, _ := buildDivisionOps(append(others, row), joined.ID)
	revision, err := c.store.Commit(ctx, append(ops, event.newPutOp(), clusterSchema.PutOp(clusterRecordName, record.Value).IfRevision(record.Revision))...)
	if err != nil {
		return 0, err
	}
	return joined.ID, c.store.waitForRevision(ctx, revision)
}

// findReplacedNode returns the row of the stopped node that has the name of joining, if any.
func (c *Cluster) findReplacedNode(ctx context.Context, joining control.NodeInfo) (control.Row[control.NodeInfo], error) {
	var none control.Row[control.NodeInfo]
	var replaced control.NodeInfo
	for _, node := range c.store.nodes.List() {
		if strings.EqualFold(node.Name, joining.Name) {
			replaced = node
		} else if node.ControlAddress == joining.ControlAddress {
			return none, rpc.Refuse(http.StatusConflict, "address %s belongs to node %q; correct `host`, or set `name: %s` to replace that node",
				node.ControlAddress, node.Name, node.Name)
		}
	}
	if replaced.ID == 0 {
		return none, nil
	}
	if c.supervisor.prober.isRunningElsewhere(ctx, replaced, joining.ControlAddress) {
		return none, rpc.Refuse(http.StatusConflict, "a node named %q is running at %s; give this node another `name`", replaced.Name, replaced.ControlAddress)
	}
	c.supervisor.prober.recordJoinRequest(replaced.ID) // The quorum for the read may need this answer.
	return control.NodeSchema.Read(ctx, c.store, replaced.ID.String())
}
