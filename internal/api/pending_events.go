package api

import (
	"context"
	"slices"
	"strings"
	"time"

	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

const pendingCommitPollInterval = 500 * time.Millisecond

// pendingCommit is written in the commit of a change, and is deleted once two nodes have the change's audit events.
// Normally the request's handler has recorded those by then. After a crash or a timeout they are made from this row.
type pendingCommit struct {
	// Change is empty if no handler records the events.
	Change string         `json:"change"`
	Node   control.NodeID `json:"node"`
	// Caller has the fields that all events of the request share. Its time and node identify them in the log.
	Caller audit.Event    `json:"caller"`
	Events []pendingEvent `json:"events"`
}

// pendingEvent stands for one event for each of Cameras, or for one if there is none.
type pendingEvent struct {
	Action  string          `json:"action"`
	Detail  string          `json:"detail,omitempty"`
	Cameras []pendingCamera `json:"cameras,omitempty"`
	// CameraIDs replaces Cameras for a hold whose names would not fit in its commit. Its events get the names that are current then.
	CameraIDs []media.CameraID `json:"camera_ids,omitempty"`
}

type pendingCamera struct {
	ID    media.CameraID `json:"id,omitempty"`
	Name  string         `json:"name,omitempty"`
	Group string         `json:"group,omitempty"`
}

var pendingCommitSchema = control.Schema[pendingCommit]{Prefix: "api/pending-events/", Version: 1}

// auditPendingCommits completes the audit of finished requests until ctx ends.
func (s *Server) auditPendingCommits(ctx context.Context) {
	table := control.NewTable(control.TableConfig[pendingCommit]{Store: s.Store, Schema: pendingCommitSchema, Logger: s.Logger})
	defer table.Close()
	for wait.Sleep(ctx, pendingCommitPollInterval) == nil {
		rows := slices.DeleteFunc(table.Rows(), func(row control.Row[pendingCommit]) bool { return !s.shouldAudit(row.Value) })
		if len(rows) == 0 || s.lacksQuorum() {
			continue
		}
		if err := s.auditCommits(ctx, rows); err != nil {
			s.Logger.Debug("cannot complete the audit of committed changes yet", "error", err)
		}
	}
}

// shouldAudit selects the commits of this node's finished requests. The first running index node also takes those of absent nodes.
func (s *Server) shouldAudit(commit pendingCommit) bool {
	self, isReachable := s.Index.Self(), s.Index.GetMesh().IsReachable
	if commit.Node == self {
		_, isRunning := s.runningChanges.Load(commit.Change)
		return !isRunning
	}
	indexNodes := s.Index.ListIndexNodes()
	first := slices.IndexFunc(indexNodes, isReachable)
	return first >= 0 && indexNodes[first] == self && !isReachable(commit.Node) && !mesh.IsReachedByPeer(s.Mesh.Peers(), commit.Node)
}

func (s *Server) auditCommits(ctx context.Context, rows []control.Row[pendingCommit]) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	freshness := audit.Confirmed
	if slices.ContainsFunc(rows, func(row control.Row[pendingCommit]) bool { return row.Value.Node != s.Index.Self() }) {
		freshness = audit.Recorded
	}
	if _, err := s.Audit.CollectEvents(ctx, freshness); err != nil {
		return err
	}
	var deletions []control.Op
	for _, row := range rows {
		if err := s.recordMissingEvents(ctx, row.Value); err != nil {
			return err
		}
		deletions = append(deletions, pendingCommitSchema.DeleteOp(row.Name))
	}
	if err := s.Audit.CommitEvents(ctx); err != nil || (len(s.Nodes.List()) > 1 && !s.Audit.WaitForSecondCopy(ctx)) {
		return err
	}
	_, err := s.Store.CommitEach(ctx, deletions)
	return err
}

func (s *Server) recordMissingEvents(ctx context.Context, commit pendingCommit) error {
	// A handler's event stands for all commits of its request, and has no action here. A recovered one stands for its own.
	type eventKey struct {
		camera media.CameraID
		action string
	}
	event, isRecorded := commit.Caller, map[eventKey]bool{}
	query := audit.Query{
		Period: media.TimeRange{Start: event.Time, End: event.Time + 1}, SkipsEarlierViewings: true, Actor: event.Actor, Node: event.Node,
	}
	for stored, err := range s.Audit.FetchEvents(ctx, query) {
		if err != nil {
			return err
		}
		if keysByAction[stored.Action] != "" {
			key := eventKey{camera: stored.Camera}
			if stored.IsRecovered() {
				key.action = stored.Action
			}
			isRecorded[key] = true
		}
	}
	for _, pending := range commit.Events {
		if event.Action, event.Detail = pending.Action, pending.Detail; commit.Change != "" {
			event.Detail = strings.TrimPrefix(pending.Detail+"; "+audit.RecoveredEventNote, "; ")
		}
		if pending.Cameras = slices.Concat(pending.Cameras, convertSlice(pending.CameraIDs, s.describePendingCamera)); len(pending.Cameras) == 0 {
			pending.Cameras = []pendingCamera{{}}
		}
		for _, camera := range pending.Cameras {
			if !isRecorded[eventKey{camera: camera.ID}] && !isRecorded[eventKey{camera.ID, event.Action}] {
				event.Camera, event.CameraName, event.Group = camera.ID, camera.Name, camera.Group
				s.Audit.RecordWithBackpressure(event)
			}
		}
	}
	return nil
}
