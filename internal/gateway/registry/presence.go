package registry

import (
	"context"
	"sync"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/cluster/rpc"
	"example.com/fieldcam/internal/ownership/record"
)

const (
	// offlineTimeout is the silence after which the other gateways take a gateway's cameras. Gateways report every second.
	offlineTimeout = 3500 * time.Millisecond
	// exchangeTimeout bounds the wait for an index node that hangs.
	exchangeTimeout = 250 * time.Millisecond
	// minCopyChanges is more changes of a gateway's run than a restart and a late report cause.
	minCopyChanges = 4
)

// presenceMethod stores a report, unless its Gateway is zero, and returns all that the node has.
var presenceMethod = rpc.Method[presence, []presence]{Path: "/gateways/v1/presence", MaxRequestBytes: 1 << 20}

// presence is the latest report of a gateway. It is soft state: it decides who pulls a camera, and never who may.
type presence struct {
	Gateway record.GatewayID
	Report  client.GatewayReport
	// Silence is the time since Report, and Uptime how long the gateway had been online by then.
	Silence, Uptime time.Duration
	// IsCopied says that the reports of several runs alternate.
	IsCopied bool
}

func (p presence) isOnline() bool {
	return p.Gateway != 0 && p.Silence < offlineTimeout && !p.Report.IsStopping
}

// presenceTable has the reports that have reached this node.
type presenceTable struct {
	mutex   sync.Mutex
	entries map[record.GatewayID]presenceEntry
}

type presenceEntry struct {
	report                  client.GatewayReport
	reportedAt, onlineSince time.Time
	// runChangeCount counts the reports whose run differed from the previous one's, since a pause of offlineTimeout in those.
	runChangeCount int
	runChangedAt   time.Time
}

// exchangeReport stores reported, and returns the presence of each of gateways that has one. It forgets the others.
func (t *presenceTable) exchangeReport(now time.Time, reported presence, gateways []record.GatewayID) (known []presence) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := t.entries
	t.entries = map[record.GatewayID]presenceEntry{}
	for _, gateway := range gateways {
		entry, exists := previous[gateway]
		if now.Sub(entry.runChangedAt) >= offlineTimeout {
			entry.runChangeCount = 0
		}
		if gateway == reported.Gateway {
			if entry.report.Run != reported.Report.Run {
				entry.runChangeCount, entry.runChangedAt = entry.runChangeCount+1, now
			}
			if now.Sub(entry.reportedAt) >= offlineTimeout || entry.report.IsStopping {
				entry.onlineSince = now
			}
			entry.report, entry.reportedAt, exists = reported.Report, now, true
		}
		if exists {
			t.entries[gateway] = entry
			known = append(known, presence{
				Gateway: gateway, Report: entry.report, Silence: now.Sub(entry.reportedAt), Uptime: entry.reportedAt.Sub(entry.onlineSince),
				IsCopied: entry.runChangeCount >= minCopyChanges,
			})
		}
	}
	return known
}

func (s *Service) exchangeLocally(reported presence) []presence {
	var gateways []record.GatewayID
	for _, row := range s.table.Rows() {
		gateways = append(gateways, row.Value.ID)
	}
	return s.presence.exchangeReport(time.Now(), reported, gateways)
}

func (s *Service) servePresence() {
	presenceMethod.Handle(s.config.Index.GetMesh().Mux(), func(_ context.Context, reported presence) ([]presence, error) {
		return s.exchangeLocally(reported), nil
	})
}

// exchangePresence gives reported to every reachable index node, so that the loss of two hides no gateway, and merges their tables.
// It reports whether any of them answered.
func (s *Service) exchangePresence(ctx context.Context, reported presence) (merged map[record.GatewayID]presence, isKnown bool) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	nodes := s.config.Index.ListIndexNodes()
	tables, errs := make([][]presence, len(nodes)), make([]error, len(nodes))
	var calls sync.WaitGroup
	for position, node := range nodes {
		if node == s.config.Index.Self() {
			tables[position] = s.exchangeLocally(reported)
			continue
		}
		calls.Go(func() {
			tables[position], errs[position] = presenceMethod.Send(ctx, rpc.BindNode(s.config.Index.GetMesh().SendRequest, node), reported)
		})
	}
	calls.Wait()
	merged = map[record.GatewayID]presence{}
	for position, table := range tables {
		isKnown = isKnown || errs[position] == nil
		for _, entry := range table {
			merged[entry.Gateway] = mergePresence(merged[entry.Gateway], entry)
		}
	}
	return merged, isKnown
}

// mergePresence returns the later report. An index node that was away has missed a part of the uptime.
func mergePresence(first, second presence) presence {
	if first.Gateway == 0 || second.Silence < first.Silence {
		first, second = second, first
	}
	if second.isOnline() {
		first.Uptime = max(first.Uptime, second.Uptime)
	}
	return first
}

// ListGateways returns the gateways by name.
func (s *Service) ListGateways(ctx context.Context) []client.Gateway {
	gateways := []client.Gateway{}
	if s.table.Len() == 0 {
		return gateways
	}
	presences, _ := s.exchangePresence(ctx, presence{})
	for _, row := range s.table.Rows() {
		known := presences[row.Value.ID]
		gateway := client.Gateway{
			Name: row.Name, State: client.GatewayOffline, Endpoints: row.Value.Endpoints, Version: known.Report.Version, IsCopied: known.IsCopied,
			PullNetworks: known.Report.PullNetworks, CameraCount: known.Report.CameraCount, BacklogBytes: known.Report.BacklogBytes,
		}
		if known.Gateway != 0 {
			gateway.LastContact = s.config.Now().Add(-known.Silence)
		}
		if known.isOnline() {
			gateway.State = client.GatewayOnline
		} else if row.Value.CredentialDigest == nil {
			gateway.State = client.GatewayAwaitingEnrolment
		}
		gateways = append(gateways, gateway)
	}
	return gateways
}
