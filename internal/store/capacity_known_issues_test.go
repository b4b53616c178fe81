//go:build knownissues

package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

// Each commit takes the same time, whatever its size, and holds what was admitted during the one before.
func TestKnownIssueLatencyOfADiskDoesNotLowerItsInput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency, bytesPerSecond = 3 * time.Second, 10e6
		d := &disk{}
		s := &Store{disks: []*disk{d}, config: Config{BufferBytes: DefaultBufferBytes, StallTimeout: DefaultStallTimeout}}
		admitted := bytesPerSecond
		for range 10 {
			endCommit := d.commits.startCommit(int64(admitted * latency.Seconds()))
			time.Sleep(latency)
			endCommit()
			admitted = min(s.EstimateCapacity().AdmittedBytesPerSecond, bytesPerSecond)
		}
		assert.Greater(t, admitted, 0.8*bytesPerSecond)
	})
}
