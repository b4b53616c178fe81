package rtsp

import (
	"sync"
	"time"

	"github.com/bluenviron/gortsplib/v5"
	"github.com/bluenviron/gortsplib/v5/pkg/description"
	"github.com/pion/rtcp"

	"example.com/fieldcam/internal/media"
)

const (
	// maxLiveAge leaves 100 ms of the promised 1.5 s for the way to the reader.
	maxLiveAge        = 1400 * time.Millisecond
	markRetryInterval = 50 * time.Millisecond
)

// markSender sends "live" or "degraded" as the RTCP NOTE of the video, whenever the mark of the last picture sent changes.
type markSender struct {
	session *gortsplib.ServerSession
	video   *description.Media
	name    string

	mutex     sync.Mutex
	timer     *time.Timer
	ssrc      uint32
	liveUntil media.Instant
	sentMark  string
	isClosed  bool
}

func newMarkSender(session *gortsplib.ServerSession, video *description.Media, name string) *markSender {
	m := &markSender{session: session, video: video, name: name}
	m.timer = time.AfterFunc(time.Hour, m.sendMark)
	m.timer.Stop()
	return m
}

// observePicture takes a picture whose packets have been queued, and will wait for about sendDelay.
func (m *markSender) observePicture(ssrc uint32, earliestCapture media.Instant, sendDelay time.Duration) {
	m.mutex.Lock()
	m.ssrc, m.liveUntil = ssrc, earliestCapture.Add(maxLiveAge-sendDelay)
	m.mutex.Unlock()
	m.sendMark()
}

func (m *markSender) sendMark() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isClosed {
		return
	}
	mark := "degraded"
	if remaining := m.liveUntil.Sub(media.Now()); remaining > 0 {
		mark = "live"
		m.timer.Reset(remaining)
	}
	if mark == m.sentMark {
		return
	}
	items := []rtcp.SourceDescriptionItem{{Type: rtcp.SDESCNAME, Text: m.name}, {Type: rtcp.SDESNote, Text: mark}}
	packet := &rtcp.CompoundPacket{
		&rtcp.ReceiverReport{SSRC: m.ssrc},
		&rtcp.SourceDescription{Chunks: []rtcp.SourceDescriptionChunk{{Source: m.ssrc, Items: items}}},
	}
	if m.session.WritePacketRTCP(m.video, packet) == nil {
		m.sentMark = mark
	} else {
		m.timer.Reset(markRetryInterval)
	}
}

func (m *markSender) close() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isClosed = true
	m.timer.Stop()
}
