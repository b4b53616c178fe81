// Package outbox makes a change of the control state and its audit events atomic. The commit of a change stores its events in a
// row, and the Outbox records those that the audit log then lacks.
//
// It imports audit, control, mesh, index and fleet. Run owns one goroutine. The other methods are safe for concurrent use.
package outbox

import (
	"cmp"
	"context"
	"crypto/rand"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/index"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

const (
	pollInterval = 500 * time.Millisecond
	auditTimeout = 50 * time.Second
)

// Config configures an Outbox.
type Config struct {
	Store       control.Store
	Nodes       *control.NodeTable
	Index       *index.Service
	Log         *audit.Log
	Fleet       *fleet.Registry
	LacksQuorum func() bool
	// IsChangeAction reports whether events with action are those of a commit.
	IsChangeAction func(action string) bool
	Logger         *slog.Logger
}

// Outbox is one node's part in completing the audit of commits.
type Outbox struct {
	config Config
	// runningChanges has the ID of each change whose handler has not returned.
	runningChanges sync.Map
}

// New returns an Outbox.
func New(config Config) *Outbox { return &Outbox{config: config} }

// StartChange leaves the events of the commits whose Change is id to their handler, until it calls finish.
func (o *Outbox) StartChange(id string) (finish func()) {
	o.runningChanges.Store(id, nil)
	return func() { o.runningChanges.Delete(id) }
}

// DescribeCamera returns the present name and group of a camera, which are empty if it is not registered.
func (o *Outbox) DescribeCamera(id media.CameraID) Camera {
	camera := cmp.Or(o.config.Fleet.GetCamera(id), &fleet.Camera{})
	return Camera{id, camera.Name, camera.Group}
}

// Commit is written in the commit of a change, and is deleted once two nodes have the change's audit events.
// Normally the request's handler has recorded those by then. After a crash or a timeout they are made from this row.
type Commit struct {
	// Change is empty if no handler records the events.
	Change string         `json:"change"`
	Node   control.NodeID `json:"node"`
	// Caller has the fields that all events of the request share. Its time and node identify them in the log.
	Caller audit.Event `json:"caller"`
	Events []Event     `json:"events"`
}

// Event stands for one event for each of Cameras, or for one if there is none.
type Event struct {
	Action  string   `json:"action"`
	Detail  string   `json:"detail,omitempty"`
	Cameras []Camera `json:"cameras,omitempty"`
	// CameraIDs replaces Cameras for a hold whose names would not fit in its commit. Its events get the names that are current then.
	CameraIDs []media.CameraID `json:"camera_ids,omitempty"`
}

// Camera is a camera as it was at the commit.
type Camera struct {
	ID    media.CameraID `json:"id,omitempty"`
	Name  string         `json:"name,omitempty"`
	Group string         `json:"group,omitempty"`
}

var commitSchema = control.Schema[Commit]{Prefix: "api/pending-events/", Version: 1}

// NewPutOp returns the write that stores c.
func (c Commit) NewPutOp() control.Op { return commitSchema.PutOp(rand.Text(), c) }

// Run completes the audit of finished requests until ctx ends.
func (o *Outbox) Run(ctx context.Context) {
	table := control.NewTable(control.TableConfig[Commit]{Store: o.config.Store, Schema: commitSchema, Logger: o.config.Logger})
	defer table.Close()
	for wait.Sleep(ctx, pollInterval) == nil {
		rows := slices.DeleteFunc(table.Rows(), func(row control.Row[Commit]) bool { return !o.shouldAudit(row.Value) })
		if len(rows) == 0 || o.config.LacksQuorum() {
			continue
		}
		if err := o.auditCommits(ctx, rows); err != nil {
			o.config.Logger.Debug("cannot complete the audit of committed changes yet", "error", err)
		}
	}
}

// shouldAudit selects the commits of this node's finished requests. The first running index node also takes those of absent nodes.
func (o *Outbox) shouldAudit(commit Commit) bool {
	self, isReachable := o.config.Index.Self(), o.config.Index.GetMesh().IsReachable
	if commit.Node == self {
		_, isRunning := o.runningChanges.Load(commit.Change)
		return !isRunning
	}
	indexNodes := o.config.Index.ListIndexNodes()
	first := slices.IndexFunc(indexNodes, isReachable)
	return first >= 0 && indexNodes[first] == self && !isReachable(commit.Node) && !mesh.IsReachedByPeer(o.config.Index.GetMesh().Peers(), commit.Node)
}

func (o *Outbox) auditCommits(ctx context.Context, rows []control.Row[Commit]) error {
	ctx, cancel := context.WithTimeout(ctx, auditTimeout)
	defer cancel()
	freshness := audit.Confirmed
	if slices.ContainsFunc(rows, func(row control.Row[Commit]) bool { return row.Value.Node != o.config.Index.Self() }) {
		freshness = audit.Recorded
	}
	if _, err := o.config.Log.CollectEvents(ctx, freshness); err != nil {
		return err
	}
	var deletions []control.Op
	commitsByRequest := map[requestKey][]Commit{}
	for _, row := range rows {
		key := requestKey{row.Value.Caller.Time, row.Value.Caller.Actor, row.Value.Caller.Node}
		commitsByRequest[key], deletions = append(commitsByRequest[key], row.Value), append(deletions, commitSchema.DeleteOp(row.Name))
	}
	for _, commits := range commitsByRequest {
		if err := o.recordMissingEvents(ctx, commits...); err != nil {
			return err
		}
	}
	if err := o.config.Log.CommitEvents(ctx); err != nil || (len(o.config.Nodes.List()) > 1 && !o.config.Log.WaitForSecondCopy(ctx)) {
		return err
	}
	_, err := o.config.Store.CommitEach(ctx, deletions)
	return err
}

// requestKey identifies the events of one request in the log.
type requestKey struct {
	time        media.Timestamp
	actor, node string
}

// eventKey identifies an event of a request. A handler's event stands for all commits of its request, and has no action here.
// A recovered one stands for its own.
type eventKey struct {
	camera media.CameraID
	action string
}

// recordMissingEvents takes the commits of one request, so that the events of a large import are read once, and not for each commit.
func (o *Outbox) recordMissingEvents(ctx context.Context, commits ...Commit) error {
	event, isRecorded := commits[0].Caller, map[eventKey]bool{}
	query := audit.Query{
		Period: media.TimeRange{Start: event.Time, End: event.Time + 1}, SkipsEarlierViewings: true, Actor: event.Actor, Node: event.Node,
	}
	for stored, err := range o.config.Log.FetchEvents(ctx, query) {
		if err != nil {
			return err
		}
		if o.config.IsChangeAction(stored.Action) {
			key := eventKey{camera: stored.Camera}
			if stored.IsRecovered() {
				key.action = stored.Action
			}
			isRecorded[key] = true
		}
	}
	for _, commit := range commits {
		o.recordCommitEvents(commit, isRecorded)
	}
	return nil
}

func (o *Outbox) recordCommitEvents(commit Commit, isRecorded map[eventKey]bool) {
	event := commit.Caller
	for _, pending := range commit.Events {
		if event.Action, event.Detail = pending.Action, pending.Detail; commit.Change != "" {
			event.Detail = strings.TrimPrefix(pending.Detail+"; "+audit.RecoveredEventNote, "; ")
		}
		pending.Cameras = slices.Clone(pending.Cameras)
		for _, id := range pending.CameraIDs {
			pending.Cameras = append(pending.Cameras, o.DescribeCamera(id))
		}
		if len(pending.Cameras) == 0 {
			pending.Cameras = []Camera{{}}
		}
		for _, camera := range pending.Cameras {
			if !isRecorded[eventKey{camera: camera.ID}] && !isRecorded[eventKey{camera.ID, event.Action}] {
				event.Camera, event.CameraName, event.Group = camera.ID, camera.Name, camera.Group
				o.config.Log.RecordWithBackpressure(event)
			}
		}
	}
}
