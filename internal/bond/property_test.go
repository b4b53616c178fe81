package bond

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// TestEveryFrameBecomesDurableAfterRandomFaults also has testPair check each delivery and durable ack.
func TestEveryFrameBecomesDurableAfterRandomFaults(t *testing.T) {
	const seedCount = 60
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			budgetBytes := int64(128<<10) << random.IntN(6)
			p := newTestPair(t, budgetBytes)
			p.startSession(Session{})
			p.isReadReady = func() bool { return random.IntN(3) > 0 }
			p.onDeliver = func(sequences media.SequenceRange) {
				switch random.IntN(20) {
				case 0: // The owner loses the frame without a report.
				case 1:
					p.receiver.MarkDropped(p.now, sequences)
				default:
					p.storeFrames(sequences)
				}
			}
			for range 220 {
				applyRandomAction(p, random)
			}

			p.route, p.onDeliver = routeAll, p.storeFrames
			p.sender.AddPath(p.now, 0, NewModem(ModemConfig{}))
			p.receiver.SetBackfillPaused(false)
			p.advanceUntilDurable(4 * durableTimeout)
			p.receiver.Close()
			assert.Zero(t, p.budget.Used())
			assert.LessOrEqual(t, p.budget.Peak(), budgetBytes)
		})
	}
}

func applyRandomAction(p *testPair, random *rand.Rand) {
	switch random.IntN(60) {
	case 0:
		p.startSession(Session{})
	case 1:
		p.sender.RemovePath(p.now, wire.PathID(random.IntN(3)))
	case 2, 3:
		p.sender.AddPath(p.now, wire.PathID(random.IntN(wire.MaxPaths)), NewModem(ModemConfig{}))
	case 4:
		p.receiver.SetDemand(media.Demand(random.IntN(int(media.AllDemands) + 1)))
		p.receiver.SetBackfillPaused(random.IntN(2) == 0)
		if random.IntN(2) == 0 {
			releaseMemory := p.exhaustLiveCredit()
			p.streamGOP(10)
			releaseMemory()
		}
	case 5, 6:
		p.route = drawRoute(random)
	case 7:
		p.advance(time.Duration(random.IntN(5000)) * time.Millisecond)
	case 8, 9, 10:
		p.submitFrame(random.IntN(30_000), media.FlagKeyframe)
	case 11, 12, 13:
		p.submitTrack(media.TrackLowVideo, random.IntN(10_000), media.FlagKeyframe)
	case 14, 15, 16, 17, 18, 19, 20, 21:
		p.submitTrack(media.TrackLowVideo, random.IntN(2000), 0)
	case 22, 23, 24, 25, 26, 27, 28:
		p.submitTrack(media.TrackAudio, random.IntN(500), media.FlagKeyframe)
	case 29:
		p.submitTrack(media.TrackEvent, random.IntN(100), media.FlagKeyframe)
	case 30:
		p.sender.SetRateLimit(p.now, wire.RateLimit{Kbps: uint32(random.IntN(200)), Duration: time.Hour})
	default:
		p.submitFrame(random.IntN(1<<random.IntN(15)), 0)
		p.advance(30 * time.Millisecond)
	}
}

// drawRoute returns a network that loses, duplicates and reorders packets in both directions.
func drawRoute(random *rand.Rand) func(wire.Packet, bool) []time.Duration {
	loss := []float64{0, 0.05, 0.3, 0.7, 1}[random.IntN(5)]
	baseDelay := []time.Duration{0, testDelay, 700 * time.Millisecond}[random.IntN(3)]
	maxJitterMs := 1 << random.IntN(10)
	return func(wire.Packet, bool) (delays []time.Duration) {
		for chance := 1 - loss; random.Float64() < chance; chance = 0.05 {
			delays = append(delays, baseDelay+time.Duration(random.IntN(maxJitterMs))*time.Millisecond)
		}
		return delays
	}
}
