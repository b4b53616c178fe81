package ingest

import "time"

// A camera gets one or two datagrams per poll, so its state has always left the CPU cache. The datagrams
// of an unwatched camera therefore wait, and are handled together. See journal/county.md.
const (
	maxQueueDuration    = 60 * time.Millisecond
	maxCameraQueueBytes = 32 << 10
	// queuedDatagramOverhead is the memory of a queued datagram beside its bytes.
	queuedDatagramOverhead = 96
)

// datagramQueue holds copies of one camera's datagrams. They are not yet authenticated.
type datagramQueue struct {
	datagrams []datagram
	data      []byte
}

// receiveData handles or queues d, or returns false if it belongs to no session.
func (c *camera) receiveData(d *datagram) bool {
	s, q := c.shard, &c.queue
	if !c.isQueueing || d.header.Session != c.sessionID {
		return c.handleData(d)
	}
	start := len(q.data)
	q.data, q.datagrams = append(q.data, d.data...), append(q.datagrams, *d)
	q.datagrams[len(q.datagrams)-1].data = q.data[start:]
	c.deadline = min(c.deadline, s.now.Add(maxQueueDuration))
	if len(q.data)+len(q.datagrams)*queuedDatagramOverhead >= min(maxCameraQueueBytes, s.config.QueueBytes/shardCount/len(s.cameraList)) {
		c.handleQueue()
	}
	return true
}

func (c *camera) handleQueue() {
	for index := range c.queue.datagrams {
		if d := &c.queue.datagrams[index]; !c.handleData(d) {
			c.shard.refuseUnknownSession(d)
		}
	}
	clear(c.queue.datagrams)
	c.queue = datagramQueue{c.queue.datagrams[:0], c.queue.data[:0]}
}
