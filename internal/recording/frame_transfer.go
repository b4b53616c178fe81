package recording

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/cluster/rpc"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/peercall"
	"example.com/fieldcam/internal/store"
)

// The response to readFramesName is concatenated encoded frames.
const readFramesName = "read-frames"

const maxReadRequestBytes = 4 << 10

// errReadEnded stops a read at the first frame past its end time.
var errReadEnded = errors.New("read reached its end time")

// readRequest asks for consecutive frames, up to and including the first for which isPastEnd holds. A
// response that ends earlier means that the holder cannot read the next frame.
type readRequest struct {
	Camera    media.CameraID
	Sequences media.SequenceRange
	EndTime   media.Timestamp
	Priority  store.Priority
	Reader    readerID
	// FromArchive is only sent to a node that has answered for the archive.
	FromArchive bool
}

// isShort reports whether r needs neither pacing nor a connection of its own.
func (r *readRequest) isShort() bool { return r.Sequences.Len() <= startupFrameCount }

// isPastEnd reports whether no later frame of the same span precedes EndTime. The time of a position
// or an event may be slightly ahead of the frames around it.
func (r *readRequest) isPastEnd(frame *media.Frame) bool {
	if frame.Track.IsVideo() || frame.Track == media.TrackAudio {
		return frame.CaptureTime >= r.EndTime
	}
	return frame.CaptureTime.Add(-store.MaxFrameInterval) >= r.EndTime
}

func (s *Service) handleReadFrames(w http.ResponseWriter, r *http.Request) {
	request, ok := rpc.Method[readRequest, struct{}]{Path: peercall.PathPrefix + readFramesName, MaxRequestBytes: maxReadRequestBytes}.ReadRequest(w, r)
	if !ok {
		return
	}
	writer := bufio.NewWriterSize(w, peercall.TransferBufferSize)
	defer writer.Flush()
	send := func(frame media.Frame) error {
		err := errors.Join(s.paceRead(r.Context(), &request, frame.EncodedSize()), peercall.WriteFrame(writer, &frame))
		if err == nil && request.isPastEnd(&frame) {
			return errReadEnded
		}
		return err
	}
	var err error
	if request.FromArchive {
		err = s.config.Archive.Archive.ReadFrames(r.Context(), request.Camera, request.Sequences, send)
	} else {
		err = s.config.Store.ReadFrames(r.Context(), request.Camera, request.Sequences, request.Priority, send)
	}
	if err != nil && !errors.Is(err, errReadEnded) {
		s.config.Logger.Debug("frame transfer ended early", "camera", request.Camera, "error", err)
	}
}

// paceRead delays all but short requests, such as the first of a replay. Both the holder and the reader call it.
func (s *Service) paceRead(ctx context.Context, request *readRequest, byteCount int) error {
	if request.isShort() {
		return nil
	}
	return s.pacer.waitForBytes(ctx, request.Reader, byteCount)
}

// readFromHolder calls visit for the first frameCount requested frames until it returns false, and
// advances request.Sequences past each. This node is read like any other: the connection is the
// read-ahead buffer, and its timeout ends a read from a hung disk.
func (s *Service) readFromHolder(
	ctx context.Context, holder mesh.NodeID, request *readRequest, frameCount uint64, visit func(media.Frame) bool,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sent := *request
	sent.Reader = getReaderID(ctx)
	sent.Sequences.End = sent.Sequences.Start + media.Sequence(frameCount)
	if err := s.paceRead(ctx, &sent, streamCost); err != nil {
		return err
	}
	send := s.config.Mesh.SendStream
	if sent.isShort() {
		send = s.config.Mesh.SendRequest
	}
	idleTimer := time.AfterFunc(peercall.DiskQueryTimeout, cancel)
	defer idleTimer.Stop()
	return peercall.PostToNode(ctx, s.config.Mesh, send, holder, peercall.PathPrefix+readFramesName, peercall.EncodeRequest(sent), func(body io.Reader) error {
		reader := bufio.NewReaderSize(body, peercall.TransferBufferSize)
		for request.Sequences.Start < min(request.Sequences.End, sent.Sequences.End) {
			frame, err := peercall.ReadFrame(reader)
			if err != nil {
				return fmt.Errorf("read sequence %d from node %d: %w", request.Sequences.Start, holder, err)
			}
			if frame.Camera != request.Camera || frame.Sequence != request.Sequences.Start {
				return fmt.Errorf("node %d sent sequence %d of camera %d, expected %d of %d", holder, frame.Sequence, frame.Camera,
					request.Sequences.Start, request.Camera)
			}
			s.replayedBytes.Add(float64(frame.EncodedSize()))
			request.Sequences.Start++
			idleTimer.Stop() // a slow consumer is not the holder's failure
			if err := s.paceRead(ctx, &sent, frame.EncodedSize()); err != nil {
				return err
			}
			if request.isPastEnd(&frame) {
				request.Sequences.End = request.Sequences.Start
			} else if !visit(frame) {
				return nil
			}
			idleTimer.Reset(peercall.DiskQueryTimeout)
		}
		_, _ = reader.ReadByte() // reading the end of the body lets the connection be reused
		return nil
	})
}
