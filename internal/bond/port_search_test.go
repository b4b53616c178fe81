package bond

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

func TestSilentPathsFindTheOnlyWorkingPortInOneRotation(t *testing.T) {
	for workingPort := PortIndex(1); workingPort < searchPortCount; workingPort++ {
		t.Run(fmt.Sprint("port ", workingPort), func(t *testing.T) {
			p := newConnectedPair(t)
			// The last frames pass the edge of port 0, and their acks arrive only during the search.
			p.streamGOP(5)
			p.isEdgeDead = func(_ wire.PathID, port PortIndex) bool { return port != workingPort }
			p.streamGOP(15)
			assert.Equal(t, listRange(0, 20), p.listCounters(true))
			for id, stats := range p.sender.AppendPathStats(nil) {
				assert.Equal(t, workingPort, p.sender.GetPort(wire.PathID(id)))
				assert.Equal(t, PathActive, stats.State)
				assert.Zero(t, stats.Loss, "packets to dead edges are not link loss")
			}
		})
	}
}

func TestDelayStepKeepsEveryPort(t *testing.T) {
	p := newConnectedPair(t)
	p.route = func(wire.Packet, bool) []time.Duration { return []time.Duration{300 * time.Millisecond} }
	p.streamGOP(100)
	for id, stats := range p.sender.AppendPathStats(nil) {
		assert.Equal(t, PathActive, stats.State)
		assert.Zero(t, p.sender.GetPort(wire.PathID(id)))
	}
}

func TestSessionStartsOnThePortThatAnsweredTheHandshake(t *testing.T) {
	const workingPort = 3
	p := newConnectedPair(t)
	p.route = routeNone
	p.streamGOP(10)
	p.sender.NotePathAlive(p.now, 1, workingPort)
	p.advance(2 * testDelay)
	p.route, p.isEdgeDead = routeAll, func(path wire.PathID, port PortIndex) bool { return path != 1 || port != workingPort }
	p.startSession(Session{})
	p.advance(testDelay + testStep)
	assert.NotEmpty(t, p.listCounters(true))
}

func TestAnswerJustAfterTheWelcomeActivatesItsPath(t *testing.T) {
	p := newConnectedPair(t)
	p.route = routeNone
	p.startSession(Session{})
	p.advance(testDelay)
	p.sender.NotePathAlive(p.now, 1, 3)
	stats := p.sender.AppendPathStats(nil)
	assert.Equal(t, []PathState{PathStalled, PathActive}, []PathState{stats[0].State, stats[1].State})
	assert.EqualValues(t, 3, p.sender.GetPort(1))
}

func TestOnlyAWatchedCameraProbesItsPortsAtOnce(t *testing.T) {
	for demand, expectedCount := range map[media.Demand]int{media.DemandWatched: searchPortCount, 0: 1} {
		p := newConnectedPair(t)
		p.receiver.SetDemand(demand)
		p.advance(time.Second)
		packetCounts := map[media.Instant]int{}
		p.route = func(packet wire.Packet, isUplink bool) []time.Duration {
			if isUplink && packet.Path == 1 {
				packetCounts[p.now]++
			}
			return nil
		}
		p.advance(3 * time.Second)
		assert.Equal(t, expectedCount, slices.Max(slices.Collect(maps.Values(packetCounts))), "demand: %v", demand)
	}
}

func TestPortTableClosesOnlyUnusedPorts(t *testing.T) {
	var closed []string
	table := PortTable[string]{OnClose: func(name string) { closed = append(closed, name) }}
	*table.SelectPort(0, 0) = "first"
	*table.SelectPort(0, 1) = "second"
	assert.Equal(t, "first", *table.SelectPort(1, 0))
	table.CloseExpired(media.Instant(OldPortLifetime))
	assert.Empty(t, closed)
	assert.Equal(t, "first", *table.SelectPort(media.Instant(time.Hour), 0))
	assert.Equal(t, []string{"second"}, closed)
	table.CloseExpired(media.Never)
	assert.Equal(t, []string{"second", "first"}, closed)
}

func TestOutageIsNotLossWhenTheFirstAckRepeatsEarlierArrivals(t *testing.T) {
	p := newConnectedPair(t)
	for _, phase := range []struct {
		frameCount  int
		isDelivered func(packet wire.Packet, isUplink bool) bool
	}{
		{2, func(_ wire.Packet, isUplink bool) bool { return isUplink }},
		{100, func(wire.Packet, bool) bool { return false }},
		// Path 1 returns first, and its ack reports what path 0 delivered before the outage.
		{4, func(packet wire.Packet, _ bool) bool { return packet.Path == 1 }},
		{6, func(wire.Packet, bool) bool { return true }},
	} {
		p.route = func(packet wire.Packet, isUplink bool) []time.Duration {
			if phase.isDelivered(packet, isUplink) {
				return routeAll(packet, isUplink)
			}
			return nil
		}
		p.streamGOP(phase.frameCount)
	}
	for _, stats := range p.sender.AppendPathStats(nil) {
		assert.Equal(t, PathActive, stats.State)
		assert.Less(t, stats.Loss, 0.1)
	}
}

func TestFullPortTableClosesTheLeastRecentlyUsedPort(t *testing.T) {
	var closed []PortIndex
	table := PortTable[PortIndex]{OnClose: func(port PortIndex) { closed = append(closed, port) }}
	for port := range PortIndex(MaxOpenPorts + 2) {
		table.SelectPort(0, 0)
		*table.SelectPort(0, port) = port
	}
	assert.Equal(t, []PortIndex{1, 2}, closed)
}
