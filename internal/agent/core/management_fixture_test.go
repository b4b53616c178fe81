package core

import (
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/transfer"
	"example.com/fieldcam/internal/wire"
)

type deliveredState struct {
	topic    wire.Topic
	revision uint64
	document string
}

// managedFixture adds a Manager, and the part of the nodes' management service that a test needs.
type managedFixture struct {
	*fixture
	// objects has the desired states and the files by name, and answers the results of the agent's methods.
	objects, answers map[string][]byte
	delivered        []deliveredState
	callCount        int
	// messageCount counts the agent's reads and chunks.
	messageCount int
	caller       *transfer.Reader
	failure      wire.ReadFailure
}

func addManagement(f *fixture) *managedFixture {
	m := &managedFixture{fixture: f, objects: map[string][]byte{}, answers: map[string][]byte{}}
	f.config.Manager, f.owner.OnAgentMessage = m, m.handleAgentMessage
	return m
}

func (m *managedFixture) HandleDesiredState(_ media.Instant, topic wire.Topic, revision uint64, document []byte) {
	m.delivered = append(m.delivered, deliveredState{topic, revision, string(document)})
	m.core.SetReport(topic, wire.TopicReport{Revision: revision, Data: []byte("applied")})
}

func (m *managedFixture) HandleCall(now media.Instant, id wire.ReadID, method string, _ []byte) {
	m.callCount++
	if answer, exists := m.answers[method]; exists {
		m.core.AnswerCall(now, id, answer, nil)
	} else {
		m.core.AnswerCall(now, id, nil, errors.New("unknown method"))
	}
}

func (m *managedFixture) handleAgentMessage(camera media.CameraID, message []byte) {
	m.messageCount++
	if chunk, isChunk := wire.ParseChunk(message); isChunk && m.caller != nil {
		m.failure = chunk.Failure
		m.caller.HandleChunk(m.now, &chunk)
	}
	read, isRead := wire.ParseRead(message)
	if !isRead {
		return
	}
	object, version := m.objects[read.Name], uint64(0)
	for topic := range wire.TopicCount {
		if read.Name == topic.GetDocumentName() {
			version = m.owner.DesiredRevisions[topic]
		}
	}
	for _, offset := range read.ListOffsets(int64(len(object))) {
		rest := object[min(offset, int64(len(object))):]
		chunk := wire.Chunk{ID: read.ID, Offset: offset, Size: int64(len(object)), Version: version, Data: rest[:min(len(rest), wire.ChunkSize)]}
		m.owner.GetGroup().SendChunk(camera, chunk)
	}
}

func (m *managedFixture) setDesiredState(topic wire.Topic, revision uint64, document string) {
	m.owner.DesiredRevisions[topic], m.objects[topic.GetDocumentName()] = revision, []byte(document)
	m.owner.ReviewCamera()
}

func (m *managedFixture) getReport(topic wire.Topic) wire.TopicReport {
	return m.owner.Status.Agent.Details.GetReport(topic)
}

// callAgent runs onProgress after each step, with the number of bytes so far. It gives up when the owner reports a failure.
func (m *managedFixture) callAgent(method string, timeout time.Duration, onProgress func(size int)) (answer []byte, err error) {
	m.caller = transfer.NewReader(m.now, wire.Read{ID: wire.ReadID(m.now), Name: method, SessionKey: m.owner.Key.Private.Public(), Spool: m.core.SpoolID()}, math.MaxInt64)
	m.failure = 0
	m.advanceUntil(timeout, func() (isComplete bool) {
		answer, isComplete, err = m.caller.TakeData(m.now, answer)
		for read, isDue := m.caller.NextRead(m.now, 64); isDue; read, isDue = m.caller.NextRead(m.now, 64) {
			m.owner.GetGroup().SendRead(m.owner.Key.Camera, read)
		}
		if onProgress != nil {
			onProgress(len(answer))
		}
		return isComplete || err != nil || m.failure != 0 && onProgress == nil
	})
	return answer, err
}

// readDownload runs onProgress after each step, with the number of bytes so far.
func (m *managedFixture) readDownload(d *Download, timeout time.Duration, onProgress func(size int)) (data []byte, duration time.Duration) {
	duration = m.advanceUntil(timeout, func() (isComplete bool) {
		var err error
		data, isComplete, err = d.TakeData(m.now, data)
		require.NoError(m.t, err)
		if onProgress != nil {
			onProgress(len(data))
		}
		return isComplete
	})
	m.core.StopDownload(d)
	return data, duration
}

func (m *managedFixture) loseDatagrams(ratio float64) {
	random := rand.New(rand.NewPCG(1, 2))
	m.editFlight = func(*flight) bool { return random.Float64() >= ratio }
}

func drawBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(data)
	return data
}
