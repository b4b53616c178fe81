package directory

import (
	"context"
	"math"
	"slices"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/rpc"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/index"
	"example.com/fieldcam/internal/media"
)

const (
	// callTimeout bounds the attempt on one index node. One that hangs is left sooner, when the failure detector suspects it.
	callTimeout         = time.Second
	maxRequestBytes     = 16 << 20
	largestBacklogCount = 10
	// namedCameraCount is the number of cameras that an alarm names.
	namedCameraCount = 5
)

// calls are the procedures that run on an index node.
type calls struct {
	observe   index.Call[media.CameraID, sentObservation]
	search    index.Call[searchRequest, searchResponse]
	summarize index.Call[[]string, FleetSummary]
	follow    index.Call[followRequest, followResponse]
}

func (d *Directory) registerCalls() {
	d.calls = calls{
		observe:   newCall(d, "observe", d.answerObserve),
		search:    newCall(d, "search", d.answerSearch),
		summarize: newCall(d, "summarize", d.answerSummarize),
		follow:    newCall(d, "follow", d.answerFollow),
	}
}

// newCall makes the caller of a new index node, which lacks statuses, try the next.
func newCall[Request, Response any](d *Directory, name string, answer func(Request) Response) index.Call[Request, Response] {
	method := rpc.Method[Request, Response]{Path: "/directory/v1/" + name, MaxRequestBytes: maxRequestBytes}
	return index.NewCall(d.config.Index, method, callTimeout, func(ctx context.Context, request Request) (response Response, err error) {
		if err := d.parts.WaitUntilMerged(ctx); err != nil {
			return response, err
		}
		return answer(request), nil
	})
}

// callOrAnswer returns the response of an index node, or else that of this node's own table. It fails only if ctx has ended.
func callOrAnswer[Request, Response any](ctx context.Context, call index.Call[Request, Response], answer func(Request) Response, request Request) (
	response Response, err error,
) {
	if response, err = call(ctx, request); err == nil || ctx.Err() != nil {
		return response, err
	}
	return answer(request), nil
}

// sentObservation adds the fields that the encoding of a Status leaves out.
type sentObservation struct {
	Observation   Observation
	OrphanedBytes int64
	OrphanedOn    media.CameraID
}

func (s sentObservation) join() Observation {
	s.Observation.Status.OrphanedBytes, s.Observation.Status.OrphanedOn = s.OrphanedBytes, s.OrphanedOn
	return s.Observation
}

func (d *Directory) answerObserve(camera media.CameraID) sentObservation {
	observed := d.ObserveLocally(camera)
	return sentObservation{observed, observed.Status.OrphanedBytes, observed.Status.OrphanedOn}
}

// DescribeLocally is DescribeCamera with the result of ObserveLocally.
func (d *Directory) DescribeLocally(camera *fleet.Camera) client.Camera {
	observed := d.observeTable(camera.ID, false)
	return d.DescribeCamera(camera, &observed)
}

type searchRequest struct {
	Search client.CameraSearch
	Groups []string
}

type searchResponse struct {
	Page client.CameraPage
	// Revision is one that the registry of the answering node had reached.
	Revision  control.Revision
	IsPartial bool
}

func (d *Directory) answerSearch(request searchRequest) (response searchResponse) {
	response.Revision, _ = d.changes.getRevisions()
	response.IsPartial = d.IsPartial()
	d.readRows(true, func(rows *rowSet) {
		response.Page = rows.searchRows(request.Search, rows.buildGroupFilter(request.Groups))
	})
	return response
}

// FleetSummary describes the cameras of some groups.
type FleetSummary struct {
	Totals          Totals
	LargestBacklogs []client.Camera
	// IsPartial is that of the Directory which answered.
	IsPartial bool
}

// SummarizeFleet returns the totals of the cameras of groups.
func (d *Directory) SummarizeFleet(ctx context.Context, groups []string) (FleetSummary, error) {
	return callOrAnswer(ctx, d.calls.summarize, d.answerSummarize, groups)
}

func (d *Directory) answerSummarize(groups []string) (response FleetSummary) {
	var largest []*row
	response.IsPartial = d.IsPartial()
	d.readRows(true, func(rows *rowSet) {
		filter := rows.buildGroupFilter(groups)
		response.Totals, largest = rows.sumTotals(filter), rows.listLargestBacklogs(filter, largestBacklogCount)
	})
	for _, listed := range largest {
		response.LargestBacklogs = append(response.LargestBacklogs, d.DescribeLocally(listed.camera))
	}
	// A status may have arrived since the rows were read.
	slices.SortStableFunc(response.LargestBacklogs, func(a, b client.Camera) int { return int(b.BacklogBytes - a.BacklogBytes) })
	return response
}

// FindExtent returns the area of the latest positions in this node's own table, for the cameras of groups, or nil if there is none.
func (d *Directory) FindExtent(groups []string) (extent *client.Area) {
	d.readRows(false, func(rows *rowSet) { extent = rows.findExtent(rows.buildGroupFilter(groups)) })
	return extent
}

// Overview is what every node knows of the whole cluster without a call. It is at most about a second old.
type Overview struct {
	// Totals is nil while no index node answers.
	Totals *Totals
	// SpoolMinutes is the time in which the first rate-limited camera's spool would fill with no upload, or +Inf.
	SpoolMinutes float64
	// OverBudget has, for each group, its connected cameras with a modem past its budget.
	OverBudget map[string]CameraSample `cbor:",omitempty"`
	// Outages has, by group, the number of cameras that have gone offline together and have not returned.
	Outages map[string]int `cbor:",omitempty"`
	// FailingWebhooks is the result of Config.ListFailingWebhooks.
	FailingWebhooks []string `cbor:",omitempty"`
	// Reports has one report of each subcluster, if there are several.
	Reports []Report `cbor:",omitempty"`
	// PartialFor is the time since the first of the latest calls that no index node answered.
	PartialFor time.Duration `cbor:"-"`
}

// CameraSample is a number of cameras, and the lowest few of their IDs.
type CameraSample struct {
	Count int
	IDs   []media.CameraID
}

// GetOverview returns the latest Overview, which the caller must not modify. It makes no call.
func (d *Directory) GetOverview() *Overview { return d.subscription.overview.Load() }

// buildOverview needs the read lock.
func (d *Directory) buildOverview(rows *rowSet) *Overview {
	overview := &Overview{Totals: new(rows.sumTotals(nil)), SpoolMinutes: math.Inf(1), OverBudget: map[string]CameraSample{}, Reports: d.table.listReports()}
	if overview.Outages = rows.connections.outages; d.config.ListFailingWebhooks != nil {
		overview.FailingWebhooks = d.config.ListFailingWebhooks()
	}
	for limited := range rows.limited {
		overview.SpoolMinutes = min(overview.SpoolMinutes, limited.spoolMinutes)
	}
	for exhausted := range rows.overBudget {
		sample := overview.OverBudget[exhausted.group.name]
		position, _ := slices.BinarySearch(sample.IDs, exhausted.camera.ID)
		sample.Count, sample.IDs = sample.Count+1, slices.Insert(sample.IDs, position, exhausted.camera.ID)[:min(sample.Count+1, namedCameraCount)]
		overview.OverBudget[exhausted.group.name] = sample
	}
	return overview
}
