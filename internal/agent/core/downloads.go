package core

import (
	"math"
	"slices"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/transfer"
	"example.com/fieldcam/internal/wire"
)

// Windows of a download, in chunks. The acks of video share the downlink, and those of a watched camera must not wait.
const (
	maxDownloadWindow     = 384
	watchedDownloadWindow = 8
)

// Download is the transfer of a file from the cluster. It goes on through outages and takeovers.
type Download struct {
	reader          *transfer.Reader
	isUnmeteredOnly bool
	// path carried the latest read.
	path wire.PathID
}

// StartDownload reads the file name from offset to its end, until StopDownload. With isUnmeteredOnly it pauses while no unmetered modem works.
func (c *Core) StartDownload(now media.Instant, name string, offset int64, isUnmeteredOnly bool) *Download {
	d := c.addDownload(now, wire.Read{Name: name, Offset: offset}, math.MaxInt64)
	d.isUnmeteredOnly = isUnmeteredOnly
	return d
}

func (c *Core) addDownload(now media.Instant, request wire.Read, maxSize int64) *Download {
	m := &c.management
	m.lastDownloadID, m.deadline = m.lastDownloadID+1, now
	request.ID = wire.ReadID(c.run) + m.lastDownloadID
	m.downloads = append(m.downloads, &Download{reader: transfer.NewReader(now, request, maxSize)})
	return m.downloads[len(m.downloads)-1]
}

// StopDownload releases d.
func (c *Core) StopDownload(d *Download) {
	c.management.downloads = slices.DeleteFunc(c.management.downloads, func(other *Download) bool { return other == d })
}

// TakeData appends the next bytes of the file to buffer, and reports whether they end it. The download pauses while a MiB is not taken.
func (d *Download) TakeData(now media.Instant, buffer []byte) (data []byte, isComplete bool, err error) {
	return d.reader.TakeData(now, buffer)
}

func (c *Core) handleChunk(now media.Instant, chunk *wire.Chunk) {
	for _, d := range c.management.downloads {
		if d.reader.GetID() == chunk.ID {
			d.reader.HandleChunk(now, chunk)
		}
	}
	for topic := range wire.TopicCount {
		if c.management.topics[topic].download != nil {
			c.deliverDocument(now, topic)
		}
	}
}

// advanceDownloads gives the sender one read, if any is due.
func (c *Core) advanceDownloads(now media.Instant, path wire.PathID, isUnmetered bool) {
	m, window := &c.management, maxDownloadWindow
	if c.IsWatched() {
		window = watchedDownloadWindow
	}
	for _, d := range m.downloads {
		if d.isUnmeteredOnly && !isUnmetered {
			continue
		}
		if d.path != path {
			d.path = path
			d.reader.Restart(now)
		}
		if read, isDue := d.reader.NextRead(now, window); isDue {
			c.sender.SendControlMessage(read.Encode())
			return
		}
		m.deadline = min(m.deadline, d.reader.Deadline())
	}
}
