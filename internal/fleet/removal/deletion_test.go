package removal

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/archive"
	"example.com/fieldcam/internal/archive/driver"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/control/controltest"
	"example.com/fieldcam/internal/cluster/mesh/meshtest"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/recording"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/store"
)

// unsealedOwnership has one record, whose revocation stays pending.
type unsealedOwnership struct {
	Ownership
	record record.Record
}

func (o *unsealedOwnership) Lookup(media.CameraID) (*record.Record, bool) {
	return o.record.Clone(), true
}

func (o *unsealedOwnership) Revoke(_ context.Context, cameras []media.CameraID) ([]media.CameraID, error) {
	o.record.Revoked = true
	return cameras, nil
}

func TestRefusedDeletionOfACameraWithAnUnsealedEpochRevokesNoKey(t *testing.T) {
	controlStore, logger := controltest.NewStore(), slog.New(slog.DiscardHandler)
	localStore, err := store.Open(store.Config{FS: vfs.NewMem(), Directories: []string{"/data"}, Logger: logger})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, localStore.Close()) })
	emptyArchive := archive.New(archive.Config{Control: controlStore, Store: localStore, Logger: logger})
	t.Cleanup(emptyArchive.Close)
	recordings, err := recording.New(recording.Config{
		Store: localStore, Mesh: meshtest.New(t, 1).Meshes[0], Control: controlStore, ExportKey: make([]byte, ed25519.PrivateKeySize),
		FindCamera: func(media.CameraID) (footage.Camera, bool) { return footage.Camera{}, true },
		Archive:    driver.Settings{Archive: emptyArchive}, Logger: logger,
	})
	require.NoError(t, err)
	// The key was rotated, and no device has used the new one.
	records := &unsealedOwnership{record: record.Record{Camera: 1, Revision: 5, KeyGeneration: 2, Unsealed: make([]record.Configuration, 1)}}
	deletion := Deletion{
		Store: controlStore, Nodes: control.NewNodeTable(controlStore, logger, nil), Recording: recordings, Ownership: records,
		Cameras: []*fleet.Camera{{ID: 1}}, checked: map[media.CameraID]control.Revision{1: records.record.Revision},
	}

	_, err = deletion.prepareDeletion(t.Context())
	require.False(t, records.record.Revoked)
	require.ErrorContains(t, err, "revoke its key first")

	records.record.Revoked = true
	_, err = deletion.prepareDeletion(t.Context())
	require.ErrorContains(t, err, "is pending")
}
