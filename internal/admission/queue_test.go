package admission

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func newTestQueue(slotCount int64) *Queue {
	return NewQueue("export", slotCount*10+9, 10, prometheus.NewRegistry())
}

// tryAcquire returns 0 if the request is admitted without waiting, and its position otherwise.
func tryAcquire(t *testing.T, q *Queue, name string, queuedAt time.Time) int {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	err := q.Acquire(ctx, name, queuedAt)
	if waiting, isWaiting := errors.AsType[*WaitingError](err); isWaiting {
		return waiting.Position
	}
	require.NoError(t, err)
	return 0
}

// startRequest queues a request that sends name to admitted when it has a slot.
func startRequest(ctx context.Context, q *Queue, name string, admitted chan<- string) {
	time.Sleep(time.Millisecond)
	go func() {
		if q.Acquire(ctx, name, time.Now()) == nil {
			admitted <- name
		}
	}()
	synctest.Wait()
}

func TestBurstOfOneUserLeavesSlotsToOthers(t *testing.T) {
	q := newTestQueue(20)
	for range 16 {
		require.Zero(t, tryAcquire(t, q, "burst", time.Now()))
	}
	assert.Equal(t, 1, tryAcquire(t, q, "burst", time.Now()))
	for index := range 4 {
		assert.Zero(t, tryAcquire(t, q, fmt.Sprint("user", index), time.Now()))
	}
	assert.Equal(t, 1, tryAcquire(t, q, "late", time.Now()))
}

func TestUserWithTheFewestSlotsGoesFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, admitted := newTestQueue(2), make(chan string, 10)
		for _, name := range []string{"a", "a", "a", "a", "b", "b", "c"} {
			startRequest(t.Context(), q, name, admitted)
		}
		require.Equal(t, []string{"a", "a"}, []string{<-admitted, <-admitted})
		assert.Equal(t, 3, tryAcquire(t, q, "d", time.Now().Add(1)), "behind the first requests of b and c")
		assert.Equal(t, 1, tryAcquire(t, q, "d", time.Now().Add(-time.Hour)), "a repeated request keeps its position")
		assert.Equal(t, 6, tryAcquire(t, q, "a", time.Now()))
		for _, step := range [][2]string{{"a", "b"}, {"a", "a"}, {"a", "a"}, {"a", "c"}, {"c", "b"}} {
			q.Release(step[0])
			require.Equal(t, step[1], <-admitted)
		}
	})
}

func TestReservedSlotGoesToItsUserOrExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, admitted := newTestQueue(1), make(chan string, 1)
		require.Zero(t, tryAcquire(t, q, "a", time.Now()))
		startRequest(t.Context(), q, "b", admitted)
		q.Reserve("a", time.Second)
		require.False(t, q.TakeReserved("b"))
		require.True(t, q.TakeReserved("a"))
		require.False(t, q.TakeReserved("a"))
		time.Sleep(time.Minute)
		require.Empty(t, admitted)

		q.Reserve("a", time.Second)
		require.Equal(t, "b", <-admitted)
		require.False(t, q.TakeReserved("a"))
	})
}

func TestWaitingRequestsOfAUserAreLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newTestQueue(1)
		for range MaxWaitingPerUser + 1 {
			startRequest(t.Context(), q, "a", make(chan string, 1))
		}
		require.ErrorIs(t, q.Acquire(t.Context(), "a", time.Now()), ErrQueueFull)
		require.Equal(t, 1, tryAcquire(t, q, "b", time.Now()))
	})
}

func TestRandomRequestsStayWithinTheSlotsAndAllFinish(t *testing.T) {
	for seed := range uint64(50) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			slotCount := 1 + random.Int64N(12)
			q := newTestQueue(slotCount)
			var runningCount atomic.Int64
			var requests sync.WaitGroup
			for range 200 {
				name, isReserved := fmt.Sprint(random.IntN(1+random.IntN(8))), random.IntN(5) == 0
				timeout, duration := time.Duration(1+random.IntN(2000))*time.Millisecond, time.Duration(random.IntN(300))*time.Millisecond
				time.Sleep(time.Duration(random.IntN(10)) * time.Millisecond)
				requests.Go(func() {
					for queuedAt, err := time.Now(), errors.ErrUnsupported; err != nil; {
						ctx, cancel := context.WithTimeout(t.Context(), timeout)
						err = q.Acquire(ctx, name, queuedAt)
						cancel()
					}
					assert.LessOrEqual(t, runningCount.Add(1), slotCount, "seed %d", seed)
					time.Sleep(duration)
					if runningCount.Add(-1); isReserved {
						q.Reserve(name, duration)
					} else {
						q.Release(name)
					}
				})
			}
			requests.Wait()
			time.Sleep(time.Second)
			synctest.Wait()
			assert.Empty(t, q.users, "seed %d", seed)
			assert.Zero(t, q.runningCount+q.waitingCount, "seed %d", seed)
		})
	}
}
