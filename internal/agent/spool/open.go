package spool

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Open recovers the spool in config.Directory, or creates it, and starts a run. It reads the state
// and the open segments only, so its time does not grow with the bytes of the backlog.
func Open(config Config) (*Spool, error) {
	s := &Spool{config: config, sendableStale: true}
	directory, err := openDirectory(config.FS, config.Directory)
	if err == nil {
		s.job.disk = &disk{fs: config.FS, path: config.Directory, directory: directory, cipher: config.Cipher}
		if err = s.recoverSpool(); err != nil {
			directory.Close()
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open spool %q: %w", config.Directory, err)
	}
	return s, nil
}

// Lock creates the spool's directory if necessary, and excludes other processes from it.
func Lock(fileSystem vfs.FS, path string) (io.Closer, error) {
	directory, err := openDirectory(fileSystem, path)
	if err != nil {
		return nil, fmt.Errorf("open spool %q: %w", path, err)
	}
	// A lock on the directory itself needs no write, so it also works on a full or read-only disk.
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		directory.Close()
		return nil, fmt.Errorf("lock spool %q; another agent may be using it, and each camera needs its own: %w", path, err)
	}
	return directory, nil
}

// openDirectory opens path. It creates missing directories so that they survive a power loss.
func openDirectory(fileSystem vfs.FS, path string) (vfs.File, error) {
	directory, err := fileSystem.OpenDir(path)
	parentPath := fileSystem.PathDir(path)
	if !errors.Is(err, fs.ErrNotExist) || parentPath == path {
		return directory, err
	}
	parent, err := openDirectory(fileSystem, parentPath)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(fileSystem.MkdirAll(path, 0o700), parent.Sync(), parent.Close()); err != nil {
		return nil, err
	}
	return fileSystem.OpenDir(path)
}

func (s *Spool) recoverSpool() error {
	if err := s.recoverState(); err != nil {
		return err
	}
	if err := s.recoverSegments(); err != nil {
		return err
	}
	if s.state.Camera != "" && s.state.Camera != s.config.Camera {
		if count := s.PendingFrames(); count > 0 {
			return fmt.Errorf("it holds %d unacknowledged frames of %s, but the stream key is for %s; "+
				"upload them with a key of that camera, or use another spool directory", count, s.state.Camera, s.config.Camera)
		}
		s.state = state{}
	}
	isNew := s.state.Camera == ""
	s.state.ID, s.state.Camera = cmp.Or(s.state.ID, s.config.NewID), s.config.Camera
	s.startRun()
	s.pruneRuns()
	s.config.Budget.addSpool(s)
	defer s.job.disk.reserveStateSpace(len(s.state.encode()))
	defer s.job.disk.fillReserve()
	if !isNew {
		return nil
	}
	// The ID must be durable before the cluster enrolls it.
	return errors.Join(s.job.disk.saveState(s.state.encode()), s.job.disk.directory.Sync())
}

// recoverState loads the first intact state file. With none, the state stays empty.
func (s *Spool) recoverState() error {
	var readError error
	for _, name := range stateFileNames {
		data, err := s.job.disk.readFile(nil, name)
		if err != nil {
			if !errors.Is(err, fs.ErrNotExist) {
				readError = err
			}
			continue
		}
		if s.state, err = parseState(data); !errors.Is(err, errCorruptState) {
			return err
		}
	}
	return readError
}

// recoverSegments rebuilds the runs from the segment files and what the state says about them.
func (s *Spool) recoverSegments() error {
	names, err := s.config.FS.List(s.config.Directory)
	if err != nil {
		return err
	}
	slices.Sort(names) // by run number, then by first index
	for _, name := range names {
		if name == compactionFileName {
			s.obsoleteFiles = append(s.obsoleteFiles, name)
		}
		found, ok := parseSegmentName(name)
		if !ok {
			continue
		}
		if info, err := s.config.FS.Stat(s.job.disk.joinPath(name)); err == nil { // A lasting error recurs when the file is read.
			found.size = info.Size()
		}
		index := slices.IndexFunc(s.state.Runs, func(r *run) bool { return r.ID == found.log.run.ID })
		if index < 0 {
			index = len(s.state.Runs)
			s.state.Runs = append(s.state.Runs, found.log.run.linkLogs())
		}
		found.log = &s.state.Runs[index].Logs[found.log.series]
		found.log.segments = append(found.log.segments, found)
		s.diskBytes += found.size
	}
	runs := s.state.Runs
	slices.SortStableFunc(runs, func(a, b *run) int { return cmp.Compare(a.Number, b.Number) })
	for l := range s.state.allLogs {
		s.recoverLog(l, l.run == runs[len(runs)-1])
	}
	return nil
}

