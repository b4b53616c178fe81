package repair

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
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/peercall"
	"example.com/fieldcam/internal/store"
)

// The request of copyFramesName is concatenated encoded frames. The two big-endian times of its store.Estimate.Bounds follow a frame
// with an estimated time.
const copyFramesName = "copy-frames"

func writeCopy(writer *bufio.Writer, frame *media.Frame, estimates store.Estimates) error {
	if err := peercall.WriteFrame(writer, frame); err != nil || frame.Flags&media.FlagEstimatedTime == 0 {
		return err
	}
	return binary.Write(writer, binary.BigEndian, estimates.FindBounds(frame.Sequence))
}

func readCopy(reader *bufio.Reader) (frame media.Frame, bounds media.TimeRange, err error) {
	if frame, err = peercall.ReadFrame(reader); err == nil && frame.Flags&media.FlagEstimatedTime != 0 {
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
	for reader := bufio.NewReaderSize(r.Body, peercall.TransferBufferSize); ; {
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
		err := peercall.PostToNode(ctx, s.config.Mesh, s.config.Mesh.SendStream, target.ID, fmt.Sprint(peercall.PathPrefix, copyFramesName, "/", target.Subcluster), body,
			func(io.Reader) error { return nil })
		_ = body.Close()
		result <- err
	}()
	writer := bufio.NewWriterSize(pipe, peercall.TransferBufferSize)
	sourceErr = errors.Join(produce(writer), writer.Flush(), pipe.Close())
	return sourceErr, <-result
}
