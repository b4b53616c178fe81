package desired

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/control/controltest"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/settings"
)

func newService(t *testing.T, store control.Store, isRegistered func(media.CameraID) bool) *Service {
	s := New(Config{
		Store: store, IsRegistered: isRegistered, OnChange: func([]media.CameraID) {}, IsLeader: func() bool { return true },
		Now: func() media.Timestamp { return media.NewTimestamp(time.Now()) }, Logger: slog.Default(),
	})
	t.Cleanup(s.Close)
	return s
}

func setValue(t *testing.T, s *Service, name, text string, cameras ...media.CameraID) error {
	_, err := s.ApplyChange(t.Context(), cameras, settings.Change{Set: map[string]string{name: text}})
	return err
}

func TestConcurrentChangesOfManyCamerasLoseNoValue(t *testing.T) {
	store, cameras := controltest.NewStore(), make([]media.CameraID, 2*batchSize+1)
	for index := range cameras {
		cameras[index] = media.CameraID(index + 1)
	}
	longURL := "rtsp://camera/" + strings.Repeat("&", 1000)
	var group errgroup.Group
	for name, text := range map[string]string{"source": longURL, "low_source": longURL, "dscp": "0"} {
		s := newService(t, store, nil)
		group.Go(func() error { return setValue(t, s, name, text, cameras...) })
	}
	require.NoError(t, group.Wait())
	s := newService(t, store, nil)
	for _, camera := range cameras {
		require.Len(t, s.GetDocument(camera).Values, 3)
		require.EqualValues(t, 3, s.GetRevision(camera).Number)
	}
}

func TestChangeThatDoesNotFitOneCameraChangesNone(t *testing.T) {
	s := newService(t, controltest.NewStore(), nil)
	require.NoError(t, setValue(t, s, "min_bitrate_kbps", "900", 2))
	require.ErrorContains(t, setValue(t, s, "max_bitrate_kbps", "800", 1, 2), "camera 2: min_bitrate_kbps 900 is above")
	assert.Zero(t, s.GetRevision(1))
}

func TestDocumentOfADeletedCameraIsRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		deletedAt := time.Now().Add(10 * cleanupInterval)
		s := newService(t, controltest.NewStore(), func(camera media.CameraID) bool { return camera == 1 || time.Now().Before(deletedAt) })
		go func() { assert.NoError(t, s.Run(t.Context())) }()
		require.NoError(t, setValue(t, s, "dscp", "0", 1, 2))
		time.Sleep(time.Until(deletedAt))
		s.NoteDeletion()
		time.Sleep(2 * cleanupInterval)
		assert.NotZero(t, s.GetRevision(1))
		assert.Zero(t, s.GetRevision(2))
	})
}

func TestRestoreKeepsTheLaterDocumentInEitherOrder(t *testing.T) {
	buildEntry := func(number uint32, timeMs int64) control.Entry {
		op := schema.PutOp("1", settings.Document{Revision: settings.Revision{Number: number, TimeMs: timeMs}})
		return control.Entry{Key: op.Key, Value: op.Value, Revision: 1}
	}
	absent, earlier, later := control.Entry{Key: schema.Key("1")}, buildEntry(5, 100), buildEntry(2, 200)
	for _, pair := range [][2]control.Entry{{earlier, later}, {later, earlier}, {absent, later}, {later, absent}} {
		value, _, err := MergeDocuments(pair[0], pair[1], control.MergeContext{})
		require.NoError(t, err)
		assert.Equal(t, later.Value, value)
	}
}
