package shard

import (
	"errors"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/replication"
)

// overloadDuration is how long a node counts as overloaded after it has refused live video.
const overloadDuration = 2 * time.Second

// submitFrame passes a complete frame to replication, or tells the agent what became of it.
func (s *session) submitFrame(delivery *media.Delivery) {
	if reason := s.prepareFrame(delivery); reason != 0 {
		s.refuseFrame(delivery.Sequence, reason)
		return
	}
	sh := s.camera.shard
	switch err := sh.replicator.Submit(sh.now, s.grant.Epoch, *delivery); {
	case err == nil:
		clusterTime, _ := sh.config.Network.ClusterTime()
		s.camera.status.observeFrame(clusterTime, &delivery.Frame)
	case errors.Is(err, replication.ErrUnissuedSequence):
		s.refuseFrame(delivery.Sequence, media.RefusedMalformed)
	default:
		if delivery.Live && errors.Is(err, replication.ErrOverloaded) {
			sh.group.overloadedUntil.Store(int64(sh.now.Add(overloadDuration)))
		}
		sh.statistics.RefusedFrames++
		s.hasDroppedLive = s.hasDroppedLive || delivery.Live
		s.receiver.MarkDropped(sh.now, delivery.Sequence.ToRange())
	}
}

// refuseFrame reports a frame that no resend can make acceptable. A session logs each reason once.
func (s *session) refuseFrame(sequence media.Sequence, reason media.FrameRefusal) {
	c := s.camera
	c.shard.statistics.InvalidFrames++
	s.receiver.MarkRefused(c.shard.now, sequence.ToRange(), reason)
	if s.loggedRefusals&(1<<reason) == 0 {
		s.loggedRefusals |= 1 << reason
		c.shard.config.Logger.Warn("refusing frames permanently", "camera", c.id, "first_sequence", sequence, "reason", reason.String())
	}
}

// prepareFrame decrypts the payload and sets the fields that the cluster, not the agent, decides. It
// returns zero, or the reason for which the frame can never be stored.
func (s *session) prepareFrame(delivery *media.Delivery) media.FrameRefusal {
	if !delivery.HasValidTrack() {
		return media.RefusedInvalidTrack
	}
	if !delivery.CaptureTime.HasTextForm() {
		return media.RefusedInvalidTime
	}
	if delivery.Flags&media.FlagEncrypted != 0 {
		plaintext, err := s.decrypter.Decrypt(delivery.Payload)
		if err != nil {
			return media.RefusedUndecryptable
		}
		delivery.ReleasePayload()
		delivery.Payload = plaintext
	}
	delivery.Live = delivery.Live && delivery.Track != media.TrackSpeech // A viewer of the event series does not know that track.
	delivery.SourceDelay = s.hello.SourceDelay
	delivery.Flags &^= media.FlagEncrypted | media.FlagProvisional | media.FlagContinuous
	if s.grant.Provisional {
		delivery.Flags |= media.FlagProvisional
	}
	return 0
}