// recoverLog finds the pending frames of l.
func (s *Spool) recoverLog(l *frameLog, isLatest bool) {
	isUnsaved := l.StartTime == spooledTime{}
	for i, found := range l.segments {
		isLast := i == len(l.segments)-1
		if !found.isClosed || l.run.WrappedKey == nil || isLast && (isLatest || isUnsaved) {
			s.scanSegment(found)
		}
		if !isLast {
			// Frames after a failed write were written again to the next segment.
			found.end = min(found.end, l.segments[i+1].first)
		}
		l.FrameCount = max(l.FrameCount, found.end)
		l.pending.Add(found.indexes())
	}
	l.pending.Remove(newIndexRange(0, l.ReleasedBelow))
	for _, indexes := range parseIndexRanges(l.Released) {
		l.pending.Remove(indexes)
	}
	for _, saved := range l.OmittedCounts {
		if found := l.findSegment(saved[0]); found != nil {
			found.omittedCount = min(saved[1], uint32(l.listReleased(found.indexes()).Count()))
		}
	}
	if !l.unscanned {
		s.state.MissingFrameCount += max(int(l.StoredCount)-int(l.pending.Count()), 0)
	}
	s.stateDirty, l.StoredCount = s.stateDirty || l.StoredCount > 0, 0
	l.Gaps, l.Unwritten = append(l.Gaps, l.Unwritten...), nil
	if l.run.WrappedKey == nil {
		s.loseUndatedFrames(l, newIndexRange(0, l.FrameCount))
	}
	for _, found := range slices.Clone(l.segments) {
		found.startTime, found.endTime = l.StartTime, l.EndTime
		s.removeIfReleased(found)
	}
}

// scanSegment reads what the state and the file name do not say about a segment. An unreadable
// segment is left on disk for a later Open, and does not keep the camera from streaming.
func (s *Spool) scanSegment(target *segment) {
	l := target.log
	contents, err := s.job.disk.readSegment(nil, target.fileName(), l.run.ID)
	if err != nil {
		s.openError, target.unscanned, l.unscanned = err, true, true
		return
	}
	s.state.ID = cmp.Or(s.state.ID, contents.spoolID)
	if l.run.WrappedKey == nil {
		l.run.WrappedKey = contents.wrappedKey
	}
	if len(contents.records) == 0 {
		return
	}
	last := contents.records[len(contents.records)-1]
	l.StartTime = cmp.Or(l.StartTime, newSpooledTime(&contents.records[0].Frame))
	if last.Index+1 >= l.FrameCount {
		l.EndTime, l.Unwritten = newSpooledTime(&last.Frame), nil
	}
	if !target.isClosed {
		target.end = max(last.Index+1, target.first)
	}
}

func (s *Spool) startRun() {
	s.current = &run{
		ID:          s.config.Run,
		WrappedKey:  s.config.Cipher.WrappedKey(),
		StreamKeyID: s.config.StreamKeyID,
		LastContact: s.state.Metadata.LastContact,
	}
	s.current.linkLogs()
	for series := range s.writers {
		s.writers[series].log = &s.current.Logs[series]
	}
	if count := len(s.state.Runs); count > 0 {
		s.current.Number = s.state.Runs[count-1].Number + 1
	}
	for l := range s.state.allLogs {
		for _, g := range l.Gaps {
			s.lostFrames += int(g.LostFrames)
		}
	}
	s.lostFrames += s.state.MissingFrameCount
	s.state.Runs = append(s.state.Runs, s.current)
	s.job.disk.segmentHeader = encodeSegmentHeader(s.state.ID, s.current)
}
