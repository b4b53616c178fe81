package recording

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"unicode"

	"golang.org/x/sync/errgroup"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
)

// Limits of legal holds. Lengths are in bytes.
const (
	MaxHolds            = 100_000
	MaxHoldCameras      = 250_000
	MaxCaseNumberLength = 200
	MaxNoteLength       = 4000
)

const (
	maxConcurrentTimelines = 16
	// maxIntactRanges keeps Hold.IntactTimes within one commit. Further cameras use Hold.IntactFrom.
	maxIntactRanges = 20_000
)

var holdSchema = control.Schema[Hold]{Prefix: "recording/holds/", Version: 1}

// lastHoldSchema has one row, which changes with every new hold, so that a commit can require that there is none.
var lastHoldSchema = control.Schema[string]{Prefix: LastHoldKey, Version: 1}

// LastHoldKey is the control key that changes with every new hold.
const LastHoldKey = "recording/last-hold"

// holdTable caches the holds. Unlike a control.Table it keeps track of rows that it cannot decode,
// because ignoring a hold would delete evidence.
type holdTable struct {
	stopWatch func()

	mutex        sync.Mutex
	byKey        map[string]Hold
	decodeErrors map[string]error
	// byCamera is immutable, and nil after a change until it is needed.
	byCamera map[media.CameraID][]media.TimeRange
}

func newHoldTable(store control.Store) *holdTable {
	t := &holdTable{byKey: map[string]Hold{}, decodeErrors: map[string]error{}}
	t.stopWatch = store.Watch(holdSchema.Prefix, func(update control.Update) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.byCamera = nil
		for _, entry := range update.Entries {
			delete(t.byKey, entry.Key)
			delete(t.decodeErrors, entry.Key)
			if row, err := holdSchema.DecodeEntry(entry); err != nil {
				t.decodeErrors[entry.Key] = err
			} else if row.Exists() {
				t.byKey[entry.Key] = row.Value
			}
		}
	})
	return t
}

func (t *holdTable) getDecodeError() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return errors.Join(slices.Collect(maps.Values(t.decodeErrors))...)
}

func (t *holdTable) getTimesByCamera() map[media.CameraID][]media.TimeRange {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byCamera == nil {
		t.byCamera = groupHoldTimes(maps.Values(t.byKey))
	}
	return t.byCamera
}

func groupHoldTimes(holds iter.Seq[Hold]) map[media.CameraID][]media.TimeRange {
	byCamera := map[media.CameraID][]media.TimeRange{}
	for hold := range holds {
		for _, camera := range hold.Cameras {
			byCamera[camera] = append(byCamera[camera], hold.TimeRange)
		}
	}
	return byCamera
}

