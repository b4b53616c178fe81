package replication

import (
	"encoding/binary"
	"fmt"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

// An extent is the consecutive frames of one live message. A follower allocates and accepts them together. Frames
// that nobody watches wait until they have minExtentBytes, or the first is extentDuration old. Most frames are therefore
// encrypted while their reassembly has left them in the CPU cache. Each frame is an entry:
//
//	| earliest capture (8) | demand (1) | frame | source delay (1) |
const (
	extentDuration  = 120 * time.Millisecond
	minExtentBytes  = 8 << 10
	maxExtentBytes  = 128 << 10
	entryHeaderSize = 9
)

// appendEntryHeader appends what precedes the payload of delivery.
func appendEntryHeader(buffer []byte, delivery *media.Delivery, demand media.Demand) []byte {
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(delivery.EarliestCapture))
	return delivery.AppendHeader(append(buffer, byte(demand)))
}

// parseEntry decodes the first entry. The payload aliases entries, and EarliestCapture is on the sender's clock.
func parseEntry(entries []byte) (delivery media.Delivery, demand media.Demand, rest []byte, err error) {
	if len(entries) < entryHeaderSize {
		return delivery, 0, nil, fmt.Errorf("parse live entry: %d bytes is shorter than the header", len(entries))
	}
	delivery.Live, delivery.EarliestCapture = true, media.Instant(binary.BigEndian.Uint64(entries))
	if delivery.Frame, rest, err = media.ParseFrame(entries[entryHeaderSize:]); len(rest) > 0 {
		delivery.SourceDelay, rest = media.SourceDelay(rest[0]), rest[1:]
	}
	return delivery, media.Demand(entries[8]), rest, err
}

// receiveEntry is parseEntry for a message of sender in buffer. EarliestCapture is on this process's clock.
func (r *Replicator) receiveEntry(now media.Instant, sender mesh.Member, buffer *media.Buffer, entries []byte) (
	delivery media.Delivery, demand media.Demand, rest []byte, isValid bool,
) {
	delivery, demand, rest, err := parseEntry(entries)
	if err != nil {
		r.statistics.MalformedMessages++
		return delivery, 0, nil, false
	}
	var isMapped bool
	if delivery.EarliestCapture, isMapped = r.config.Network.EarliestLocal(sender, delivery.EarliestCapture); !isMapped {
		delivery.EarliestCapture = now.Add(-media.UnknownAge)
	}
	delivery.SetBuffer(buffer)
	return delivery, demand, rest, true
}

// SendExtent sends the camera's extent if it is due. Call it after a batch of Submit calls, so that the extent
// includes all of them.
func (r *Replicator) SendExtent(now media.Instant, camera media.CameraID) {
	if s := r.getServedStream(camera); s != nil {
		r.sendPending(now, s)
	}
}

// isExtentDue reports whether the stream's unsent frames should wait no longer.
func (r *Replicator) isExtentDue(now media.Instant, s *stream) bool {
	return s.isWatched() || now >= s.extentDeadline || !r.memory.fitsExtents()
}

// extendExtent sets the deadline for the frame that was just added to s.pending. An event may raise an alert, so it does not wait.
func (s *stream) extendExtent(frame *liveFrame) {
	if s.isServing && s.countSentPending(s.storingFollower) == len(s.pending)-1 {
		s.extentDeadline, s.extentBytes = frame.receivedAt.Add(extentDuration), 0
	}
	if s.extentBytes += len(frame.Payload); s.extentBytes >= minExtentBytes || frame.Sequence.Series() == media.SeriesEvent {
		s.extentDeadline = min(s.extentDeadline, frame.receivedAt)
	}
}

// selectExtent returns the first of the unsent frames, at least one, that share the next message.
func selectExtent(unsent []liveFrame) []liveFrame {
	if len(unsent) == 1 {
		return unsent[:1]
	}
	size := 0
	for index := range unsent {
		if size += unsent[index].EncodedSize(); size > maxExtentBytes {
			return unsent[:max(index, 1)]
		}
	}
	return unsent
}
