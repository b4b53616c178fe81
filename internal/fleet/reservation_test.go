package fleet

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/control/controltest"
)

// delayingStore delays and counts the commits of cameras, whether they succeed or not.
type delayingStore struct {
	control.Store
	cameraCommitCount atomic.Int64
}

func (s *delayingStore) Commit(ctx context.Context, ops ...control.Op) (control.Revision, error) {
	if len(ops) > 1 {
		s.cameraCommitCount.Add(1)
		time.Sleep(300 * time.Millisecond)
	}
	return s.Store.Commit(ctx, ops...)
}

func newNumberedEntries(prefix string, count int) []Entry {
	entries := make([]Entry, count)
	for index := range entries {
		entries[index] = Entry{Row: index + 1, Name: fmt.Sprint(prefix, " ", index)}
	}
	return entries
}

func TestConcurrentImportsSendEachCameraOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const importCount = 20
		store := &delayingStore{Store: controltest.NewStore()}
		var imports sync.WaitGroup
		for index := range importCount {
			registry := newRegistry(t, store)
			imports.Go(func() {
				_, err := registry.Import(t.Context(), newNumberedEntries(fmt.Sprint("host ", index), minReservingCount), addOptions)
				assert.NoError(t, err)
			})
		}
		imports.Wait()
		require.Len(t, newRegistry(t, store).ListCameras(), importCount*minReservingCount)
		require.EqualValues(t, importCount, store.cameraCommitCount.Load())
	})
}

func TestAbandonedReservationDelaysOnlyTheNextLargeImport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry := newRegistry(t, controltest.NewStore())
		measureImport := func(prefix string, count int) time.Duration {
			start := time.Now()
			_, err := registry.Import(t.Context(), newNumberedEntries(prefix, count), addOptions)
			require.NoError(t, err)
			return time.Since(start)
		}
		reserveAllocator := func(reserving *transaction) error { return reserving.reserveAllocator(t.Context()) }
		require.NoError(t, registry.runTransaction(t.Context(), reserveAllocator))
		require.Equal(t, reservationTimeout, measureImport("first", minReservingCount))
		require.Zero(t, measureImport("second", minReservingCount))
		require.NoError(t, registry.runTransaction(t.Context(), reserveAllocator))
		require.Zero(t, measureImport("small", 1))
	})
}
