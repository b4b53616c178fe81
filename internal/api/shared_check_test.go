package api

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"
)

func TestLateCallersShareACheckThatStartsAfterTheirCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var group singleflight.Group
		var callers errgroup.Group
		var runCount atomic.Int32
		for range 4 {
			callers.Go(func() error {
				return runSharedCheck(&group, func() error {
					runCount.Add(1)
					time.Sleep(time.Second)
					return nil
				})
			})
			time.Sleep(100 * time.Millisecond)
		}
		require.NoError(t, callers.Wait())
		require.EqualValues(t, 2, runCount.Load())
	})
}
