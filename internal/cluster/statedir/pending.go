package statedir

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"example.com/fieldcam/internal/cluster/control"
)

const (
	forkName        = "fork"
	pendingOpPrefix = "pending-"
)

// Fork is the state that a node reached alone from an old disk image.
type Fork struct {
	Snapshot control.Update
}

// WriteFork saves fork until RemoveFork.
func (d *Directory) WriteFork(fork Fork) error {
	return writeValue(filepath.Join(d.path, forkName), fork)
}

// ReadFork returns the saved fork, or fs.ErrNotExist.
func (d *Directory) ReadFork() (Fork, error) { return readValue[Fork](filepath.Join(d.path, forkName)) }

// RemoveFork deletes the saved fork, if any.
func (d *Directory) RemoveFork() error { return os.RemoveAll(filepath.Join(d.path, forkName)) }

// AddPendingOp saves op in the control directory at path, which may be in use, for its node to commit.
func AddPendingOp(path string, op control.Op) error {
	var directory unix.Stat_t
	name := filepath.Join(path, pendingOpPrefix+rand.Text())
	if err := errors.Join(unix.Stat(path, &directory), writeValue(name, op)); err != nil || os.Geteuid() != 0 {
		return err
	}
	return os.Lchown(name, int(directory.Uid), int(directory.Gid))
}

// CommitPendingOps passes each saved operation to commit, and deletes it if that succeeds.
func (d *Directory) CommitPendingOps(commit func(control.Op) error) (err error) {
	names, _ := fs.Glob(os.DirFS(d.path), pendingOpPrefix+"*") // The pattern is valid.
	for _, name := range names {
		path := filepath.Join(d.path, name)
		op, opErr := readValue[control.Op](path)
		if opErr == nil {
			opErr = commit(op)
		}
		if opErr == nil {
			opErr = os.Remove(path)
		}
		err = errors.Join(err, opErr)
	}
	return err
}
