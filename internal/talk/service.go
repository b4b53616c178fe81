// Package talk is the nodes' side of talk-back. The speaker's node runs a Transmission, and sends its messages to all members of the
// camera, of which the owner passes them to the agent. The agent decides who has the floor, so no other node keeps any state of a
// talk, and a takeover has none to move. The package also tells an agent which of its alerts are acknowledged.
//
// Service is safe for concurrent use. Each talk runs on its caller's goroutine, and Run owns those that look up alerts. The
// package imports client, audit, cameraroute, mesh, media and wire.
package talk

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cameraroute"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	// maxTalks limits the talks whose speakers are connected to one node.
	maxTalks = 512
	// receiptQueueLength is per talk. A dropped receipt is replaced by the next.
	receiptQueueLength = 16
	// statusInterval is the longest time between two statuses of a talk.
	statusInterval = 250 * time.Millisecond
)

// Mesh is the part of mesh.Mesh that a Service uses.
type Mesh interface {
	cameraroute.Mesh
	EarliestLocal(member mesh.Member, instant media.Instant) (media.Instant, bool)
}

// Agents is the part of shard.Group that a Service uses.
type Agents interface {
	SendSpeech(media.CameraID, wire.Speech)
	SendAlertAnswer(media.CameraID, wire.AlertAnswer)
}

// Config configures a Service.
type Config struct {
	Mesh   Mesh
	Agents Agents
	Alerts AlertLog
	// ListMembers returns the members of a camera, which has none before its first connection.
	ListMembers func(media.CameraID) (members []mesh.Member, isRevoked bool)
	Registerer  prometheus.Registerer
}

// Service is one node's talk-back.
type Service struct {
	config       Config
	route        *cameraroute.Route
	alertQueries chan alertQuery

	talkCounts   *prometheus.CounterVec
	speechTime   *prometheus.CounterVec
	droppedCount prometheus.Counter

	mutex sync.Mutex // A leaf lock.
	talks map[media.TalkID]*Talk
}

// New returns a Service and registers its handler with config.Mesh.
func New(config Config) *Service {
	metrics := promauto.With(config.Registerer)
	s := &Service{
		config: config, alertQueries: make(chan alertQuery, alertQueueLength), talks: map[media.TalkID]*Talk{},
		talkCounts: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "fieldcam_talks_total", Help: "Talks of this node's speakers, by their final state.",
		}, []string{"state"}),
		speechTime: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "fieldcam_talk_speech_seconds_total", Help: "Speech of this node's speakers that was spoken, and that agents reported as played.",
		}, []string{"stage"}),
		droppedCount: metrics.NewCounter(prometheus.CounterOpts{
			Name: "fieldcam_talk_dropped_messages_total", Help: "Receipts and alert queries that a full queue dropped. Agents repeat them.",
		}),
	}
	s.route = cameraroute.New(config.Mesh, mesh.KindTalk, s.handleRoutedMessage)
	return s
}

func (s *Service) handleRoutedMessage(from mesh.Member, camera media.CameraID, message []byte) {
	if speech, isSpeech := wire.ParseSpeech(message); isSpeech {
		// A new link has no clock offset until its first round trip.
		if origin, isKnown := s.config.Mesh.EarliestLocal(from, media.Instant(speech.Origin)); isKnown {
			speech.Origin = time.Duration(origin)
			s.config.Agents.SendSpeech(camera, speech)
		}
	} else if receipt, isReceipt := wire.ParseSpeechReceipt(message); isReceipt {
		s.mutex.Lock()
		t := s.talks[receipt.Talk]
		s.mutex.Unlock()
		if t != nil && t.camera == camera {
			pushOrCount(t.receipts, receipt, s.droppedCount)
		}
	}
}

func pushOrCount[T any](queue chan<- T, item T, droppedCount prometheus.Counter) {
	select {
	case queue <- item:
	default:
		droppedCount.Inc()
	}
}

