package webhook

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/google/renameio/v2"

	"example.com/fieldcam/internal/wait"
)

const (
	// fileName carries the version of the encoding of an entry.
	fileName     = "webhook-events-v1.cbor"
	saveInterval = time.Second
	// savedBytesPerSecond limits the disk writes that keep a long backlog current.
	savedBytesPerSecond = 1 << 20
)

var fileDecoding, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32}.DecMode()

func (s *Service) getFilePath() string { return filepath.Join(s.config.StateDirectory, fileName) }

// loadTable carries the table across a restart of all index nodes. The copy of a former index node is outdated.
func (s *Service) loadTable() error {
	data, err := os.ReadFile(s.getFilePath())
	if errors.Is(err, fs.ErrNotExist) || !s.config.Index.IsIndexNode() {
		return nil
	}
	var entries []entry
	if err == nil {
		err = fileDecoding.Unmarshal(data, &entries)
	}
	if err != nil {
		return err
	}
	s.table.PutEntries(entries...)
	return nil
}

func (s *Service) listEntries() (entries []entry) {
	for storedKey, stored := range s.table.All() {
		entries = append(entries, entry{Key: storedKey, Value: stored})
	}
	return entries
}

// saveTable writes the table if it has changed, and returns the size of that write.
func (s *Service) saveTable() int {
	if !s.isUnsaved.Swap(false) {
		return 0
	}
	data, err := cbor.Marshal(s.listEntries())
	if err == nil {
		err = renameio.WriteFile(s.getFilePath(), data, 0o600, renameio.WithTempDir(s.config.StateDirectory))
	}
	if err != nil {
		s.isUnsaved.Store(true)
		s.config.Logger.Debug("cannot save the webhook events", "file", s.getFilePath(), "error", err) // The disk has its own alarm.
	}
	return len(data)
}

func (s *Service) runSaver(ctx context.Context) {
	for interval := saveInterval; wait.Sleep(ctx, interval) == nil; {
		interval = max(saveInterval, time.Duration(s.saveTable())*time.Second/savedBytesPerSecond)
	}
}
