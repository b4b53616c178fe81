package recording

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// minDeletionHorizon is how far ahead the effect of any change is measured. A period of 90 s deletes a
// recording of the last minute before anyone notices, although none of it has expired at the change.
const minDeletionHorizon = 24 * time.Hour

// ErrUnconfirmed is returned, with the Deletion, by a change that would delete footage and is not confirmed.
var ErrUnconfirmed = errors.New("the change would delete footage and is not confirmed")

// Deletion estimates the stored footage that a change makes expire earlier, and within Horizon.
type Deletion struct {
	Horizon     time.Duration
	CameraCount int
	// Bytes counts one copy of all tracks, and VideoSeconds the main video of all cameras, which can exceed a time.Duration.
	Bytes        int64
	VideoSeconds float64
	// Times contains the capture times.
	Times media.TimeRange
	// IsIncomplete is set if nodes that did not answer may have more.
	IsIncomplete bool
	// MayLoseEvents is set for the removal of a node that may have the only copy of alerts and audit events.
	MayLoseEvents bool
	// basis is a digest of the cameras, holds and periods from which the amount follows. Further recording does not change it.
	basis uint64
}

// Token identifies d for WithShownDeletion.
func (d *Deletion) Token() string {
	return strconv.FormatUint(computeDigest(d.basis, d.IsIncomplete, d.MayLoseEvents), 16)
}

// computeDigest gives the same result on all nodes. The sum of digests is one of a set.
func computeDigest(values ...any) uint64 {
	sum := sha256.Sum256(fmt.Appendln(nil, values...))
	return binary.BigEndian.Uint64(sum[:])
}

type shownDeletionKey struct{}

// WithShownDeletion returns a context in which a confirmation applies only to a Deletion that has token, unless that is "".
func WithShownDeletion(ctx context.Context, token string) context.Context {
	return context.WithValue(ctx, shownDeletionKey{}, token)
}

// CheckConfirmation returns ErrUnconfirmed unless d is zero or is the Deletion that the caller has confirmed.
func (d *Deletion) CheckConfirmation(ctx context.Context, isConfirmed bool) error {
	token, _ := ctx.Value(shownDeletionKey{}).(string)
	if *d == (Deletion{}) || isConfirmed && (token == "" || token == d.Token()) {
		return nil
	}
	return ErrUnconfirmed
}

// policyChange is a write to the control state and its effect on expiry.
type policyChange struct {
	op control.Op
	// cutoffOps go into the same commit as op.
	cutoffOps  []control.Op
	checkpoint clockCheckpoint
	// before and after are not paused at first, since a pause only postpones a deletion.
	before, after policyInputs
	// mayDelete is false if after keeps all footage at least as long as before.
	mayDelete bool
	// maxHorizon is how far ahead to measure if nothing expires within minDeletionHorizon.
	maxHorizon time.Duration
}

// commitChange is the only way to shorten the life of footage. It commits the change that prepare
// describes if isConfirmed is set or the Deletion is zero.
func (s *Service) commitChange(ctx context.Context, isConfirmed bool, prepare func(*policyChange) error) (Deletion, error) {
	for {
		if err := s.config.Control.Sync(ctx); err != nil {
			return Deletion{}, err
		}
		stored, _ := s.clock.checkpoints.Get("")
		_, checkpoint := s.clock.readTrustedTime()
		inputs := s.readPolicyInputs()
		inputs.isPaused = false
		change := policyChange{checkpoint: checkpoint, before: inputs, after: inputs}
		change.after.periods = maps.Clone(inputs.periods)
		if err := prepare(&change); err != nil {
			return Deletion{}, err
		}
		var deletion Deletion
		if change.mayDelete && len(change.after.periods) > 0 {
			deletion = s.measureDeletion(ctx, s.derivePolicy(change.before), s.derivePolicy(change.after), change.maxHorizon)
		}
		if deletion.CameraCount > 0 {
			deletion.basis += computeDigest(change.before.periods, change.after.periods) // fmt sorts the keys.
		}
		if err := deletion.CheckConfirmation(ctx, isConfirmed); err != nil {
			return deletion, err
		}
		// The checkpoint's revision serializes changes, two of which can delete what neither does alone. The
		// write also starts the checkpoint, which no node updates while there is no rule.
		_, err := s.config.Control.Commit(ctx,
			append(change.cutoffOps, change.op, checkpointSchema.PutOp("", change.checkpoint).IfRevision(stored.Revision))...)
		if !errors.Is(err, control.ErrConflict) {
			return deletion, err
		}
	}
}