func (t *holdTable) listByCamera(camera media.CameraID) (holds []Hold) {
	if len(t.getTimesByCamera()[camera]) == 0 {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, hold := range t.byKey {
		if _, hasCamera := slices.BinarySearch(hold.Cameras, camera); hasCamera {
			holds = append(holds, hold)
		}
	}
	return holds
}

// listIntactTimes returns the times of camera from which holds have prevented any deletion.
func (t *holdTable) listIntactTimes(camera media.CameraID) (intact []media.TimeRange) {
	for _, hold := range t.listByCamera(camera) {
		intact = append(intact, hold.listIntactTimes(camera)...)
	}
	return intact
}

// listIntactTimes returns the parts of h from which retention has deleted nothing of camera.
func (h Hold) listIntactTimes(camera media.CameraID) []media.TimeRange {
	if intact, isListed := h.IntactTimes[camera]; isListed {
		return intact
	} else if start := max(h.Start, cmp.Or(h.IntactFrom, h.CreatedAt)); start < h.End {
		return []media.TimeRange{{Start: start, End: h.End}}
	}
	return nil
}

// setIntactTimes records in hold what has not expired now.
func (s *Service) setIntactTimes(ctx context.Context, hold *Hold) {
	ctx, cancel := context.WithTimeout(ctx, memoryQueryTimeout) // A slow subcluster must not delay the hold.
	defer cancel()
	getExcerpt := s.fetchExcerpts(ctx, hold.Cameras...)
	policy, findCutoff := s.buildPolicy(), s.buildCutoffLookup()
	hold.IntactFrom, hold.IntactTimes = hold.Start, nil
	intactByCamera := make([][]media.TimeRange, len(hold.Cameras))
	for i, camera := range hold.Cameras {
		known := getExcerpt(camera)
		before := max(policy(camera).Before, known.ExpiredBefore)
		if known.isPartial {
			before = max(before, findCutoff(camera))
		}
		expired := subtractRanges(hold.TimeRange, listTimesBefore(before), slices.Concat(s.listKeptTimes(camera), known.listKeptEstimatedTimes(before)))
		if intactByCamera[i] = subtractRanges(hold.TimeRange, []media.TimeRange{hold.TimeRange}, expired); len(expired) > 0 {
			hold.IntactFrom = max(hold.IntactFrom, expired[len(expired)-1].End)
		}
	}
	rangeCount := 0
	for i, intact := range intactByCamera {
		if len(intact) > 0 && intact[0].Start < hold.IntactFrom && rangeCount+len(intact) <= maxIntactRanges {
			if hold.IntactTimes == nil {
				hold.IntactTimes = map[media.CameraID][]media.TimeRange{}
			}
			hold.IntactTimes[hold.Cameras[i]], rangeCount = intact, rangeCount+len(intact)
		}
	}
}

// listKeptEstimatedTimes returns the stated times of the estimated video on the nodes that arrived after expiredBefore.
func (e excerpt) listKeptEstimatedTimes(expiredBefore media.Timestamp) (kept []media.TimeRange) {
	for _, estimate := range e.Estimates {
		for _, times := range listSpanTimes(e.Readable.Overlapping(estimate.Sequences), media.SeriesMain) {
			if estimate.Bounds.End > expiredBefore && times.Overlaps(estimate.Stated) {
				kept = append(kept, intersectTimes(times, estimate.Stated))
			}
		}
	}
	return kept
}

// FindExpiryEnd returns the end of the newest footage of camera within h that had expired at its creation, or 0.
func (h Hold) FindExpiryEnd(camera media.CameraID) media.Timestamp {
	expired := subtractRanges(h.TimeRange, []media.TimeRange{h.TimeRange}, h.listIntactTimes(camera))
	if h.IntactFrom == 0 || len(expired) == 0 {
		return 0
	}
	return expired[len(expired)-1].End
}

// AddHold stores hold under a new ID. Its range may lie in the future, and covers footage that is
// uploaded later.
func (s *Service) AddHold(ctx context.Context, hold Hold) (Hold, error) {
	hold.CaseNumber = strings.TrimSpace(hold.CaseNumber)
	hold.Cameras = slices.Compact(slices.Sorted(slices.Values(hold.Cameras)))
	hold.ID, hold.CreatedAt = strings.ToLower(rand.Text()[:16]), s.getClusterTime()
	if err := s.validateHold(hold); err != nil {
		return Hold{}, fmt.Errorf("add hold: %w", err)
	}
	s.setIntactTimes(ctx, &hold)
	if _, err := s.config.Control.Commit(ctx, holdSchema.PutOp(hold.ID, hold), lastHoldSchema.PutOp("", hold.ID)); err != nil {
		return Hold{}, fmt.Errorf("add hold for case %q: %w", hold.CaseNumber, err)
	}
	return hold, nil
}

func (s *Service) validateHold(hold Hold) error {
	s.holds.mutex.Lock()
	holdCount := len(s.holds.byKey)
	s.holds.mutex.Unlock()
	switch {
	case hold.CaseNumber == "" || len(hold.CaseNumber) > MaxCaseNumberLength || strings.ContainsFunc(hold.CaseNumber, unicode.IsControl):
		return fmt.Errorf("%w: case_number must be one line of 1 to %d bytes", ErrInvalidArgument, MaxCaseNumberLength)
	case len(hold.Cameras) == 0 || len(hold.Cameras) > MaxHoldCameras:
		return fmt.Errorf("%w: a hold has 1 to %d cameras, not %d", ErrInvalidArgument, MaxHoldCameras, len(hold.Cameras))
	case len(hold.Note) > MaxNoteLength:
		return fmt.Errorf("%w: note has %d bytes, and the limit is %d", ErrInvalidArgument, len(hold.Note), MaxNoteLength)
	case holdCount >= MaxHolds:
		return fmt.Errorf("%w: the cluster has its limit of %d holds", ErrInvalidArgument, MaxHolds)
	}
	return validateTimes(hold.TimeRange)
}

// ReleaseHold removes a hold. Its footage is deleted if it has expired and no other hold covers it. The
// result is that of commitChange.
func (s *Service) ReleaseHold(ctx context.Context, id string, isConfirmed bool) (Deletion, error) {
	return s.commitChange(ctx, isConfirmed, func(change *policyChange) error {
		row, err := holdSchema.Read(ctx, s.config.Control, id)
		if err != nil || !row.Exists() {
			return fmt.Errorf("release hold %q: %w", id, cmp.Or(err, ErrNotFound))
		}
		change.op, change.mayDelete, change.ReleasedHold = holdSchema.DeleteOp(id), true, id
		return nil
	})
}

// ListDeletedFootage returns, for each camera of hold, the gaps in its range that are expired or lost, and those
// that may be because nodes do not answer. It reads the timelines only of cameras that can have any.
func (s *Service) ListDeletedFootage(ctx context.Context, hold Hold) [][]Gap {
	gaps, getExcerpt, policy := make([][]Gap, len(hold.Cameras)), s.fetchExcerpts(ctx, hold.Cameras...), s.buildPolicy()
	var group errgroup.Group
	group.SetLimit(maxConcurrentTimelines)
	for i, camera := range hold.Cameras {
		known := getExcerpt(camera)
		mayHaveLoss := s.mayBeArchived(camera) || known.isPartial || len(known.Missing) > 0 ||
			slices.ContainsFunc(listSpanTimes(known.Readable, media.SeriesEvent), hold.Overlaps) ||
			slices.ContainsFunc(classifySpans(known.Readable.Overlapping(media.SeriesMain.Sequences()), nil).holes, hold.Overlaps)
		if !mayHaveLoss && max(policy(camera).Before, known.ExpiredBefore) <= hold.Start {
			continue
		}
		group.Go(func() error {
			timeline, trackGaps, err := s.DescribeTracks(ctx, camera, hold.TimeRange, media.SeriesByPriority[:]...)
			if err != nil {
				timeline = []Interval{{hold.TimeRange, StateUnavailable}}
			}
			for _, interval := range timeline {
				gaps[i] = append(gaps[i], Gap{interval, media.TrackVideo})
			}
			gaps[i] = slices.DeleteFunc(append(gaps[i], trackGaps...), func(gap Gap) bool { return !mayBeDeleted[gap.State] })
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.
	return gaps
}

// ListHolds returns all holds, by case number and then by age. It needs no quorum.
func (s *Service) ListHolds() []Hold {
	s.holds.mutex.Lock()
	holds := slices.Collect(maps.Values(s.holds.byKey))
	s.holds.mutex.Unlock()
	slices.SortFunc(holds, func(a, b Hold) int {
		return cmp.Or(cmp.Compare(a.CaseNumber, b.CaseNumber), cmp.Compare(a.CreatedAt, b.CreatedAt))
	})
	return holds
}
