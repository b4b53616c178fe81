package fleet

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/control/controltest"
	"example.com/fieldcam/internal/media"
)

func addCaller(ctx context.Context, registry *Registry) error {
	_, _, err := registry.AddCallerCamera(ctx, NewCallerCamera{Group: CallerGroup}, groupScope(""))
	return err
}

func TestBurstOfCallerLinksTakesTwoCommitsForEach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const linkCount = 50
		store := &delayingStore{Store: controltest.NewStore()}
		registry := newRegistry(t, store)
		var requests sync.WaitGroup
		for range linkCount {
			requests.Go(func() { assert.NoError(t, addCaller(t.Context(), registry)) })
		}
		requests.Wait()
		require.Len(t, registry.ListCameras(), linkCount)
		require.LessOrEqual(t, store.cameraCommitCount.Load(), int64(2*linkCount))
	})
}

func TestNameFromAnIDThatAConcurrentLinkTakesIsChosenAgain(t *testing.T) {
	registry := newRegistry(t, controltest.NewStore())
	addConcurrentLink := sync.OnceFunc(func() { require.NoError(t, addCaller(t.Context(), registry)) })
	camera, err := registry.addGatewayCamera(t.Context(), groupScope(""), func(id media.CameraID) GatewayEntry {
		addConcurrentLink()
		return GatewayEntry{Name: fmt.Sprint("Caller ", id)}
	})
	require.NoError(t, err)
	require.Equal(t, "Caller 2", camera.Name)
}

// interruptingStore calls interrupt after each full batch of an import.
type interruptingStore struct {
	control.Store
	interrupt func()
}

func (s *interruptingStore) Commit(ctx context.Context, ops ...control.Op) (control.Revision, error) {
	revision, err := s.Store.Commit(ctx, ops...)
	if err == nil && len(ops) > camerasPerCommit {
		s.interrupt()
	}
	return revision, err
}

func TestImportContinuesAfterAnUnrelatedChange(t *testing.T) {
	store := &interruptingStore{Store: controltest.NewStore()}
	registry := newRegistry(t, store)
	pole, err := registry.AddGatewayCamera(t.Context(), GatewayEntry{Name: "pole", Group: "street"}, groupScope(""))
	require.NoError(t, err)
	store.interrupt = func() {
		require.NoError(t, addCaller(t.Context(), registry))
		_, err := registry.UpdateSource(t.Context(), pole.ID, groupScope(""), func(source *Source) error { source.URL += "/"; return nil })
		require.NoError(t, err)
	}
	entries := append(newNumberedEntries("unit", 2*camerasPerCommit), Entry{Name: "pole", Group: "park"})
	changes, err := registry.Import(t.Context(), entries, importOptions)
	require.NoError(t, err)
	require.Len(t, changes, len(entries))
	require.Len(t, registry.ListCameras(), len(entries)+2)
	for _, change := range changes {
		require.Equal(t, change.Name, registry.GetCamera(change.ID).Name)
	}
	require.Equal(t, "park", registry.GetCamera(pole.ID).Group)
	require.Equal(t, "//", registry.GetCamera(pole.ID).Source.URL, "the import has overwritten a concurrent change")
}

func TestImportStopsAfterAChangeOfOneOfItsCameras(t *testing.T) {
	store := &interruptingStore{Store: controltest.NewStore()}
	registry := newRegistry(t, store)
	entries := newNumberedEntries("unit", camerasPerCommit+1)
	store.interrupt = func() { importRows(t, registry, entries[camerasPerCommit].Name+"/fire") }
	changes, err := registry.Import(t.Context(), entries, importOptions)
	require.True(t, apierror.HasCode(err, apierror.Conflict), "actual error: %v", err)
	require.Len(t, changes, camerasPerCommit)
	require.Equal(t, "fire", registry.FindCamera(entries[camerasPerCommit].Name).Group)
}
