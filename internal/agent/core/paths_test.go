package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestPathsMoveToTheOwnerOnlyIfItsAddressAnswers(t *testing.T) {
	const ownerAddress = "owner:1"
	for name, isReachable := range map[string]bool{"reachable": true, "unreachable": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.owner.Addresses = append([]string{ownerAddress}, f.owner.Key.Addresses...)
			f.owner.OwnerAddress, f.owner.Demand = ownerAddress, 0
			if !isReachable {
				f.deadAddresses = []string{ownerAddress}
			}
			f.startRun()
			f.advanceTime(time.Second)
			firstIndex := len(f.frames)
			f.advanceTime(3 * time.Second)
			f.isCapturing = false
			f.advanceTime(time.Second)

			for path := range f.delays {
				assert.Equal(t, isReachable, f.core.routeDatagram(f.now, path, nil).Address == ownerAddress)
			}
			for _, frame := range f.frames[firstIndex:] {
				assert.Less(t, frame.liveAt.Sub(frame.capturedAt).Abs(), 150*time.Millisecond)
			}
		})
	}
}
