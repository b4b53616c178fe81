package api

import (
	"math"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/control"
)

const (
	// lateRequestAge is the age from which the client of a request that names no revision may have given up on it.
	// Younger requests for one object are concurrent, and are applied in any order.
	lateRequestAge     = time.Second
	maxRevisionSamples = 256
)

type revisionSample struct {
	time     time.Time
	revision control.Revision
}

// revisionHistory holds the last revision of each recent second in which this node's control state changed.
type revisionHistory struct {
	mutex   sync.Mutex
	samples []revisionSample
}

func (h *revisionHistory) addUpdate(update control.Update) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now, count := time.Now(), len(h.samples)
	if count > 0 && h.samples[count-1].time.Unix() == now.Unix() {
		count--
	}
	h.samples = append(h.samples[max(0, count-maxRevisionSamples):count], revisionSample{now, update.Revision})
}

// findRevision returns a revision that this node had at limit, or 0.
func (h *revisionHistory) findRevision(limit time.Time) control.Revision {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, sample := range slices.Backward(h.samples) {
		if !sample.time.After(limit) {
			return sample.revision
		}
	}
	return 0
}

// readBaseRevision returns a function that gives the newest revision whose changes the request may replace. That is the
// one that its client names. Without one, a request that has become late has the revision of its arrival.
func (c *call) readBaseRevision() (func() control.Revision, error) {
	if text := c.readAcceptParameter("revision"); text != "" {
		revision, err := strconv.ParseUint(text, 10, 63)
		if err != nil {
			return nil, apierror.Errorf(apierror.Invalid, "revision=%.40q in the Accept header is not a number from Fieldcam-Revision", text)
		}
		return func() control.Revision { return control.Revision(revision) }, nil
	}
	queueTime := c.measureQueueTime()
	arrival := time.Now().Add(-queueTime)
	revision := c.server.revisions.findRevision(time.Now())
	if queueTime >= lateRequestAge {
		revision = c.server.revisions.findRevision(arrival)
	}
	return func() control.Revision {
		if time.Since(arrival) < lateRequestAge {
			return math.MaxInt64
		}
		return revision
	}, nil
}

// measureQueueTime returns the time since the kernel last received data on the request's connection, which includes a
// pause of this process. It returns 0 if the connection is closed, which also cancels the request.
func (c *call) measureQueueTime() (queueTime time.Duration) {
	socket := c.findSocket()
	if socket == nil {
		return 0
	}
	if rawConn, err := socket.SyscallConn(); err == nil {
		_ = rawConn.Control(func(descriptor uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				queueTime = time.Duration(info.Last_data_recv) * time.Millisecond
			}
		})
	}
	return queueTime
}
