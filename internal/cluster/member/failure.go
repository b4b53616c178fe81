package member

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"go.uber.org/zap/zapcore"

	"example.com/fieldcam/internal/cluster/statedir"
)

// ErrFailed reports that etcd has met a fatal error, such as a failed write. Its files stay locked until ReplaceLockedFiles.
var ErrFailed = errors.New("the etcd member has failed")

// fatalHook replaces the exit or panic that follows a fatal error of etcd.
type fatalHook struct{ reportFailure context.CancelFunc }

// OnWrite blocks its goroutine for the rest of the process, as a stalled disk would. After a return, etcd would acknowledge
// entries that are not synced, and runtime.Goexit would release the locks of inconsistent data.
func (h fatalHook) OnWrite(*zapcore.CheckedEntry, []zapcore.Field) {
	h.reportFailure()
	select {}
}

// runUntilFailure returns the result of call, or ErrFailed once failure has ended. call may then be blocked in fatalHook, or
// on a lock that such a goroutine holds.
func runUntilFailure[T any](failure context.Context, call func() (T, error)) (zero T, _ error) {
	if failure.Err() != nil {
		return zero, ErrFailed
	}
	var result T
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = call()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-failure.Done():
		return zero, ErrFailed
	}
}

// HasFailed reports whether the member has met ErrFailed.
func (m *Member) HasFailed() bool { return m.failure.Err() != nil }

// ReplaceLockedFiles replaces each file in the directory of a failed and stopped member with a synced copy, which the blocked
// goroutines can neither lock nor write. The result equals the state after a crash.
func ReplaceLockedFiles(directory string) error {
	// The lexical order copies the database before the log, which must not be the older one.
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return replaceWithCopy(path)
	})
}

func replaceWithCopy(path string) error {
	source, err := os.Open(path)
	if err != nil {
		return err
	}
	defer source.Close()
	before, err := source.Stat()
	if err != nil {
		return err
	}
	target, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithStaticPermissions(0o600))
	if err != nil {
		return err
	}
	// The wrapper prevents a reflink, which would omit the pages of a failed sync.
	_, copyErr := io.Copy(target, struct{ io.Reader }{source})
	after, err := source.Stat()
	if err = errors.Join(copyErr, err); err == nil && !after.ModTime().Equal(before.ModTime()) {
		err = fmt.Errorf("%q has changed during its copy", path)
	}
	if err == nil {
		err = target.CloseAtomicallyReplace()
	}
	return errors.Join(err, target.Cleanup(), statedir.SyncParent(path))
}
