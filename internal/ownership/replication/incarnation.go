package replication

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// maxRequestedEpoch is the highest epoch that an agent can make the cluster skip to, so that no agent
// can exhaust its camera's epochs.
const maxRequestedEpoch = media.MaxEpoch / 8 * 7

// Grant holds the terms of a session. See wire.Welcome for the fields that it shares.
type Grant struct {
	Epoch       media.Epoch
	Incarnation media.Incarnation
	Provisional bool
	LastLive    media.SeriesSequences
	Held        []media.SequenceRange
	Withheld    []media.TimeRange
	// Demand is that of Status at the time of the grant.
	Demand media.Demand
}

// grantState is what an owner has granted in its epoch.
type grantState struct {
	issuedCount   int
	lastIssuedRun media.RunID
	// lastGranted is the incarnation of the latest grant.
	lastGranted media.Incarnation
}

// GrantSession returns the terms of a session for an authorized Hello. Repeated calls for one run
// return one incarnation.
func (r *Replicator) GrantSession(camera media.CameraID, hello wire.Hello) (Grant, error) {
	s := r.getServedStream(camera)
	if s == nil {
		return Grant{}, ErrRetry
	}
	if s.record.Epoch > media.MaxEpoch {
		return Grant{}, fmt.Errorf("epoch %d exceeds the limit of %d: %w", s.record.Epoch, media.MaxEpoch, ErrEpochLimit)
	}
	// Either this process's record is stale, which the coordinator's read shows, or the control state was restored or
	// rolled back. That can also repeat the agent's epoch, whose incarnations another process has then issued.
	if seen := max(hello.HighestEpoch, hello.Incarnation.Epoch()); seen > s.record.Epoch || seen == s.record.Epoch && s.lastGranted == 0 {
		if seen >= maxRequestedEpoch {
			return Grant{}, fmt.Errorf("agent's epoch %d exceeds the limit of %d: %w", seen, maxRequestedEpoch, ErrEpochLimit)
		}
		return Grant{}, EpochTooLowError{seen + 1}
	}
	incarnation, err := s.chooseIncarnation(hello)
	if err != nil {
		return Grant{}, err
	}
	s.lastGranted = incarnation
	return Grant{
		Epoch:       s.record.Epoch,
		Incarnation: incarnation,
		Provisional: hello.Spool != s.record.EnrolledSpool,
		LastLive:    s.lastLive,
		Held:        s.listHeld(),
		Withheld:    s.record.Withheld,
		Demand:      s.Demand,
	}, nil
}

// IsLastLiveRun reports whether run is known to have sent the camera's newest live frame.
func (r *Replicator) IsLastLiveRun(camera media.CameraID, run media.RunID) bool {
	s := r.streams.Get(camera)
	return s != nil && s.lastRun == run && run != 0
}

// listHeld returns the wire.MaxRanges ranges of the ledger that spare the agent the most resends.
func (s *stream) listHeld() media.SequenceSet {
	held := slices.DeleteFunc(slices.Clone(s.ledger.unacknowledged), func(r media.SequenceRange) bool {
		return !r.Start.Series().IsBackfilled()
	})
	slices.SortStableFunc(held, func(a, b media.SequenceRange) int { return cmp.Compare(b.Len(), a.Len()) })
	return media.NewSequenceSet(held[:min(len(held), wire.MaxRanges)]...)
}

func (s *stream) chooseIncarnation(hello wire.Hello) (media.Incarnation, error) {
	if hello.Incarnation.Series() == media.SeriesMain && s.isIssued(hello.Incarnation) && s.continuesLive(hello.Incarnation) {
		return hello.Incarnation, nil
	}
	if s.issuedCount > 0 && s.lastIssuedRun == hello.Run && s.continuesLive(s.getNextIncarnation()-1) {
		return s.getNextIncarnation() - 1, nil
	}
	if s.issuedCount > media.MaxIncarnationIndex {
		return 0, EpochTooLowError{s.record.Epoch + 1}
	}
	incarnation := s.getNextIncarnation()
	s.issuedCount++
	s.lastIssuedRun = hello.Run
	return incarnation, nil
}

// continuesLive reports whether new frames of incarnation are above every frame that a viewer has,
// and every frame that the session of an earlier grant can still send.
func (s *stream) continuesLive(incarnation media.Incarnation) bool {
	return incarnation >= max(s.lastGranted, s.minIncarnation, getNewestIncarnation(&s.lastLive))
}

func (s *stream) getNextIncarnation() media.Incarnation {
	return media.NewIncarnation(s.record.Epoch, 0) + media.Incarnation(s.issuedCount)
}

func (s *stream) isIssued(incarnation media.Incarnation) bool {
	incarnation = incarnation.WithSeries(media.SeriesMain)
	return incarnation != 0 && incarnation < s.getNextIncarnation()
}
