package recording

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestReadersShareTheRateEquallyWhateverTheirStreamCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frameBytes, duration = 64 << 10, 2 * time.Second
		pacer := newReadPacer()
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		var readBytes [2]atomic.Int64
		var streams sync.WaitGroup
		for index, name := range []string{"burst", "single"} {
			for range []int{100, 1}[index] {
				streams.Go(func() {
					for pacer.waitForBytes(ctx, getReaderID(WithReader(ctx, name)), frameBytes) == nil {
						readBytes[index].Add(frameBytes)
					}
				})
			}
		}
		streams.Wait()
		for index := range readBytes {
			assert.InEpsilon(t, idleReadRate*duration.Seconds()/2, readBytes[index].Load(), 0.1)
		}
	})
}
