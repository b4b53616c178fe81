package bond

import (
	"testing"
	"time"

	"example.com/fieldcam/internal/bond/receiver"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// BenchmarkCameraSecond passes one second of 1.5 Mbit/s video through both state machines, over
// three paths without delay.
func BenchmarkCameraSecond(b *testing.B) {
	const frameRate, pollsPerFrame = 30, 2
	var now media.Instant
	var delivered media.SequenceRange
	sender := NewSender(SenderConfig{OnDurable: func(media.SequenceRange) {}})
	receiver := receiver.New(now, receiver.Config{Budget: receiver.NewBudget(1 << 20), Deliver: func(delivery media.Delivery) {
		delivered = media.SequenceRange{Start: firstSequence, End: delivery.Sequence + 1}
	}})
	receiver.SetDemand(media.DemandWatched)
	for path := range wire.PathID(3) {
		sender.AddPath(now, path, NewModem(ModemConfig{}))
	}
	sender.StartSession(now, Session{})
	buffer := make([]byte, wire.MaxPlaintextSize)
	transfer := func(next func(media.Instant, []byte) (wire.Packet, bool), handle func(media.Instant, wire.Packet) error) {
		for packet, isDue := next(now, buffer); isDue; packet, isDue = next(now, buffer) {
			if err := handle(now, packet); err != nil {
				b.Fatal(err)
			}
		}
	}
	frame := media.Frame{Sequence: firstSequence, Flags: media.FlagKeyframe, Payload: make([]byte, 1_500_000/8/frameRate)}
	b.ReportAllocs()
	for b.Loop() {
		for range frameRate {
			sender.Submit(now, LiveFrame{Frame: frame, CapturedAt: now})
			frame.Sequence++
			for range pollsPerFrame {
				transfer(sender.NextPacket, receiver.HandlePacket)
				now = now.Add(time.Second / frameRate / pollsPerFrame)
				transfer(receiver.NextPacket, sender.HandlePacket)
			}
		}
		receiver.MarkDurable(now, delivered)
	}
}
