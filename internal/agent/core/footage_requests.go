package core

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/agent/spool"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// maxSourceLag is how long after a request's end its frames may still arrive from a source.
const maxSourceLag = 5 * time.Second

// requestList finds the frames of the owner's requests and of the periods around alerts, and follows their upload.
type requestList struct {
	// session is the one in which the searches started.
	session *wire.Session
	// directed is from the latest directive.
	directed []wire.FootageRequest
	// tracked has the highest priority first.
	tracked []*trackedRequest
	// unsynced are the frames that were only in memory when the disk failed. They precede all others.
	unsynced []media.SequenceRange
	// needsUpdate is set by whatever may change the requests' frames or states, and isSearching while a search waits for the disk.
	needsUpdate, isSearching bool
}

type trackedRequest struct {
	wire.FootageRequest
	isAlert  bool
	search   *spool.Search
	progress wire.RequestProgress
}

// listRequests merges the directive with the spool's alerts. Someone waits for a request with an ID, and nobody for a legal hold.
func (c *Core) listRequests() {
	r := &c.requests
	previous := r.tracked
	r.tracked, r.needsUpdate = nil, true
	addRequest := func(request wire.FootageRequest, isAlert bool) {
		tracked := &trackedRequest{FootageRequest: request, isAlert: isAlert, progress: wire.RequestProgress{ID: request.ID}}
		if index := slices.IndexFunc(previous, func(old *trackedRequest) bool { return old.FootageRequest == request && old.isAlert == isAlert }); index >= 0 {
			tracked = previous[index]
		}
		r.tracked = append(r.tracked, tracked)
	}
	for _, request := range r.directed {
		if request.ID != 0 {
			addRequest(request, false)
		}
	}
	for _, period := range c.spool.ListAlertPeriods() {
		addRequest(wire.FootageRequest{Start: period.Start, End: period.End}, true)
	}
	for _, request := range r.directed {
		if request.ID == 0 {
			addRequest(request, false)
		}
	}
}

// restartSearches follows a handshake, which may have dated and numbered the backlog anew.
func (c *Core) restartSearches() {
	c.requests.session = c.session
	c.listRequests()
	for _, request := range c.requests.tracked {
		request.search, request.progress.State = nil, wire.RequestSearching
	}
	c.upload.overdue = nil
}

// observeEvent requests the footage around an alert.
func (c *Core) observeEvent(now media.Instant, event *media.Frame) {
	if marker, err := media.ParseMarker(event.Payload); err == nil && marker.Kind == media.MarkerAlert {
		c.spool.MarkAlert(event)
		c.sender.WakeForAlert(now)
		c.listRequests()
	}
}

// advanceRequests gives the sender the requested frames, and reports at once a request whose state has changed.
func (c *Core) advanceRequests(now media.Instant) {
	r := &c.requests
	if c.session != nil && c.session != r.session {
		c.restartSearches()
	}
	if c.session == nil || !r.needsUpdate && !r.isSearching {
		return
	}
	clusterTime := c.clock.getClusterTime(now)
	if c.spool.EndAlertPeriods(clusterTime) {
		c.listRequests()
	}
	r.needsUpdate, r.isSearching = false, false
	sequences, hasUploadedAlert := slices.Clone(r.unsynced), false
	for _, request := range r.tracked {
		times := media.TimeRange{Start: request.Start, End: request.End}
		if request.search == nil {
			request.search = c.spool.NewSearch(times)
		}
		// Searches take turns, because each would evict the segments of the others.
		if r.isSearching = r.isSearching || c.spool.AdvanceSearch(request.search); !r.isSearching {
			hasChanged := request.updateProgress(c.spool.MeasureSearch(request.search), clusterTime)
			if hasChanged && request.ID != 0 {
				c.requestStatus(now)
			}
		}
		if request.isAlert && request.progress.State == wire.RequestComplete {
			c.spool.ForgetAlertPeriod(times)
			hasUploadedAlert = true
		}
		sequences = c.spool.AppendSequences(sequences, request.search)
	}
	if c.sender.SetRequestedFrames(now, sequences); hasUploadedAlert {
		c.listRequests()
	}
}

// updateProgress reports whether the state has changed.
func (r *trackedRequest) updateProgress(result spool.SearchResult, now media.Timestamp) bool {
	progress := &r.progress
	previous := progress.State
	progress.RemainingKiB = uint32(min((result.PendingBytes+1023)>>10, 1<<32-1))
	progress.TotalKiB = max(progress.TotalKiB, progress.RemainingKiB)
	switch {
	case result.SendableFrames > 0 || result.IsOpen && now.Sub(r.End) < maxSourceLag:
		progress.State = wire.RequestUploading
	case result.PendingFrames > 0:
		progress.State = wire.RequestBlocked
	default:
		progress.State = wire.RequestComplete
	}
	return progress.State != previous
}

func (c *Core) listRequestProgress() (progress []wire.RequestProgress) {
	for _, request := range c.requests.tracked {
		if request.ID != 0 {
			progress = append(progress, request.progress)
		}
	}
	return progress
}
