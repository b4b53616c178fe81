package eventloop

import (
	"cmp"
	"errors"
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

func (c *Conn) Write(data []byte) (int, error) {
	if c.loop.Load() == nil {
		return c.Conn.Write(data)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.batch != nil {
		c.batch = append(c.batch, data...)
	} else if err := c.sendOrQueue(data); err != nil {
		return 0, err
	}
	return len(data), nil
}

// WriteBatch sends the backlog of an attached Conn. If none remains, it calls write, and sends what that writes in
// one system call. While isBlocked is true, call it again in a later tick. One goroutine at a time may call it.
func (c *Conn) WriteBatch(write func() error) (isBlocked bool, err error) {
	buffer := buffers.Get().(*[BufferSize]byte)
	defer buffers.Put(buffer)
	if isBlocked, err := c.startBatch(buffer[:0]); isBlocked {
		return true, err
	}
	err = write()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	err = cmp.Or(err, c.sendOrQueue(c.batch))
	c.batch = nil
	return len(c.backlog) > 0, err
}

// WriteChunks makes one system call for up to BufferSize bytes of queue, and removes those that the kernel accepts.
// Do not combine it with Write on an attached Conn.
func (c *Conn) WriteChunks(queue *ChunkQueue) (count int, isBlocked bool, err error) {
	var vectors [BufferSize / ChunkSize]unix.Iovec
	offered, offeredBytes := queue.chunks[:min(len(queue.chunks), len(vectors))], 0
	for index, chunk := range offered {
		if index == 0 {
			chunk = chunk[queue.start:]
		}
		vectors[index].Base = &chunk[0]
		vectors[index].SetLen(len(chunk))
		offeredBytes += len(chunk)
	}
	message := unix.Msghdr{Iov: &vectors[0]}
	message.SetIovlen(len(offered))
	c.mutex.Lock()
	result, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, uintptr(c.descriptor), uintptr(unsafe.Pointer(&message)), unix.MSG_NOSIGNAL)
	c.mutex.Unlock()
	if errno == unix.EAGAIN {
		return 0, true, nil
	} else if errno != 0 {
		return 0, false, errno
	}
	queue.discardBytes(int(result))
	return int(result), int(result) < offeredBytes, nil
}

func (c *Conn) startBatch(buffer []byte) (isBlocked bool, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.backlog, err = c.sendBytes(c.backlog); len(c.backlog) > 0 {
		return true, err
	}
	c.batch, c.backlog = buffer, nil
	return false, nil
}

// sendOrQueue appends to the backlog the part of data that cannot be sent now.
func (c *Conn) sendOrQueue(data []byte) (err error) {
	if len(c.backlog) == 0 {
		if data, err = c.sendBytes(data); err != nil {
			return err
		}
	}
	if size := len(c.backlog) + len(data); size > c.maxBacklogBytes {
		return fmt.Errorf("write to %s: backlog of %d bytes exceeds the limit of %d", c.RemoteAddr(), size, c.maxBacklogBytes)
	}
	c.backlog = append(c.backlog, data...)
	return nil
}

func (c *Conn) sendBytes(data []byte) (unsent []byte, err error) {
	if len(data) == 0 {
		return nil, nil
	}
	count, err := transferBytes(unix.SYS_SENDTO, c.descriptor, data)
	if errors.Is(err, unix.EAGAIN) {
		err = nil
	}
	return data[count:], err
}

// CountUnackedBytes returns how many written bytes the peer's kernel has not acknowledged. It is zero after Close.
func (c *Conn) CountUnackedBytes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	count, _ := unix.IoctlGetInt(c.descriptor, unix.SIOCOUTQ) // It fails only without a descriptor.
	return count + len(c.backlog)
}
