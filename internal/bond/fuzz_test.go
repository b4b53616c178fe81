package bond

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/bond/receiver"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// addSessionPackets seeds the corpus with pairs of consecutive packets of one direction.
func addSessionPackets(f *testing.F, isUplinkCorpus bool) {
	p := newConnectedPair(f)
	p.sender.tuning.ParityMargin = time.Hour
	var previous []byte
	p.route = func(packet wire.Packet, isUplink bool) []time.Duration {
		if isUplink == isUplinkCorpus {
			f.Add(previous, packet.Payload, uint32(packet.Number))
			previous = packet.Payload
		}
		return routeAll(packet, isUplink)
	}
	p.submitFrame(20, media.FlagKeyframe)
	p.submitTrack(media.TrackAudio, 20, media.FlagKeyframe)
	p.streamGOP(2)
	p.advance(400 * time.Millisecond)
}

func requireFiniteOutput(t *testing.T, now media.Instant, nextPacket func(media.Instant, []byte) (wire.Packet, bool)) {
	for range 1000 {
		packet, isDue := nextPacket(now, nil)
		if !isDue {
			return
		}
		require.LessOrEqual(t, len(packet.Payload), wire.MaxPlaintextSize)
	}
	t.Fatal("NextPacket returned 1000 packets at one instant")
}

func FuzzReceiver(f *testing.F) {
	addSessionPackets(f, true)
	f.Fuzz(func(t *testing.T, first, second []byte, number uint32) {
		budget := receiver.NewBudget(1 << 20)
		checkCamera := func(delivery media.Delivery) { require.Equal(t, testCamera, delivery.Camera) }
		receiver := receiver.New(0, receiver.Config{Camera: testCamera, Budget: budget, Deliver: checkCamera})
		for index, packet := range []wire.Packet{{Number: 5, Payload: first}, {Number: wire.PacketNumber(number), Payload: second}} {
			now := media.Instant(time.Duration(index) * time.Second)
			_ = receiver.HandlePacket(now, packet)
			requireFiniteOutput(t, now.Add(time.Second), receiver.NextPacket)
		}
		receiver.Close()
		require.Zero(t, budget.Used())
	})
}

func FuzzSender(f *testing.F) {
	addSessionPackets(f, false)
	f.Fuzz(func(t *testing.T, first, second []byte, intervalNs uint32) {
		frame := media.Frame{Sequence: firstSequence, Flags: media.FlagKeyframe, Payload: make([]byte, 20_000)}
		sender := NewSender(SenderConfig{
			ReadFrame: func(sequence media.Sequence) (media.Frame, error) {
				require.Equal(t, firstSequence, sequence)
				return frame, nil
			},
			OnDurable: func(media.SequenceRange) {},
		})
		for path := range wire.PathID(testPathCount) {
			sender.AddPath(0, path, NewModem(ModemConfig{}))
			sender.NotePathAlive(0, path, 0)
		}
		sender.StartSession(0, Session{})
		sender.Submit(0, LiveFrame{Frame: frame})
		requireFiniteOutput(t, 0, sender.NextPacket)
		for index, payload := range [][]byte{first, second} {
			now := media.Instant(index+1) * media.Instant(intervalNs)
			_ = sender.HandlePacket(now, wire.Packet{Payload: payload})
			requireFiniteOutput(t, now, sender.NextPacket)
		}
	})
}
