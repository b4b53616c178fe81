// Package statedir owns a node's control directory:
//
//	state          the node's ID and its last known control state, as a journal of changes
//	membership     the node's etcd member, and the last commit that it knew when it discarded one
//	node.pem       the node's certificate and key, which etcd reads from a file
//	authority.pem  the certificate of the cluster's authority
//	fork           changes made on an old disk image, until they are merged
//	pending-*      audit events of commands that ran without a quorum, until they are committed
//	probe          a byte that is rewritten to detect a failed or stalled disk
//	reserve        preallocated space that is released to etcd when the disk fills
//	etcd/          the etcd member, on a voter
//
// It starts no goroutine. Callers serialize the writes to each file.
package statedir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/voters"
)

const (
	stateName      = "state"
	membershipName = "membership"
	reserveName    = "reserve"
	reserveBytes   = 32 << 20
)

// State is a node's identity and a snapshot of the control state.
type State struct {
	Node     control.NodeID
	SavedAt  time.Time
	Snapshot control.Update
	// JoinRevision is that of the node's row when this directory was admitted, and at least 1. With 0, Snapshot has it.
	JoinRevision control.Revision
	// Removed marks a node that has been removed from its cluster. It keeps no snapshot.
	Removed bool
}

// Membership is what a node remembers about etcd members.
type Membership struct {
	// MemberName is empty if the node has no member.
	MemberName string
	Position   voters.DiskPosition
	// Committed is at or after every commit that the node's discarded members took part in.
	Committed voters.LogPosition
	// AheadRevision is the revision at which the node's state was found to be ahead of etcd, or 0.
	AheadRevision control.Revision
}

// ReadState reads the state in the control directory at path, which may be in use.
func ReadState(path string) (State, error) { return LoadBackup(filepath.Join(path, stateName)) }

// Directory is a control directory that this process has locked.
type Directory struct {
	path  string
	lock  *os.File
	state journalWriter
}

// Open creates the directory if necessary and locks it until Close.
func Open(path string) (*Directory, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, fmt.Errorf("create the control directory: %w", err)
	}
	if err := syncDirectory(filepath.Dir(path)); err != nil {
		return nil, fmt.Errorf("create the control directory: %w", err)
	}
	lock, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("open the control directory: %w", err)
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		lock.Close()
		return nil, fmt.Errorf("control directory %q is in use; stop the node that runs on this host first: %w", path, err)
	}
	// A killed process may have left temporary files of replaceFile, whose names start with a dot.
	names, _ := fs.Glob(os.DirFS(path), ".*") // The pattern is valid.
	for _, name := range names {
		os.Remove(filepath.Join(path, name))
	}
	return &Directory{path: path, lock: lock, state: journalWriter{path: filepath.Join(path, stateName)}}, nil
}

// Close releases the lock. When root has written the directory, Close first gives it to the owner
// of its parent, so that a command run with sudo leaves files that the service can use.
func (d *Directory) Close() error {
	defer d.lock.Close()
	// A child process shares the lock between fork and exec, so closing alone may not release it.
	defer unix.Flock(int(d.lock.Fd()), unix.LOCK_UN) //nolint:errcheck // The descriptor is valid.
	var parent unix.Stat_t
	if err := unix.Stat(filepath.Dir(d.path), &parent); err != nil || os.Geteuid() != 0 || parent.Uid == 0 {
		return err
	}
	root, err := os.OpenRoot(d.path)
	if err != nil {
		return err
	}
	defer root.Close()
	return fs.WalkDir(root.FS(), ".", func(name string, _ fs.DirEntry, err error) error {
		return errors.Join(err, root.Lchown(name, int(parent.Uid), int(parent.Gid)))
	})
}

// Path returns the directory's path.
func (d *Directory) Path() string { return d.path }

// EtcdPath returns the data directory of the etcd member.
func (d *Directory) EtcdPath() string { return filepath.Join(d.path, "etcd") }

// KeyPairPath returns the file with the node's certificate and key.
func (d *Directory) KeyPairPath() string { return filepath.Join(d.path, "node.pem") }

// AuthorityPath returns the file with the authority's certificate.
func (d *Directory) AuthorityPath() string { return filepath.Join(d.path, "authority.pem") }

// WriteState replaces the state.
func (d *Directory) WriteState(state State) error {
	return writeValue(filepath.Join(d.path, stateName), state)
}

// SaveState writes state with the entries of tracker, which must be the same in each call, and returns their revision.
func (d *Directory) SaveState(state State, tracker *control.Tracker) (control.Revision, error) {
	err := d.state.save(func(needsAll bool) (_ journalRecord, isComplete bool, _ error) {
		state.Snapshot, isComplete = tracker.Take(needsAll)
		return journalRecord{State: state}, isComplete, nil
	})
	return state.Snapshot.Revision, err
}

// ReadMembership returns the membership record. A missing or damaged one is empty: the node then
// has no member and joins as a learner.
func (d *Directory) ReadMembership() (Membership, error) {
	membership, err := readValue[Membership](filepath.Join(d.path, membershipName))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrDamaged) {
		return Membership{}, nil
	}
	return membership, err
}

// WriteMembership replaces the membership record.
func (d *Directory) WriteMembership(membership Membership) error {
	return writeValue(filepath.Join(d.path, membershipName), membership)
}

// WriteCertificates replaces the files at KeyPairPath and AuthorityPath.
func (d *Directory) WriteCertificates(keyPairPEM, authorityPEM []byte) error {
	return errors.Join(replaceFile(d.KeyPairPath(), keyPairPEM), replaceFile(d.AuthorityPath(), authorityPEM))
}

// WriteProbe makes one synced write.
func (d *Directory) WriteProbe() error {
	file, err := os.OpenFile(filepath.Join(d.path, "probe"), os.O_CREATE|os.O_WRONLY|unix.O_DSYNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte{0})
	return errors.Join(err, file.Close())
}

// HasFreeBytes reports whether the disk has byteCount free bytes, including those that AdjustReserve would release.
func (d *Directory) HasFreeBytes(byteCount int64) bool {
	if info, err := os.Stat(filepath.Join(d.path, reserveName)); err == nil {
		byteCount -= info.Size()
	}
	var usage unix.Statfs_t
	return unix.Statfs(d.path, &usage) == nil && int64(usage.Bavail*uint64(usage.Bsize)) >= byteCount
}

// AdjustReserve releases the reserved space when the disk is nearly full, and reserves it again
// when there is room. It reports whether the space is reserved.
func (d *Directory) AdjustReserve() (bool, error) {
	var usage unix.Statfs_t
	if err := unix.Statfs(d.path, &usage); err != nil {
		return false, fmt.Errorf("read the free space of %q: %w", d.path, err)
	}
	return adjustReserve(filepath.Join(d.path, reserveName), usage.Bavail*uint64(usage.Bsize))
}

func adjustReserve(path string, freeBytes uint64) (bool, error) {
	if freeBytes < reserveBytes {
		return false, os.RemoveAll(path)
	}
	if info, err := os.Stat(path); err == nil && info.Size() == reserveBytes {
		return true, nil
	}
	if freeBytes < 4*reserveBytes {
		return false, nil
	}
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return false, err
	}
	defer file.Close()
	if err := unix.Fallocate(int(file.Fd()), 0, 0, reserveBytes); err != nil {
		return false, fmt.Errorf("reserve %d bytes in %q: %w", reserveBytes, path, err)
	}
	return true, nil
}