// HandleAgentMessage is a shard.Outputs.HandleAgentMessage.
func (s *Service) HandleAgentMessage(camera media.CameraID, message []byte) {
	if receipt, isReceipt := wire.ParseSpeechReceipt(message); isReceipt {
		s.route.SendReply(uint64(receipt.Talk), camera, message)
	} else if query, isQuery := wire.ParseAlertQuery(message); isQuery {
		pushOrCount(s.alertQueries, alertQuery{camera, query.Sequences}, s.droppedCount)
	}
}

// Input is a packet from a speaker.
type Input struct {
	// CaptureOffset is the time of the first sample, from an instant that follows OpenTalk.
	CaptureOffset time.Duration
	Data          []byte
	// Err, if not nil, ends the talk.
	Err error
}

func (i Input) addTo(transmission *Transmission) {
	if i.Err == nil {
		i.Err = transmission.AddPacket(media.Now(), i.CaptureOffset, i.Data)
	}
	if i.Err != nil {
		transmission.End(media.Now(), i.Err.Error())
	}
}

// Talk is one press of a speaker's key.
type Talk struct {
	ID       media.TalkID
	service  *Service
	camera   media.CameraID
	openedAt media.Instant
	receipts chan wire.SpeechReceipt
}

// OpenTalk reserves a talk to camera. The caller closes it.
func (s *Service) OpenTalk(camera media.CameraID) (*Talk, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.talks) == maxTalks {
		return nil, apierror.Errorf(apierror.Unavailable, "this node has reached its limit of %d talks", maxTalks)
	}
	id := media.TalkID(s.route.DrawRequestID())
	s.talks[id] = &Talk{ID: id, service: s, camera: camera, openedAt: media.Now(), receipts: make(chan wire.SpeechReceipt, receiptQueueLength)}
	return s.talks[id], nil
}

// Close releases the reservation.
func (t *Talk) Close() {
	t.service.mutex.Lock()
	defer t.service.mutex.Unlock()
	delete(t.service.talks, t.ID)
}

// Transmit sends first and then inputs until that channel is closed or ctx ends, and returns the final status within 2 s of that. It passes
// each earlier status to report, which must not block.
func (t *Talk) Transmit(ctx context.Context, speaker string, first Input, inputs <-chan Input, report func(client.TalkStatus)) client.TalkStatus {
	transmission := NewTransmission(t.openedAt, t.ID, speaker)
	first.addTo(transmission)
	ticker := time.NewTicker(probeInterval)
	defer ticker.Stop()
	var reported client.TalkStatus
	for canceled, reportedAt := ctx.Done(), media.Instant(0); ; {
		now := media.Now()
		t.sendMessages(now, transmission)
		status := transmission.GetStatus(now)
		if status.IsFinal {
			t.service.countTalk(status)
			return status
		}
		if status.State != reported.State || now.Sub(reportedAt) >= statusInterval {
			reported, reportedAt = status, now
			report(status)
		}
		select {
		case input, isOpen := <-inputs:
			if isOpen {
				input.addTo(transmission)
			} else {
				inputs = nil
				transmission.End(media.Now(), "")
			}
		case <-canceled:
			canceled = nil
			transmission.End(media.Now(), context.Cause(ctx).Error())
		case receipt := <-t.receipts:
			transmission.HandleReceipt(media.Now(), receipt)
		case <-ticker.C:
		}
	}
}

func (t *Talk) sendMessages(now media.Instant, transmission *Transmission) {
	members, isRevoked := t.service.config.ListMembers(t.camera)
	if isRevoked {
		transmission.HandleReceipt(now, wire.SpeechReceipt{State: wire.SpeechRevoked})
		return
	}
	for _, speech := range transmission.Poll(now) {
		t.service.route.SendRequest(members, t.camera, speech.Encode())
	}
	if len(members) == 0 {
		transmission.HandleReceipt(now, wire.SpeechReceipt{State: wire.SpeechOffline})
	}
}

func (s *Service) countTalk(final client.TalkStatus) {
	s.talkCounts.WithLabelValues(string(final.State)).Inc()
	s.speechTime.WithLabelValues("spoken").Add(float64(final.SpokenMs) / 1000)
	s.speechTime.WithLabelValues("played").Add(float64(final.PlayedMs) / 1000)
}
