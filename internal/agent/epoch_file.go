package agent

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"example.com/fieldcam/internal/media"
)

// epochFile keeps a spool's highest epoch in shared memory, where it survives a crash of the agent although the
// spool's disk is stalled or read-only. Its writes do not block. A nil *epochFile stores nothing.
type epochFile struct {
	file  *os.File
	spool media.SpoolID
}

type epochRecord struct {
	Spool media.SpoolID
	Epoch media.Epoch
}

// openEpochFile opens or creates the file of the spool in spoolDirectory, which the caller has locked.
func openEpochFile(spoolDirectory string, spool media.SpoolID) (*epochFile, error) {
	var info unix.Stat_t
	if err := unix.Stat(spoolDirectory, &info); err != nil {
		return nil, err
	}
	path := fmt.Sprintf("/dev/shm/fieldcam-epoch-%d-%d-%d", os.Geteuid(), info.Dev, info.Ino)
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	// Any user can create that path.
	if unix.Fstat(int(file.Fd()), &info) != nil || int(info.Uid) != os.Geteuid() || info.Nlink != 1 {
		return nil, errors.Join(fmt.Errorf("%q belongs to another user, or is a hard link", path), file.Close())
	}
	return &epochFile{file, spool}, nil
}

// readEpoch returns zero if the file is new, or was written for another spool in the same directory.
func (f *epochFile) readEpoch() media.Epoch {
	var record epochRecord
	if f == nil || binary.Read(f.file, binary.BigEndian, &record) != nil || record.Spool != f.spool {
		return 0
	}
	return record.Epoch
}

func (f *epochFile) writeEpoch(epoch media.Epoch) error {
	if f == nil {
		return nil
	}
	return binary.Write(io.NewOffsetWriter(f.file, 0), binary.BigEndian, epochRecord{f.spool, epoch})
}

// close also removes the file if isSpoolSaved is set.
func (f *epochFile) close(isSpoolSaved bool) {
	if f == nil {
		return
	}
	if f.file.Close(); isSpoolSaved {
		os.Remove(f.file.Name())
	}
}

// restoreEpoch opens c.epochFile, and passes the epoch that a crashed run has left there to the Core.
func (c *camera) restoreEpoch() {
	var err error
	c.epochFile, err = openEpochFile(c.spoolDirectory, c.core.SpoolID())
	c.logEpochFileError(err)
	c.core.RaiseHighestEpoch(c.epochFile.readEpoch())
}

// logEpochFileError only warns, since the spool stores the epoch too.
func (c *camera) logEpochFileError(err error) {
	if err != nil {
		c.logger.Warn("the epoch cannot be kept in shared memory; a crash while the spool's disk stalls can lose it", "error", err)
	}
}
