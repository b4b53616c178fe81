// Package eventlooptest runs event loops for tests.
package eventlooptest

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/eventloop"
)

// StartLoop returns a loop that runs until the cleanups that t registers later have returned.
func StartLoop(t testing.TB) *eventloop.Loop {
	loop, err := eventloop.New()
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { assert.NoError(t, loop.Run(ctx, time.Sleep)) })
	t.Cleanup(func() {
		cancel()
		group.Wait()
		assert.NoError(t, loop.Close())
	})
	return loop
}
