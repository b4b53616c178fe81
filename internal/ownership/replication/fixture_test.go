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

	effects Effects
	// isStopped loses every message to the process, and isSuspected tells the others so.
	isStopped, isSuspected  bool
	appendErr               error
	appended                []store.Commit
	published, accepted     []uint32
	sourceDelays            []media.SourceDelay
	durable, dropped        media.SequenceSet
	endedEpochs, peerEpochs []media.Epoch
}

// testCluster holds three processes and the messages in flight. Both cameras start in epoch 1 on the
// first two.
type testCluster struct {
	now                  media.Instant
	first, second, third *testProcess
	inFlight             []func()
	congestedKinds       []mesh.Kind
	sentFrameCount       int
	extentCount          int
}

func newTestCluster(t testing.TB) *testCluster {
	return startTestCluster(t, func(c *testCluster) { c.applyPair(1, c.first, c.second) })
}

func startTestCluster(t testing.TB, applyRecords func(*testCluster)) *testCluster {
	c := &testCluster{}
	c.first, c.second, c.third = c.newProcess(1), c.newProcess(2), c.newProcess(3)
	applyRecords(c)
	c.deliverMessages()
	for _, camera := range []media.CameraID{watchedCamera, unwatchedCamera} {
		_, err := c.first.GrantSession(camera, wire.Hello{Run: 1})
		require.NoError(t, err)
	}
	c.first.SetDemand(c.now, watchedCamera, media.DemandWatched)
	return c
}

func (c *testCluster) newProcess(node mesh.NodeID) *testProcess {
	p := &testProcess{cluster: c}
	p.Replicator = New(Config{
		Self: mesh.Member{Node: node, Process: 1}, Network: p, FindHealth: c.findHealth,
		CommitInterval: store.DefaultCommitInterval, MemoryLimitBytes: testMemoryBytes,
	}, &p.effects)
	return p
}

func (c *testCluster) listProcesses() []*testProcess {
	return []*testProcess{c.first, c.second, c.third}
}

// Submit also applies the effects.
func (p *testProcess) Submit(now media.Instant, epoch media.Epoch, delivery media.Delivery) error {
	defer p.applyEffects()
	return p.Replicator.Submit(now, epoch, delivery)
}

func (p *testProcess) applyEffects() {
	for _, a := range p.effects.Appends {
		if commit := (store.Commit{Camera: a.Frame.Camera, Epoch: a.Epoch, Range: a.Frame.Sequence.ToRange()}); p.appendErr == nil {
			p.appended = append(p.appended, commit)
		} else {
			p.HandleCommit(commit, false)
		}
	}
	for _, m := range p.effects.Messages {
		c, data := p.cluster, slices.Concat(m.Parts...)
		c.countFrames(data)
		receiver := c.listProcesses()[m.To-1]
		c.inFlight = append(c.inFlight, func() {
			if !receiver.isStopped {
				receiver.HandleMessage(c.now, p.config.Self, data)
				receiver.applyEffects()
			}
		})
	}
	for _, publication := range p.effects.Publications {
		if publication.Kind == PublicationAccepted {
			p.accepted = append(p.accepted, publication.Delivery.Sequence.Counter())
			continue
		}
		p.published = append(p.published, publication.Delivery.Sequence.Counter())
		p.sourceDelays = append(p.sourceDelays, publication.Delivery.SourceDelay)
	}
	for _, event := range p.effects.Events {
		switch event.Kind {
		case EventDurable:
			p.durable.Add(event.Sequences)
		case EventDropped:
			p.dropped.Add(event.Sequences)
		case EventPeerEpoch:
			p.peerEpochs = append(p.peerEpochs, event.Epoch)
		case EventEpochEnded:
			p.endedEpochs = append(p.endedEpochs, event.Epoch)
		}
	}
	p.effects.Reset()
}

func (c *testCluster) countFrames(data []byte) {
	m, _ := parseMessage(data)
	if m.kind == typeLive {
		c.extentCount++
	}
	if m.kind == typeBackfill {
		c.sentFrameCount++
	}
	for entries := m.entries; len(entries) > 0; _, _, entries, _ = parseEntry(entries) {
		c.sentFrameCount++
	}
}

func (c *testCluster) findHealth(member mesh.Member) *mesh.Health {
	if c.listProcesses()[member.Node-1].isSuspected {
		return nil
	}
	return &mesh.Health{}
}

func (p *testProcess) QueueUsage(_ mesh.NodeID, kind mesh.Kind) float64 {
	if slices.Contains(p.cluster.congestedKinds, kind) {
		return 1
	}
	return 0
}

func (p *testProcess) EarliestLocal(_ mesh.Member, instant media.Instant) (media.Instant, bool) {
	return instant, true
}

func (p *testProcess) commitAppended(err error) {
	for _, commit := range p.appended {
		p.HandleCommit(commit, err == nil)
	}
	p.appended = nil
	p.applyEffects()
}

func newRecord(camera media.CameraID, epoch media.Epoch, owner, replica *testProcess) *record.Record {
	return &record.Record{Camera: camera, Configuration: record.Configuration{Epoch: epoch, Owner: owner.config.Self, Replica: replica.config.Self}}
}

func (c *testCluster) applyPair(epoch media.Epoch, owner, replica *testProcess) {
	for _, p := range c.listProcesses() {
		p.ApplyRecord(c.now, newRecord(watchedCamera, epoch, owner, replica), false)
		p.ApplyRecord(c.now, newRecord(unwatchedCamera, epoch, owner, replica), false)
		p.applyEffects()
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
			if !p.isStopped {
				p.Tick(c.now)
				p.applyEffects()
			}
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
