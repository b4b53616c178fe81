// Package preauth bounds the memory that a port's connections take before they authenticate. Beyond the budget it
// closes the oldest of them, so that idle or slow ones cannot lock a new client out.
//
// It imports no other package of this module, starts no goroutine and is safe for concurrent use.
package preauth

import (
	"container/list"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// connectionBytes covers a connection's goroutines and buffers.
	connectionBytes = 32 << 10
	// maxInputBytes is the most that an unauthenticated connection may send without completing a request.
	maxInputBytes = 1 << 20
	// MinBudgetBytes suits a port whose clients do not arrive in hundreds at once.
	MinBudgetBytes = 8 << 20

	acceptRetryInterval = 50 * time.Millisecond
)

type listener struct {
	net.Listener
	*budget
}

// budget is the memory of the unauthenticated connections of one or more listeners.
type budget struct {
	mutex     sync.Mutex
	freeBytes int
	pending   list.List // of *Conn, oldest first
}

// NewListener returns a listener whose unauthenticated connections share budgetBytes.
func NewListener(inner net.Listener, budgetBytes int) net.Listener {
	return &listener{inner, &budget{freeBytes: budgetBytes}}
}

// ShareBudget returns a listener whose unauthenticated connections share the budget of other, a result of NewListener.
func ShareBudget(inner, other net.Listener) net.Listener {
	return &listener{inner, other.(*listener).budget}
}

func (l *listener) Accept() (net.Conn, error) {
	inner, err := l.Listener.Accept()
	// Only package net/http retries by itself. Other servers end at the first error.
	for isResourceShortage(err) {
		time.Sleep(acceptRetryInterval)
		inner, err = l.Listener.Accept()
	}
	if err != nil {
		return nil, err
	}
	c := &Conn{Conn: inner, listener: l}
	l.mutex.Lock()
	c.element.Store(l.pending.PushBack(c))
	l.mutex.Unlock()
	c.chargeBytes(connectionBytes)
	return c, nil
}

func isResourceShortage(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return errno == syscall.EMFILE || errno == syscall.ENFILE || errno == syscall.ENOBUFS || errno == syscall.ENOMEM
}

// Conn is a connection from NewListener.
type Conn struct {
	net.Conn
	listener *listener
	// element is nil once the connection is authenticated or closed. It and chargedBytes change under listener.mutex.
	element      atomic.Pointer[list.Element]
	chargedBytes int
	// inputBytes counts the input since the last request's handler started. The first maxHeaderBytes may be an HTTP header.
	inputBytes, maxHeaderBytes atomic.Int32
}

// localAddress leads back to a Conn through any wrapper, since each passes LocalAddr on.
type localAddress struct {
	net.Addr
	conn *Conn
}

func (a localAddress) Unwrap() net.Addr { return a.Addr }

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return localAddress{c.Conn.LocalAddr(), c} }

// GetListenerAddress returns the address of the listener that accepted c.
func (c *Conn) GetListenerAddress() net.Addr { return c.listener.Addr() }

// FindConn returns the Conn that wrapper is or wraps.
func FindConn(wrapper net.Conn) *Conn { return wrapper.LocalAddr().(localAddress).conn }

func (c *Conn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if c.IsPending() {
		total := c.inputBytes.Add(int32(size))
		if c.chargeBytes(c.estimateMemory(total) - c.estimateMemory(total-int32(size))); total > maxInputBytes {
			c.Close()
		}
	}
	return size, err
}

// estimateMemory returns the most that inputBytes take once they are parsed.
func (c *Conn) estimateMemory(inputBytes int32) int {
	return int(inputBytes + (headerExpansion-1)*min(inputBytes, c.maxHeaderBytes.Load()))
}

// Close implements net.Conn.
func (c *Conn) Close() error {
	c.LiftLimits()
	return c.Conn.Close()
}

// IsPending reports whether c is open and not yet authenticated.
func (c *Conn) IsPending() bool { return c.element.Load() != nil }

// LiftLimits marks c as authenticated.
func (c *Conn) LiftLimits() {
	if c.IsPending() {
		c.listener.mutex.Lock()
		defer c.listener.mutex.Unlock()
		c.listener.removePending(c)
	}
}

func (l *listener) removePending(c *Conn) {
	if element := c.element.Swap(nil); element != nil {
		l.pending.Remove(element)
		l.freeBytes += c.chargedBytes
	}
}

// chargeBytes takes byteCount, which may be negative, from the budget.
func (c *Conn) chargeBytes(byteCount int) {
	l := c.listener
	var evicted []*Conn
	l.mutex.Lock()
	if c.IsPending() {
		c.chargedBytes += byteCount
		l.freeBytes -= byteCount
	}
	for l.freeBytes < 0 {
		oldest := l.pending.Front().Value.(*Conn)
		l.removePending(oldest)
		evicted = append(evicted, oldest)
	}
	l.mutex.Unlock()
	for _, oldest := range evicted {
		oldest.Conn.Close()
	}
}
