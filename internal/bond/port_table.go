package bond

import (
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
)

// OldPortLifetime is how long a source port goes on receiving after its path last sent from it. It limits
// the round-trip time at which a path can find a port.
const OldPortLifetime = 20 * time.Second

// MaxOpenPorts limits a path's open source ports: those of a search's rotation, as many that it has left, and four for the
// queries of a route search. Beyond it the least recently used one closes. A search that has backed off replaces a port
// every 3 to 5 s, so the limit shortens OldPortLifetime only in a stall's first seconds.
const MaxOpenPorts = 2*searchPortCount + 4

// PortIndex names one of a path's source ports. Each port may reach another edge node.
type PortIndex uint32

// PortTable holds one value, such as a socket, for each open source port of a path. The zero value is
// an empty table.
type PortTable[Value any] struct {
	// OnClose, if not nil, receives the value of each port that leaves the table.
	OnClose func(Value)
	// entries is in order of last use. The last entry does not expire.
	entries []portEntry[Value]
}

type portEntry[Value any] struct {
	port      PortIndex
	expiresAt media.Instant
	value     Value
}

// SelectPort closes the expired ports and returns the value of port, from which the caller sends now.
// The value is zero if the port was not open. The pointer is valid until the next call.
func (t *PortTable[Value]) SelectPort(now media.Instant, port PortIndex) *Value {
	t.CloseExpired(now)
	if last := len(t.entries) - 1; last >= 0 {
		if t.entries[last].port == port {
			return &t.entries[last].value
		}
		t.entries[last].expiresAt = now.Add(OldPortLifetime)
	}
	selected := portEntry[Value]{port: port, expiresAt: media.Never}
	if index := slices.IndexFunc(t.entries, func(entry portEntry[Value]) bool { return entry.port == port }); index >= 0 {
		selected.value = t.entries[index].value
		t.entries = slices.Delete(t.entries, index, index+1)
	} else if len(t.entries) == MaxOpenPorts {
		t.closeEntry(0)
	}
	t.entries = append(t.entries, selected)
	return &t.entries[len(t.entries)-1].value
}

// GetPort returns the value of port, or nil if it is not open. It does not count as a use.
func (t *PortTable[Value]) GetPort(port PortIndex) *Value {
	for index := len(t.entries) - 1; index >= 0; index-- {
		if entry := &t.entries[index]; entry.port == port {
			return &entry.value
		}
	}
	return nil
}

// FindPort returns the most recently used open port whose value satisfies isMatch.
func (t *PortTable[Value]) FindPort(isMatch func(*Value) bool) (port PortIndex, isFound bool) {
	for index := len(t.entries) - 1; index >= 0; index-- {
		if entry := &t.entries[index]; isMatch(&entry.value) {
			return entry.port, true
		}
	}
	return 0, false
}

// CloseExpired closes the ports whose lifetime has ended at now. With media.Never it closes all.
func (t *PortTable[Value]) CloseExpired(now media.Instant) {
	for len(t.entries) > 0 && t.entries[0].expiresAt <= now {
		t.closeEntry(0)
	}
}

// ClosePorts closes the ports whose value satisfies isMatch.
func (t *PortTable[Value]) ClosePorts(isMatch func(*Value) bool) {
	for index := len(t.entries) - 1; index >= 0; index-- {
		if isMatch(&t.entries[index].value) {
			t.closeEntry(index)
		}
	}
}

func (t *PortTable[Value]) closeEntry(index int) {
	if t.OnClose != nil {
		t.OnClose(t.entries[index].value)
	}
	t.entries = slices.Delete(t.entries, index, index+1)
}
