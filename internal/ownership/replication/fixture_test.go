package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/wire"
)

const (
	watchedCamera   media.CameraID = 1
	unwatchedCamera media.CameraID = 2
	testGOPLength                  = 10
	testMemoryBytes                = 100_000
)

var (
	firstIncarnation = media.NewIncarnation(1, 0)
	testPayload      = make([]byte, 1000)
)

// testProcess is a Replicator and a record of its effects.
type testProcess struct {
	*Replicator
	cluster *testCluster

	appendErr        error
	appended         []store.Commit
	published        []uint32
	durable, dropped media.SequenceSet
	endedEpochs      []media.Epoch
}

// testCluster holds three processes and the messages in flight. Both cameras start in epoch 1 on the
// first two.
type testCluster struct {
	now                  media.Instant
	first, second, third *testProcess
	inFlight             []func()
	queueUsage           float64
	sentFrameCount       int
}

func newTestCluster(t testing.TB) *testCluster {
	c := &testCluster{}
	c.first, c.second, c.third = c.newProcess(1), c.newProcess(2), c.newProcess(3)
	c.applyPair(1, c.first, c.second)
	c.deliverMessages()
	for _, camera := range []media.CameraID{watchedCamera, unwatchedCamera} {
		_, err := c.first.GrantSession(camera, wire.Hello{Run: 1})
		require.NoError(t, err)
	}
	return c
}

func (c *testCluster) newProcess(node mesh.NodeID) *testProcess {
	p := &testProcess{cluster: c}
	p.Replicator = New(Config{
		Self: mesh.Member{Node: node, Process: 1}, Network: p, Store: p, MemoryLimitBytes: testMemoryBytes,
		OnDurable:  func(_ media.CameraID, _ media.Epoch, sequences media.SequenceRange) { p.durable.Add(sequences) },
		OnDropped:  func(_ media.CameraID, _ media.Epoch, sequences media.SequenceRange) { p.dropped.Add(sequences) },
		OnEpochEnd: func(_ media.CameraID, epoch media.Epoch) { p.endedEpochs = append(p.endedEpochs, epoch) },
		Publish:    func(_ media.Epoch, d media.Delivery) { p.published = append(p.published, d.Sequence.Counter()) },
		IsWatched:  func(camera media.CameraID) bool { return camera == watchedCamera },
	}, func(camera media.CameraID, _ media.Epoch) { p.Seal(camera) })
	return p
}

func (c *testCluster) listProcesses() []*testProcess {
	return []*testProcess{c.first, c.second, c.third}
}

func (p *testProcess) Send(to mesh.NodeID, _ mesh.Kind, parts ...[]byte) bool {
	c, data := p.cluster, slices.Concat(parts...)
	if CarriesFrame(data) {
		c.sentFrameCount++
	}
	c.inFlight = append(c.inFlight, func() { c.listProcesses()[to-1].HandleMessage(c.now, p.config.Self, data) })
	return true
}

func (p *testProcess) GetQueueUsage(mesh.NodeID, mesh.Kind) float64 { return p.cluster.queueUsage }

func (p *testProcess) EarliestLocal(_ mesh.Member, instant media.Instant) (media.Instant, bool) {
	return instant, true
}

func (p *testProcess) Append(frame media.Frame, epoch media.Epoch) error {
	if p.appendErr == nil {
		p.appended = append(p.appended, store.Commit{Camera: frame.Camera, Epoch: epoch, Range: frame.Sequence.ToRange()})
	}
	return p.appendErr
}

func (p *testProcess) commitAppended(err error) {
	p.HandleCommit(p.appended, err)
	p.appended = nil
}

func newRecord(camera media.CameraID, epoch media.Epoch, owner, replica *testProcess) *record.Record {
	return &record.Record{Camera: camera, Pair: record.Pair{Epoch: epoch, Owner: owner.config.Self, Replica: replica.config.Self}}
}

func (c *testCluster) applyPair(epoch media.Epoch, owner, replica *testProcess) {
	for _, p := range c.listProcesses() {
		p.ApplyRecord(c.now, newRecord(watchedCamera, epoch, owner, replica))
		p.ApplyRecord(c.now, newRecord(unwatchedCamera, epoch, owner, replica))
	}
}

func (c *testCluster) deliverMessages() {
	for ; len(c.inFlight) > 0; c.inFlight = c.inFlight[1:] {
		c.inFlight[0]()
	}
}

func (c *testCluster) runFor(duration time.Duration) {
	for end := c.now.Add(duration); c.now < end; {
		c.now = c.now.Add(50 * time.Millisecond)
		for _, p := range c.listProcesses() {
			p.Tick(c.now)
		}
		c.deliverMessages()
	}
}

func newRange(start, end uint32) media.SequenceRange {
	return media.SequenceRange{Start: media.NewSequence(firstIncarnation, start), End: media.NewSequence(firstIncarnation, end)}
}

func newDelivery(camera media.CameraID, counter uint32, isLive bool) media.Delivery {
	frame := media.Frame{Camera: camera, Sequence: media.NewSequence(firstIncarnation, counter), Payload: testPayload}
	if counter%testGOPLength == 0 {
		frame.Flags = media.FlagKeyframe
	}
	return media.Delivery{Frame: frame, Live: isLive}
}

// submitLive submits the live frames [start, end) of watchedCamera to the first process under epoch 1.
func (c *testCluster) submitLive(t testing.TB, start, end uint32) {
	for counter := start; counter < end; counter++ {
		require.NoError(t, c.first.Submit(c.now, 1, newDelivery(watchedCamera, counter, true)))
	}
}
