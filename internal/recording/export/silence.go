package export

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
)

// maxAudioJitter is the longest time between two consecutive audio packets that is not a gap.
const maxAudioJitter = 100 * time.Millisecond

// silenceTracker finds the times that a timeline calls saved and the files fill with silence: short
// pauses of the source, and packets that an MP4 track cannot hold.
type silenceTracker struct {
	gaps     []Gap
	previous media.Frame
	// end is the end of the sound of previous.
	end        media.Timestamp
	isOmitting bool
}

// addFrame takes the audio frames in sequence order.
func (s *silenceTracker) addFrame(frame *media.Frame, isWritten bool) {
	isConsecutive := s.end != 0 && frame.Sequence == s.previous.Sequence+1
	isAdjacent := isConsecutive && frame.CaptureTime.Sub(s.end) <= maxAudioJitter
	if s.isOmitting = s.isOmitting && isAdjacent; s.isOmitting {
		s.gaps[len(s.gaps)-1].End = max(frame.CaptureTime, s.end)
	} else if isConsecutive && !isAdjacent {
		// An agent reports neither a short pause nor a short loss.
		s.gaps = append(s.gaps, Gap{media.TimeRange{Start: s.end, End: frame.CaptureTime}, stateUnknown, media.TrackAudio})
	}
	s.previous, s.end = *frame, frame.CaptureTime+1
	if packet, err := media.ParseAudioPacket(frame.Payload); err == nil {
		s.end = max(s.end, frame.CaptureTime.Add(packet.Duration()))
	}
	if !isWritten && !s.isOmitting {
		s.gaps = append(s.gaps, Gap{media.TimeRange{Start: frame.CaptureTime, End: s.end}, StateUndecodable, media.TrackAudio})
	}
	s.isOmitting = !isWritten
}

// listGaps returns the gaps, except for the pauses that an audio gap of known explains.
func (s *silenceTracker) listGaps(known []Gap) []Gap {
	return slices.DeleteFunc(s.gaps, func(gap Gap) bool {
		explainsGap := func(other Gap) bool { return other.Track == gap.Track && other.Overlaps(gap.TimeRange) }
		return gap.State != StateUndecodable && slices.ContainsFunc(known, explainsGap)
	})
}
