package whep

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/stretchr/testify/assert"
)

func TestOnlyHeavyLossCountsAsCongestionIfEachLossHasItsOwnReport(t *testing.T) {
	const packetsPerSecond, duration = 200, time.Minute
	for lossPercent, expected := range map[int]bool{3: false, 10: false, 40: true} {
		var meter lossMeter
		random, start, reportedSequence := rand.New(rand.NewPCG(1, 2)), time.Unix(1, 0), 0
		for sequence := 1; sequence < packetsPerSecond*int(duration/time.Second); sequence++ {
			if random.IntN(100) < lossPercent {
				elapsed := time.Duration(sequence) * time.Second / packetsPerSecond
				report := rtcp.ReceptionReport{LastSequenceNumber: uint32(sequence), FractionLost: uint8(min(256/(sequence-reportedSequence), 255))}
				isCongested := meter.addReport(report, start.Add(elapsed))
				if reportedSequence = sequence; elapsed > 2*lossWindow {
					assert.Equal(t, expected, isCongested, "a loss of %d%% after %v", lossPercent, elapsed)
				}
			}
		}
	}
}
