package faults

import (
	"crypto/rand"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// rawAgent uploads frames that the real agent would not produce, over one path.
type rawAgent struct {
	t       *testing.T
	conn    net.Conn
	welcome wire.Welcome
	keys    *wire.Session
}

func connectRawAgent(t *testing.T, streamKey string) *rawAgent {
	key, err := wire.ParseStreamKey(streamKey)
	require.NoError(t, err)
	a := &rawAgent{t: t}
	a.conn, err = net.Dial("udp", key.Addresses[0])
	require.NoError(t, err)
	t.Cleanup(func() { a.conn.Close() })

	var token wire.Token
	var initiator *wire.Initiator
	for deadline := time.Now().Add(testTimeout); a.keys == nil; {
		require.Less(t, time.Now(), deadline, "no session")
		if initiator == nil || initiator.Token() != token {
			initiator, err = wire.NewInitiator(key, 1, token, wire.Hello{Format: wire.LatestFormat, Spool: 1, Run: 1}, rand.Reader)
			require.NoError(t, err)
		}
		a.sendDatagram(initiator.AppendHello(nil, 0))
		reply := a.receiveDatagram()
		if reset, err := wire.ParseReset(reply); err == nil {
			token = reset.Token
		}
		a.welcome, a.keys, _ = initiator.ReadWelcome(reply) // Any other reply leaves keys nil.
	}
	return a
}

func (a *rawAgent) sendDatagram(data []byte) {
	_, err := a.conn.Write(data)
	require.NoError(a.t, err)
}

// receiveDatagram returns an empty datagram after testPollInterval.
func (a *rawAgent) receiveDatagram() []byte {
	require.NoError(a.t, a.conn.SetReadDeadline(time.Now().Add(testPollInterval)))
	buffer := make([]byte, wire.MaxDatagramSize)
	size, _ := a.conn.Read(buffer)
	return buffer[:size]
}

// uploadBacklog offers the frames of backlog until expectedCount of them are durable, and returns those.
func (a *rawAgent) uploadBacklog(backlog media.SequenceRange, readFrame func(media.Sequence) (media.Frame, error), expectedCount uint64) (
	durable media.SequenceSet,
) {
	sender := bond.NewSender(bond.SenderConfig{ReadFrame: readFrame, OnDurable: durable.Add})
	sender.AddPath(media.Now(), 0, bond.NewModem(bond.ModemConfig{}))
	sender.StartSession(media.Now(), bond.Session{Unacknowledged: media.NewSequenceSet(backlog)})
	buffer := make([]byte, wire.MaxPlaintextSize)
	for deadline := time.Now().Add(testTimeout); durable.Count() < expectedCount && time.Now().Before(deadline); {
		for packet, isDue := sender.NextPacket(media.Now(), buffer); isDue; packet, isDue = sender.NextPacket(media.Now(), buffer) {
			data, err := a.keys.Encrypt(nil, packet)
			require.NoError(a.t, err)
			a.sendDatagram(data)
		}
		if packet, err := a.keys.Decrypt(buffer, a.receiveDatagram()); err == nil {
			require.NoError(a.t, sender.HandlePacket(media.Now(), packet))
		}
	}
	return durable
}

func TestUnacceptableFramesAreReportedAndDoNotBlockTheBacklog(t *testing.T) {
	t.Parallel()
	const badCount, goodCount = 90, 100
	c := startTestCluster(t, 2, 1)
	keys, err := c.Client().AddCameras(t.Context(), client.NewCamera{Name: "damaged"})
	require.NoError(t, err)
	agent := connectRawAgent(t, keys[0].StreamKey)
	first := media.NewSequence(agent.welcome.Incarnation, 0)
	good := media.SequenceRange{Start: first + badCount, End: first + badCount + goodCount}
	defects := []func(*media.Frame){
		func(frame *media.Frame) { frame.Flags |= media.FlagEncrypted },
		func(frame *media.Frame) { frame.CaptureTime = 1 << 61 },
		func(frame *media.Frame) { frame.Track = media.TrackAudio },
	}
	readFrame := func(sequence media.Sequence) (media.Frame, error) {
		// The bad frames must exceed what the link carries in a round trip.
		frame := media.Frame{Sequence: sequence, CaptureTime: media.NewTimestamp(c.startedAt), Payload: make([]byte, 60_000)}
		if !good.Contains(sequence) {
			defects[int(sequence.Counter())%len(defects)](&frame)
		}
		return frame, nil
	}
	require.Equal(t, media.SequenceSet{good}, agent.uploadBacklog(media.SequenceRange{Start: first, End: good.End}, readFrame, goodCount))

	owner := c.Nodes()[c.getNodeIndex(int(agent.welcome.OwnerNode))]
	log, err := os.ReadFile(owner.LogFile)
	require.NoError(t, err)
	metrics, err := c.Client().GetMetrics(t.Context(), owner.BaseURL)
	require.NoError(t, err)
	assert.Contains(t, string(metrics), "fieldcam_ingest_invalid_frames_total 90\n")
	for _, reason := range []media.FrameRefusal{media.RefusedUndecryptable, media.RefusedInvalidTime, media.RefusedInvalidTrack} {
		assert.Equal(t, 1, strings.Count(string(log), reason.String()), "log lines for %q", reason)
	}
}
