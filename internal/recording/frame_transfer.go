package recording

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/cluster/rpc"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// The response to readFramesName and the request of copyFramesName are concatenated encoded frames. In the
// latter, the two big-endian times of its store.Estimate.Bounds follow a frame with an estimated time.
const (
	readFramesName     = "read-frames"
	copyFramesName     = "copy-frames"
	transferBufferSize = 64 << 10
)

// errReadEnded stops a read at the first frame past its end time.
var errReadEnded = errors.New("read reached its end time")

// readRequest asks for consecutive frames, up to and including the first for which isPastEnd holds. A
// response that ends earlier means that the holder cannot read the next frame.
type readRequest struct {
	Camera    media.CameraID
	Sequences media.SequenceRange
	EndTime   media.Timestamp
	Priority  store.Priority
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

func writeFrame(writer *bufio.Writer, frame *media.Frame) error {
	_, _ = writer.Write(frame.AppendHeader(writer.AvailableBuffer())) // an error persists in writer
	_, err := writer.Write(frame.Payload)
	return err
}

// readFrame returns the next frame in its own allocation, or io.EOF.
func readFrame(reader *bufio.Reader) (media.Frame, error) {
	header, err := reader.Peek(media.FrameHeaderSize)
	if len(header) > 0 && errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return media.Frame{}, err
	}
	// ParseFrame refuses a payload size above the limit.
	payloadSize := min(binary.BigEndian.Uint32(header[media.FrameHeaderSize-4:]), media.MaxPayloadSize)
	data := make([]byte, media.FrameHeaderSize+payloadSize)
	if _, err := io.ReadFull(reader, data); err != nil {
		return media.Frame{}, err
	}
	frame, _, err := media.ParseFrame(data)
	return frame, err
}

func (s *Service) handleReadFrames(w http.ResponseWriter, r *http.Request) {
	request, ok := rpc.Method[readRequest, struct{}]{Path: pathPrefix + readFramesName, MaxRequestBytes: maxReadRequestBytes}.ReadRequest(w, r)
	if !ok {
		return
	}
	writer := bufio.NewWriterSize(w, transferBufferSize)
	defer writer.Flush()
	send := func(frame media.Frame) error {
		err := errors.Join(s.paceRead(r.Context(), &request, frame.EncodedSize()), writeFrame(writer, &frame))
		if err == nil && request.isPastEnd(&frame) {
			return errReadEnded
		}
		return err
	}
	var err error
	if request.FromArchive {
		err = s.archive.ReadFrames(r.Context(), request.Camera, request.Sequences, send)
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
	return s.pacer.waitForBytes(ctx, byteCount)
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
	sent.Sequences.End = sent.Sequences.Start + media.Sequence(frameCount)
	if err := s.paceRead(ctx, &sent, streamCost); err != nil {
		return err
	}
	send := s.config.Mesh.SendStream
	if sent.isShort() {
		send = s.config.Mesh.SendRequest
	}
	idleTimer := time.AfterFunc(diskQueryTimeout, cancel)
	defer idleTimer.Stop()
	return postToNode(ctx, s.config.Mesh, send, holder, pathPrefix+readFramesName, encodeRequest(sent), func(body io.Reader) error {
		reader := bufio.NewReaderSize(body, transferBufferSize)
		for request.Sequences.Start < min(request.Sequences.End, sent.Sequences.End) {
			frame, err := readFrame(reader)
			if err != nil {
				return fmt.Errorf("read sequence %d from node %d: %w", request.Sequences.Start, holder, err)
			}
			if frame.Camera != request.Camera || frame.Sequence != request.Sequences.Start {
				return fmt.Errorf("node %d sent sequence %d of camera %d, expected %d of %d", holder, frame.Sequence, frame.Camera,
					request.Sequences.Start, request.Camera)
			}
			s.metrics.replayedBytes.Add(float64(frame.EncodedSize()))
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
			idleTimer.Reset(diskQueryTimeout)
		}
		_, _ = reader.ReadByte() // reading the end of the body lets the connection be reused
		return nil
	})
}

func writeCopy(writer *bufio.Writer, frame *media.Frame, estimates store.Estimates) error {
	if err := writeFrame(writer, frame); err != nil || frame.Flags&media.FlagEstimatedTime == 0 {
		return err
	}
	return binary.Write(writer, binary.BigEndian, estimates.FindBounds(frame.Sequence))
}

func readCopy(reader *bufio.Reader) (frame media.Frame, bounds media.TimeRange, err error) {
	if frame, err = readFrame(reader); err == nil && frame.Flags&media.FlagEstimatedTime != 0 {
		err = binary.Read(reader, binary.BigEndian, &bounds)
	}
	return frame, bounds, err
}

func (s *Service) handleCopyFrames(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), repairTransferTimeout)
	defer cancel()
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(repairTransferTimeout))
	subcluster, err := strconv.ParseUint(r.PathValue("subcluster"), 10, 16)
	if err == nil {
		err = s.nodes.Bind(ctx, control.SubclusterID(subcluster), s.self)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	for reader := bufio.NewReaderSize(r.Body, transferBufferSize); ; {
		frame, bounds, err := readCopy(reader)
		if errors.Is(err, io.EOF) {
			return
		} else if err == nil {
			err = s.config.Store.AppendCopy(ctx, frame, bounds)
			s.reserve.addCopiedBytes(frame.EncodedSize())
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
	}
}

// copyToNode sends the frames that produce writes to target's store. They are durable once they appear
// in its inventory. It returns the errors of the two sides separately.
func (s *Service) copyToNode(ctx context.Context, target control.NodeInfo, produce func(*bufio.Writer) error) (sourceErr, targetErr error) {
	body, pipe := io.Pipe()
	result := make(chan error, 1)
	go func() {
		err := postToNode(ctx, s.config.Mesh, s.config.Mesh.SendStream, target.ID, fmt.Sprint(pathPrefix, copyFramesName, "/", target.Subcluster), body,
			func(io.Reader) error { return nil })
		_ = body.Close()
		result <- err
	}()
	writer := bufio.NewWriterSize(pipe, transferBufferSize)
	sourceErr = errors.Join(produce(writer), writer.Flush(), pipe.Close())
	return sourceErr, <-result
}
