package index

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/mesh"
)

func TestChangeLogListsTheLatestChangeOfEachKeyInBoundedMemory(t *testing.T) {
	const keyCount, originCount = 50, 3
	random, log, expected := rand.New(rand.NewPCG(1, 2)), ChangeLog[int]{}, map[int]changeID{}
	for range 5000 {
		key, origin := random.IntN(keyCount), Origin(random.IntN(originCount))
		if random.IntN(10) == 0 {
			log.RemoveKey(key)
			delete(expected, key)
		} else {
			expected[key] = changeID{origin, log.GetCursor(origin) + random.Uint64N(3)}
			log.AddChange(origin, Change[int]{key, expected[key].number})
		}
		listed, storedCount := map[int]changeID{}, 0
		for origin, cursor := range log.GetCursors(nil) {
			storedCount += len(log.origins[origin].changes)
			for start := uint64(0); start < cursor; {
				var changes []Change[int]
				changes, start = log.ListChanges(origin, start, 7)
				for _, change := range changes {
					listed[change.Key] = changeID{origin, change.Number}
				}
			}
		}
		require.Equal(t, expected, listed)
		require.LessOrEqual(t, storedCount, 2*keyCount)
	}
}

func TestChangeLogForgetsOriginsThatHaveLongBeenEmpty(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log ChangeLog[int]
		for origin := range Origin(3) {
			log.AddChange(origin, Change[int]{})
			log.AdvanceCursor(origin, 1)
		}
		log.RemoveEmptyOrigins(0)
		require.Len(t, log.GetCursors(nil), 3)
		time.Sleep(emptyOriginLifetime + time.Second)
		log.RemoveEmptyOrigins(0)
		require.Equal(t, Cursors{0: 1, 2: 1}, log.GetCursors(nil))
	})
}

func TestLateCallersShareACheckThatStartsAfterTheirCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var checks sharedChecks
		var checkCount atomic.Int32
		results := make(chan mesh.NodeID, 3)
		for range cap(results) {
			go func() {
				numbers, _ := checks.runCheck(t.Context(), IndexNodes, func(context.Context, Scope) ([]mesh.NodeID, error) {
					number := checkCount.Add(1)
					time.Sleep(time.Second)
					return []mesh.NodeID{mesh.NodeID(number)}, nil
				})
				results <- numbers[0]
			}()
			time.Sleep(time.Millisecond)
		}
		require.Equal(t, []mesh.NodeID{1, 2, 2}, []mesh.NodeID{<-results, <-results, <-results})
	})
}

func TestNewReceiverGetsAValueThatTwoProcessesHavePut(t *testing.T) {
	newStore := func() *tableStore[int, int] {
		config := TableConfig[int, int]{Supersedes: func(value, stored int) bool { return value > stored }}
		return &tableStore[int, int]{Stream: &Stream{}, config: config, origin: NewOrigin(), values: map[int]int{}}
	}
	copyOrigin := func(target, source *tableStore[int, int], origin Origin) {
		batch, err := source.ReadBatch(origin, 0)
		require.NoError(t, err)
		require.NoError(t, target.ApplyBatch(batch))
	}
	first, second, receiver := newStore(), newStore(), newStore()
	for _, store := range []*tableStore[int, int]{first, second} {
		(*Table[int, int])(store).PutEntries(Entry[int, int]{Key: 1, Value: 7})
	}
	copyOrigin(first, second, second.origin)
	copyOrigin(second, first, first.origin)
	copyOrigin(receiver, first, second.origin)
	copyOrigin(receiver, second, first.origin)
	require.Equal(t, map[int]int{1: 7}, receiver.values)
}
