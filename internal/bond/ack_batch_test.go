package bond

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/bond/receiver"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// A shard gives the receiver a whole batch of an unwatched camera before it asks for acks. The sender resends what those leave out.
func TestAcksReportEveryPacketOfAFullWindowThatArrivesInOneBatch(t *testing.T) {
	r := receiver.New(0, receiver.Config{Camera: testCamera, Budget: receiver.NewBudget(1 << 20)})
	defer r.Close()
	var now media.Instant
	var next wire.PacketNumber
	for range 5 {
		unreported := map[wire.PacketNumber]bool{}
		for range maxPacketsInFlight {
			require.NoError(t, r.HandlePacket(now, wire.Packet{Number: next, Payload: codec.UplinkHeader{}.Append(nil)}))
			unreported[next] = true
			next, now = next+1, now.Add(20*time.Microsecond)
		}
		for ack, ok := r.NextPacket(now, nil); ok; ack, ok = r.NextPacket(now, nil) {
			input := codec.Decoder{Data: ack.Payload}
			arrival := codec.Arrival{Time: int64(input.ReadAckHeader().SentAt / codec.TimeUnit)}
			block, count := input.ReadBlockHeader()
			for offset := range wire.PacketNumber(count) {
				arrival = input.ReadArrival(arrival.Time)
				require.Equal(t, codec.StatusReceived, arrival.Status)
				delete(unreported, block.First+offset)
			}
		}
		require.Zero(t, len(unreported))
	}
}
