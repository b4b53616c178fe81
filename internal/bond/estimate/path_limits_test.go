package estimate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

func TestLargePacketsNeedADeliveredProbe(t *testing.T) {
	for name, test := range map[string]struct {
		mtu, expectedSize, expectedProbeCount int
	}{
		"MTU of 1,399": {1399, wire.BasePlaintextSize, 5},
		"MTU of 1,400": {1400, wire.MaxPlaintextSize, 1},
	} {
		var detector MTUDetector
		detector.StartSession(0)
		probeCount := 0
		for now := media.Instant(0); now.Sub(0) < time.Minute; now = now.Add(time.Second) {
			size := detector.TakeProbeSize(now)
			if size == 0 {
				continue
			}
			if probeCount++; size+codec.LinkOverhead <= test.mtu {
				detector.ObserveDelivery(&Packet{Size: int32(size + codec.LinkOverhead)})
			}
		}
		assert.Equal(t, test.expectedSize, detector.PacketSize(), name)
		assert.Equal(t, test.expectedProbeCount, probeCount, name)
	}
}
