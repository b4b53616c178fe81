package source

import (
	"context"
	"io"
	"os"
	"slices"
)

// readFile reads an MP4 or MPEG-TS file, or MPEG-TS from a named pipe.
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
		return readMPEGTS(ctx, file, s)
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

const boxHeaderSize = 8

// isMP4Header reports whether header starts a box with which an MP4 or QuickTime file can begin.
func isMP4Header(header []byte) bool {
	return len(header) >= boxHeaderSize &&
		slices.Contains([]string{"ftyp", "moov", "mdat", "free", "wide"}, string(header[4:boxHeaderSize]))
}

// readPipe reads MPEG-TS from input. A blocked read of standard input cannot be interrupted, so a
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
