package networks_test

import (
	"path/filepath"
	"testing"
	"time"

	"example.com/fieldcam/test/talktest"
)

func TestSpeechPassesOverTLSWhereUDPDoesNot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, testKbps, nil)
	v, modem := c.addWatchedVehicle(t, cellularLink)
	modem.setFilter(packet.isIngestUDP)
	v.startAgent()
	v.waitForTransport(0, "tls")
	listener, speaker := talktest.StartListener(t, filepath.Join(v.directory, "spool", "agent.sock")), talktest.StartSpeaker(t, c.Client(), v.camera)
	speaker.WaitUntilPlayed(2 * time.Second)
	t.Log(speaker.ReleaseKey().Message)
	talktest.RequireOrder(t, listener.ListLines())
}
