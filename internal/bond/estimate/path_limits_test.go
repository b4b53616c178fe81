package estimate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/bond/codec"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

func TestLargePacketsNeedPermissionAndADeliveredProbe(t *testing.T) {
	for name, test := range map[string]struct {
		isAllowed                             bool
		mtu, expectedSize, expectedProbeCount int
	}{
		"outdated cluster": {false, 1500, wire.BasePlaintextSize, 0},
		"MTU of 1,399":     {true, 1399, wire.BasePlaintextSize, 5},
		"MTU of 1,400":     {true, 1400, wire.MaxPlaintextSize, 1},
	} {
		var detector MTUDetector
		detector.StartSession(0, test.isAllowed)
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
		detector.StartSession(media.Instant(time.Minute), false)
		assert.Equal(t, wire.BasePlaintextSize, detector.PacketSize(), name)
	}
}
