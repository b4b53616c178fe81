package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/eventloop/udpsocket"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

func TestNewOwnerWakesAWatchedCameraThroughItsKeepalives(t *testing.T) {
	for name, test := range map[string]struct {
		keepaliveCount, expectedResetCount int
		demandBefore, demandAfter          media.Demand
	}{
		"watched before the takeover": {2, 1, media.DemandWatched, media.DemandWatched},
		"watched after the takeover":  {2, 1, 0, media.DemandWatched},
		"unwatched":                   {2, 0, 0, 0},
		"one keepalive":               {1, 0, media.DemandWatched, media.DemandWatched},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			const sessionID = 9
			for range test.keepaliveCount {
				c.replica.ReceiveDatagram(&udpsocket.Datagram{Data: wire.AppendOwnerQuery(nil, testCamera, sessionID, 1), ArrivedAt: c.now})
			}
			c.demand, c.owner, c.replica = test.demandBefore, c.replica, c.edge
			c.applyEpoch(testCamera, 2)
			c.demand = test.demandAfter
			for range 2 {
				c.owner.group.ReviewCameras([]media.CameraID{testCamera})
				c.runFor(PollInterval)
			}
			require.Len(t, c.replies, test.expectedResetCount)
			for _, reply := range c.replies {
				reset, err := wire.ParseReset(reply)
				require.NoError(t, err)
				require.Equal(t, wire.Reset{
					Header: wire.Header{Type: wire.TypeReset, Path: 1, Session: sessionID, Camera: testCamera},
					Reason: wire.ResetUnknownSession, Token: c.owner.computeToken(c.owner.entries.Get(testCamera)),
				}, reset)
			}
		})
	}
}

// startIdleAgent returns an agent whose owner has had a heartbeat.
func startIdleAgent(t *testing.T) *testAgent {
	a := newTestCluster(t).connectAgent()
	for range 2 {
		a.sender.SendMessage(wire.Heartbeat{}.Append(nil))
		a.exchangePackets()
		a.cluster.runFor(4 * batchInterval)
	}
	return a
}

func TestPollsSkipAnIdleCameraUntilItIsWatchedOrOffline(t *testing.T) {
	c := startIdleAgent(t).cluster
	require.Empty(t, c.owner.activeCameras)
	c.replies, c.demand = nil, media.DemandWatched
	c.owner.group.ReviewCameras([]media.CameraID{testCamera})
	c.runFor(3 * PollInterval)
	require.NotEmpty(t, c.replies, "the agent is told at once")

	c.demand = 0
	c.runFor(ConnectedTimeout + time.Second/2)
	require.False(t, c.owner.entries.Get(testCamera).camera.isConnected)
	require.Empty(t, c.owner.activeCameras)
}
