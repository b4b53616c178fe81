package retention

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

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/peercall"
)

// Limits of legal holds. Lengths are in bytes.
const (
	MaxHolds            = 100_000
	MaxHoldCameras      = 250_000
	MaxCaseNumberLength = 200
	MaxNoteLength       = 4000
)

// MaxIntactRanges keeps Hold.IntactTimes within one commit. Further cameras use Hold.IntactFrom.
const MaxIntactRanges = 20_000

// HoldSchema has the legal holds, by ID.
var HoldSchema = control.Schema[Hold]{Prefix: "recording/holds/", Version: 1, Tracking: control.TrackDeletions}

// LastHoldSchema has one row, which changes with every new hold, so that a commit can require that there is none.
var LastHoldSchema = control.Schema[string]{Prefix: LastHoldKey, Version: 1}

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
	t.stopWatch = store.Watch(HoldSchema.Prefix, func(update control.Update) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.byCamera = nil
		for _, entry := range update.Entries {
			delete(t.byKey, entry.Key)
			delete(t.decodeErrors, entry.Key)
			if row, err := HoldSchema.DecodeEntry(entry); err != nil {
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
	ctx, cancel := context.WithTimeout(ctx, peercall.MemoryQueryTimeout) // A slow subcluster must not delay the hold.
	defer cancel()
	getExcerpt := s.config.Footage.FetchExcerpts(ctx, hold.Cameras...)
	policy, findCutoff := s.BuildPolicy(), s.buildCutoffLookup()
	hold.IntactFrom, hold.IntactTimes = hold.Start, nil
	intactByCamera := make([][]media.TimeRange, len(hold.Cameras))
	for i, camera := range hold.Cameras {
		known := getExcerpt(camera)
		before := max(policy(camera).Before, known.ExpiredBefore)
		if known.IsPartial {
			before = max(before, findCutoff(camera))
		}
		expired := footage.SubtractRanges(hold.TimeRange, footage.ListTimesBefore(before), slices.Concat(s.ListKeptTimes(camera), known.ListKeptEstimatedTimes(before)))
		if intactByCamera[i] = footage.SubtractRanges(hold.TimeRange, []media.TimeRange{hold.TimeRange}, expired); len(expired) > 0 {
			hold.IntactFrom = max(hold.IntactFrom, expired[len(expired)-1].End)
		}
	}
	rangeCount := 0
	for i, intact := range intactByCamera {
		if len(intact) > 0 && intact[0].Start < hold.IntactFrom && rangeCount+len(intact) <= MaxIntactRanges {
			if hold.IntactTimes == nil {
				hold.IntactTimes = map[media.CameraID][]media.TimeRange{}
			}
			hold.IntactTimes[hold.Cameras[i]], rangeCount = intact, rangeCount+len(intact)
		}
	}
}

// FindExpiryEnd returns the end of the newest footage of camera within h that had expired at its creation, or 0.
func (h Hold) FindExpiryEnd(camera media.CameraID) media.Timestamp {
	expired := footage.SubtractRanges(h.TimeRange, []media.TimeRange{h.TimeRange}, h.listIntactTimes(camera))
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
	hold.ID, hold.CreatedAt = strings.ToLower(rand.Text()[:16]), s.GetClusterTime()
	if err := s.validateHold(hold); err != nil {
		return Hold{}, fmt.Errorf("add hold: %w", err)
	}
	for {
		// Each change of a rule and each release writes the checkpoint, and would outdate the intact times.
		checkpoint, _ := s.clock.checkpoints.Get("")
		s.setIntactTimes(ctx, &hold)
		_, err := s.config.Control.Commit(ctx,
			HoldSchema.PutOp(hold.ID, hold), LastHoldSchema.PutOp("", hold.ID), control.Check(checkpointSchema.Key(""), checkpoint.Revision))
		if err == nil {
			return hold, nil
		} else if errors.Is(err, control.ErrConflict) {
			err = s.config.Control.Sync(ctx)
		}
		if err != nil {
			return Hold{}, fmt.Errorf("add hold for case %q: %w", hold.CaseNumber, err)
		}
	}
}

func (s *Service) validateHold(hold Hold) error {
	s.holds.mutex.Lock()
	holdCount := len(s.holds.byKey)
	s.holds.mutex.Unlock()
	switch {
	case hold.CaseNumber == "" || len(hold.CaseNumber) > MaxCaseNumberLength || strings.ContainsFunc(hold.CaseNumber, unicode.IsControl):
		return fmt.Errorf("%w: case_number must be one line of 1 to %d bytes", footage.ErrInvalidArgument, MaxCaseNumberLength)
	case len(hold.Cameras) == 0 || len(hold.Cameras) > MaxHoldCameras:
		return fmt.Errorf("%w: a hold has 1 to %d cameras, not %d", footage.ErrInvalidArgument, MaxHoldCameras, len(hold.Cameras))
	case len(hold.Note) > MaxNoteLength:
		return fmt.Errorf("%w: note has %d bytes, and the limit is %d", footage.ErrInvalidArgument, len(hold.Note), MaxNoteLength)
	case holdCount >= MaxHolds:
		return fmt.Errorf("%w: the cluster has its limit of %d holds", footage.ErrInvalidArgument, MaxHolds)
	}
	return footage.ValidateTimes(hold.TimeRange)
}

// ReleaseHold removes a hold. Its footage is deleted if it has expired and no other hold covers it. The
// result is that of commitChange.
func (s *Service) ReleaseHold(ctx context.Context, id string, isConfirmed bool) (Deletion, error) {
	return s.commitChange(ctx, isConfirmed, func(change *policyChange) error {
		row, err := HoldSchema.Read(ctx, s.config.Control, id)
		if err != nil || !row.Exists() {
			return fmt.Errorf("release hold %q: %w", id, cmp.Or(err, footage.ErrNotFound))
		}
		change.op, change.mayDelete, change.ReleasedHold = HoldSchema.DeleteOp(id), true, id
		return nil
	})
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

// GetHeldTimes returns the ranges of each camera's holds. The result must not be modified.
func (s *Service) GetHeldTimes() map[media.CameraID][]media.TimeRange {
	return s.holds.getTimesByCamera()
}

// Hold is a legal hold: its footage outlasts retention. One case may have several holds.
type Hold struct {
	// ID, CreatedAt, IntactFrom and IntactTimes are assigned by AddHold.
	ID         string           `json:"id"`
	CaseNumber string           `json:"case_number"`
	Cameras    []media.CameraID `json:"cameras"`
	media.TimeRange
	Note      string          `json:"note"`
	CreatedBy string          `json:"created_by"`
	CreatedAt media.Timestamp `json:"created_at"`
	// IntactFrom is the capture time from which nothing had expired at CreatedAt. Zero means CreatedAt.
	IntactFrom media.Timestamp `json:"intact_from,omitzero"`
	// IntactTimes has, for each camera of which earlier footage had not expired either, all such times within the hold.
	IntactTimes map[media.CameraID][]media.TimeRange `json:"intact_times,omitempty"`
}