func (s *Service) measureDeletion(ctx context.Context, before, after store.Policy, maxHorizon time.Duration) (deletion Deletion) {
	known, nodes := s.latest.Load().catalog, listNodeIDs(s.listStorageNodes())
	responses := slices.Collect(maps.Values(s.endpoints.inventory.callNodes(s.outages.includeSuspects(ctx), nodes, struct{}{})))
	silentCount := len(nodes) - len(responses)
	for _, response := range responses {
		if responses = append(responses, inventoryResponse{Inventory: response.Unreadable}); response.IsIncomplete {
			silentCount++
		}
	}
	if deletion.IsIncomplete = silentCount > 1; silentCount > 0 {
		responses = append(responses, inventoryResponse{Inventory: known.Readable}, inventoryResponse{Inventory: known.Missing})
	}
	stored, estimates := store.Inventory{}, map[media.CameraID]store.Estimates{}
	archived, archiveErr := s.fetchArchived(ctx, 0)
	for camera := range archived.ExpiredBefore {
		stored[camera] = nil
	}
	for _, response := range responses {
		for camera, spans := range response.Inventory {
			stored[camera] = stored[camera].Add(spans...)
			estimates[camera] = append(estimates[camera], response.Histories[camera].Estimates...)
		}
	}
	for horizon := minDeletionHorizon; ; horizon += min(horizon, maxHorizon-horizon) {
		for camera, spans := range stored {
			// Measured and estimated frames can state the same time, so a time counts if either kind is deleted.
			previous, next := before(camera), after(camera)
			measured := listShortenedTimes(previous, next, horizon)
			// The archived spans of all cameras need not fit in memory.
			var summary store.CameraSummary
			if _, isArchived := archived.ExpiredBefore[camera]; isArchived && len(measured) > 0 && archiveErr == nil {
				summary, _, archiveErr = callArchive(ctx, s.endpoints.archive.all, s.listArchiveReaders(), s.getArchiveRevision(), camera)
			}
			previous.Estimates = slices.Concat(estimates[camera], summary.Estimates)
			next.Estimates = previous.Estimates
			shortened := subtractRanges(allTimes, append(measured, listShortenedTimes(previous, next, horizon)...), nil)
			deletion.addCamera(camera, summary.Spans.Remove(spans...).Add(spans...), shortened, next.Holds...)
		}
		deletion.IsIncomplete = deletion.IsIncomplete || archiveErr != nil
		if deletion != (Deletion{}) {
			deletion.Horizon = horizon
		}
		if deletion.Horizon != 0 || horizon >= maxHorizon {
			return deletion
		}
	}
}

func (d *Deletion) addCamera(camera media.CameraID, spans store.SpanSet, deleted []media.TimeRange, holds ...media.TimeRange) {
	previousBytes := d.Bytes
	for _, times := range deleted {
		for _, span := range spans {
			shared := intersectTimes(span.Time, times)
			if shared.Start == shared.End {
				continue
			}
			if d.Bytes == 0 {
				d.Times = shared
			}
			d.Times = media.TimeRange{Start: min(d.Times.Start, shared.Start), End: max(d.Times.End, shared.End)}
			d.Bytes += estimateBytes(span, times)
			if video := intersectTimes(span.Video, times); span.Sequences.Start.Series() == media.SeriesMain {
				d.VideoSeconds += video.End.Sub(video.Start).Seconds()
			}
		}
	}
	if d.Bytes > previousBytes {
		d.CameraCount++
		d.basis += computeDigest(uint64(camera))
		for _, hold := range holds {
			d.basis += computeDigest(uint64(camera), int64(hold.Start), int64(hold.End))
		}
	}
}

// intersectTimes returns a range of length zero if a and b share no time.
func intersectTimes(a, b media.TimeRange) media.TimeRange {
	start := max(a.Start, b.Start)
	return media.TimeRange{Start: start, End: max(start, min(a.End, b.End))}
}

// estimateBytes returns the size of the part of span within times, assuming a steady bit rate.
func estimateBytes(span store.Span, times media.TimeRange) int64 {
	shared := intersectTimes(span.Time, times)
	return int64(math.Ceil(float64(span.Bytes) * float64(shared.End-shared.Start) / float64(span.Time.End-span.Time.Start)))
}

// listShortenedTimes returns the capture times that after deletes earlier than before does, and within horizon.
func listShortenedTimes(before, after store.Expiry, horizon time.Duration) (shortened []media.TimeRange) {
	ranges := slices.Concat(before.Holds, before.Inherited, after.Holds, after.Inherited)
	for _, estimate := range after.Estimates {
		ranges = append(ranges, estimate.Stated)
	}
	boundaries := []media.Timestamp{math.MinInt64, math.MaxInt64}
	for _, times := range ranges {
		boundaries = append(boundaries, times.Start, times.End)
	}
	slices.Sort(boundaries)
	boundaries = slices.Compact(boundaries)
	for i, end := range boundaries[1:] {
		times := media.TimeRange{Start: boundaries[i], End: end}
		if previous, next := findCutoff(before, times), findCutoff(after, times); next > previous {
			shortened = append(shortened, intersectTimes(times, media.TimeRange{Start: previous, End: next.Add(horizon)}))
		}
	}
	return shortened
}

// findCutoff returns the capture time before which expiry covers the footage of times. It advances with
// the clock, unless it is the lowest time.
func findCutoff(expiry store.Expiry, times media.TimeRange) media.Timestamp {
	candidates := []media.TimeRange{times}
	for _, estimate := range expiry.Estimates {
		if estimate.Stated.Overlaps(times) {
			candidates = append(candidates, estimate.Bounds)
		}
	}
	cutoff := expiry.Before
	for _, captured := range candidates {
		if expiry.Before == 0 || slices.ContainsFunc(expiry.Holds, captured.Overlaps) {
			return math.MinInt64
		}
		for _, inherited := range expiry.Inherited {
			if captured.Start < inherited.End {
				cutoff = min(cutoff, inherited.Start)
			}
		}
	}
	return cutoff
}
