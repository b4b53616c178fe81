package source

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"time"
)

// readFile reads an MP4, MPEG-TS or Annex B file, or one of the last two from a named pipe.
func readFile(ctx context.Context, path string, s *stream) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	flags := os.O_RDONLY
	if info.Mode()&os.ModeNamedPipe != 0 {
		// With a write end of its own, the pipe opens without blocking and outlives an encoder restart.
		flags = os.O_RDWR
	}
	file, err := os.OpenFile(path, flags, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if info.Mode()&os.ModeNamedPipe != 0 {
		// Closing interrupts its read. No read may outlive this call and take the data of the next.
		defer context.AfterFunc(ctx, func() { file.Close() })()
		s.isPiped = true
		return readMPEGTS(ctx, namedPipeReader{file}, s)
	}
	if !info.Mode().IsRegular() {
		return readPipe(ctx, file, s)
	}
	s.isRecorded = true
	header := make([]byte, boxHeaderSize)
	if _, err := file.ReadAt(header, 0); err == nil && isMP4Header(header) {
		return readMP4(ctx, io.NewSectionReader(file, 0, info.Size()), s)
	}
	return readMPEGTS(ctx, file, s)
}

// pipeCheckInterval is the time between two checks of a silent named pipe's path.
const pipeCheckInterval = 500 * time.Millisecond

// namedPipeReader ends once its pipe is silent and another pipe has replaced it.
type namedPipeReader struct{ file *os.File }

func (r namedPipeReader) Read(buffer []byte) (int, error) {
	for {
		if err := r.file.SetReadDeadline(time.Now().Add(pipeCheckInterval)); err != nil {
			return 0, err
		}
		if size, err := r.file.Read(buffer); !errors.Is(err, os.ErrDeadlineExceeded) {
			return size, err
		}
		opened, openedError := r.file.Stat()
		current, err := os.Stat(r.file.Name())
		if openedError == nil && err == nil && current.Mode()&os.ModeNamedPipe != 0 && !os.SameFile(opened, current) {
			return 0, io.EOF
		}
	}
}

const boxHeaderSize = 8

// isMP4Header reports whether header starts a box with which an MP4 or QuickTime file can begin.
func isMP4Header(header []byte) bool {
	return len(header) >= boxHeaderSize &&
		slices.Contains([]string{"ftyp", "moov", "mdat", "free", "wide"}, string(header[4:boxHeaderSize]))
}

// readPipe reads MPEG-TS or Annex B from input. A blocked read of standard input cannot be interrupted, so a
// goroutine copies it; that goroutine ends when its read returns.
func readPipe(ctx context.Context, input io.Reader, s *stream) error {
	reader, writer := io.Pipe()
	defer reader.Close()
	defer context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })()
	go func() {
		_, err := io.Copy(writer, input)
		writer.CloseWithError(err)
	}()
	if file, ok := input.(*os.File); ok {
		info, err := file.Stat()
		s.isRecorded = err == nil && info.Mode().IsRegular()
	}
	s.isPiped = !s.isRecorded
	return readMPEGTS(ctx, reader, s)
}
