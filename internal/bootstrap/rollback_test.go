package bootstrap

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/control/controltest"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership"
	"example.com/fieldcam/internal/ownership/record"
)

func addCamera(t *testing.T, store control.Store) media.CameraID {
	registry := fleet.New(fleet.Config{Store: store, NewRecordOp: ownership.NewRecordOp, IngestAddresses: func(media.CameraID) []string { return nil }})
	defer registry.Close()
	options := fleet.ImportOptions{Scope: auth.Grant{Groups: []string{auth.AllGroups}}}
	changes, err := registry.Import(t.Context(), []fleet.Entry{{Name: "snowplow"}}, options)
	require.NoError(t, err)
	return changes[0].ID
}

func TestRunningClusterPassesTheEpochsAndCameraIDsFromBeforeARollback(t *testing.T) {
	store := controltest.NewStore()
	running := record.Configuration{Epoch: 3, Owner: mesh.Member{Node: 1, Process: 1}, Replica: mesh.Member{Node: 2, Process: 1}}
	_, err := store.Commit(t.Context(), fleet.NewSeedOp(), record.NewSwapOp(&record.Record{Camera: 1, Configuration: running}))
	require.NoError(t, err)
	require.NoError(t, AdvanceStoredCounters(t.Context(), store, time.Hour))
	advanced, err := record.Decode(control.ListEntries(store, record.KeyPrefix)[0])
	require.NoError(t, err)
	assert.Greater(t, advanced.Epoch, running.Epoch+1024)
	assert.Equal(t, []record.Configuration{running}, advanced.Unsealed)
	assert.Greater(t, addCamera(t, store), media.CameraID(fleet.MaxCameraCount))
}

func TestNewCameraDoesNotGetTheIDOfOneThatReturnedFromTheArchive(t *testing.T) {
	store := controltest.NewStore()
	returned := control.Codec[fleet.Camera]{Version: 1}.Encode(fleet.Camera{ID: 1, Name: "detective", Group: "investigations"})
	_, err := store.Commit(t.Context(), fleet.NewSeedOp(), control.Put(fleet.CameraKeyPrefix+"1", returned))
	require.NoError(t, err)
	assert.Equal(t, media.CameraID(2), addCamera(t, store))
}
