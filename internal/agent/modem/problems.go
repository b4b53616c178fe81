package modem

import (
	"errors"
	"strings"
	"sync"
)

// problemKind is a step on the way to a node.
type problemKind int

const (
	problemLookup problemKind = iota
	problemUDP
	problemTLS
	problemKindCount
)

// problems holds the latest result of each step. Some candidates fail on most networks, so they explain only a silent path.
type problems struct {
	mutex  sync.Mutex
	latest [problemKindCount]error
}

func (p *problems) record(kind problemKind, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.latest[kind] = err
}

func (p *problems) clear() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	clear(p.latest[:])
}

// DescribeProblems returns why the latest lookup, datagram and TLS connection failed, in one line, or nothing.
// Any goroutine may call it.
func (m *Modem) DescribeProblems() string {
	m.problems.mutex.Lock()
	defer m.problems.mutex.Unlock()
	if err := errors.Join(m.problems.latest[:]...); err != nil {
		return strings.ReplaceAll(err.Error(), "\n", "; ")
	}
	return ""
}
