package retention

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"strconv"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
)

// MinDeletionHorizon is how far ahead the effect of any change is measured. A period of 90 s deletes a
// recording of the last minute before anyone notices, although none of it has expired at the change.
const MinDeletionHorizon = 24 * time.Hour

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
	// Basis is a digest of the cameras, holds and periods from which the amount follows. Further recording does not change it.
	Basis uint64
}

// Token identifies d for WithShownDeletion.
func (d *Deletion) Token() string {
	return strconv.FormatUint(computeDigest(d.Basis, d.IsIncomplete, d.MayLoseEvents), 16)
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
	deletionRequest
	// mayDelete is false if all footage is kept at least as long as before.
	mayDelete bool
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
		change := policyChange{checkpoint: checkpoint}
		change.deletionRequest = deletionRequest{Now: inputs.now, PeriodsBefore: inputs.periods, PeriodsAfter: maps.Clone(inputs.periods)}
		if err := prepare(&change); err != nil {
			return Deletion{}, err
		}
		var deletion Deletion
		if change.mayDelete && len(change.PeriodsAfter) > 0 {
			deletion = s.measureDeletion(ctx, change.deletionRequest)
		}
		if deletion.CameraCount > 0 {
			deletion.Basis += computeDigest(change.PeriodsBefore, change.PeriodsAfter) // fmt sorts the keys.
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
