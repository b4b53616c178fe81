// Package audittest runs an audit log for tests.
package audittest

import (
	"log/slog"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/index"
	"example.com/fieldcam/internal/media"
)

// RunLog runs a log in memory until the test ends.
func RunLog(t *testing.T, service *index.Service) *audit.Log {
	log, err := audit.Open(audit.Config{Directories: []string{"/audit"}, FS: vfs.NewMem(), Index: service, Now: func() media.Timestamp { return 0 }, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	var writer sync.WaitGroup
	t.Cleanup(writer.Wait)
	writer.Go(func() { _ = log.Run(t.Context()) })
	return log
}
