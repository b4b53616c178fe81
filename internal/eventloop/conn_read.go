package eventloop

import (
	"cmp"
	"errors"
	"io"
	"iter"
	"net"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// viewerReadSize limits the requests that one poll handles for a viewer.
const viewerReadSize = 4 << 10

// reader runs a connection's read loop as a coroutine, which is suspended whenever it has consumed its input.
type reader struct {
	mutex   sync.Mutex // Held while the coroutine runs, and taken before the locks that it takes.
	resume  func() (struct{}, bool)
	suspend func(struct{}) bool
	input   []byte
	// assembly holds a result of ReadInPlace that spans several inputs.
	assembly []byte
	err      error
}

// RunReader runs readLoop, which may block only in the reads of c, in the polls of phase. It closes c when readLoop has
// returned, and returns its result. Call it once, after Attach.
func (c *Conn) RunReader(phase Phase, readLoop func() error) (err error) {
	defer c.Close()
	r, loop := &c.reader, c.loop.Load()
	var stop func()
	var readErr error
	r.resume, stop = iter.Pull(func(suspend func(struct{}) bool) {
		defer c.Close()
		r.suspend = suspend
		readErr = readLoop()
	})
	r.resume() // The layers above c may have buffered input.

	c.mutex.Lock()
	key, err := loop.addReader(c.descriptor, loop.NewTask(phase, func() bool { return c.pollInput(phase) }))
	c.mutex.Unlock()
	if err == nil {
		<-c.closed
		loop.removeReader(key)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.err = errors.Join(net.ErrClosed, err)
	stop()
	return readErr
}

// pollInput reads once or, in PhaseUrgentRead, until the socket is empty.
func (c *Conn) pollInput(phase Phase) (hasBacklog bool) {
	buffer := buffers.Get().(*[BufferSize]byte)
	defer buffers.Put(buffer)
	if phase == PhaseViewerRead {
		return c.receiveInput(buffer[:viewerReadSize])
	}
	for c.receiveInput(buffer[:]) {
		if phase != PhaseUrgentRead {
			return true
		}
	}
	return false
}

func (c *Conn) receiveInput(buffer []byte) (isBufferFull bool) {
	c.mutex.Lock()
	count, err := transferBytes(unix.SYS_RECVFROM, c.descriptor, buffer)
	c.mutex.Unlock()
	if errors.Is(err, unix.EAGAIN) {
		return false
	}
	r := &c.reader
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.input = buffer[:count]; count == 0 {
		r.err = cmp.Or(err, io.EOF)
	}
	r.resume()
	r.input = nil
	return count == len(buffer)
}

func (c *Conn) Read(buffer []byte) (int, error) {
	if c.loop.Load() == nil {
		return c.Conn.Read(buffer)
	}
	r := &c.reader
	if err := r.waitForInput(); err != nil {
		return 0, err
	}
	count := copy(buffer, r.input)
	r.input = r.input[count:]
	return count, nil
}

// ReadInPlace returns the next size bytes to the readLoop of RunReader, which owns them until its next read. It
// copies only bytes that take several system calls to arrive.
func (c *Conn) ReadInPlace(size int) (data []byte, err error) {
	r := &c.reader
	if err := r.waitForInput(); err != nil {
		return nil, err
	}
	if size <= len(r.input) {
		data, r.input = r.input[:size], r.input[size:]
		return data, nil
	}
	r.assembly = slices.Grow(r.assembly[:0], size)[:size]
	_, err = io.ReadFull(c, r.assembly)
	return r.assembly, err
}

func (r *reader) waitForInput() error {
	for len(r.input) == 0 {
		if r.err != nil {
			return r.err
		}
		r.suspend(struct{}{})
	}
	return nil
}
