package wait_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/wait"
)

func TestSleepEndsWithItsDurationOrItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		start := time.Now()
		require.NoError(t, wait.Sleep(ctx, time.Second))
		require.Equal(t, time.Second, time.Since(start))
		require.ErrorIs(t, wait.Sleep(ctx, time.Hour), context.DeadlineExceeded)
		require.Equal(t, time.Minute, time.Since(start))
		require.ErrorIs(t, wait.Sleep(ctx, 0), context.DeadlineExceeded)
	})
}

func TestUnreceivedNotificationsCountAsOne(t *testing.T) {
	channel := make(chan struct{}, 1)
	wait.Notify(channel)
	wait.Notify(channel)
	require.Len(t, channel, 1)
}
