package spool

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"

	"example.com/fieldcam/internal/media"
)

// cachedSegmentCount, which is per series, allows for reading an old backlog and resending recent frames in turn.
const cachedSegmentCount = 2

type loadedSegment struct {
	segment *segment
	segmentContents
}

// Read returns the pending frame that has sequence. For a frame of an earlier run, wrappedKey is that
// run's, and the payload is still encrypted and valid only until the next call of Read or Poll.
//
// It returns false while a job loads the frame's segment, and for a frame that is not, or is found
// not to be, in Sendable.
func (s *Spool) Read(sequence media.Sequence) (frame media.Frame, wrappedKey []byte, ok bool) {
	l, index := s.findLog(sequence)
	if l == nil || !l.pending.Contains(media.Sequence(index)) || l.withheld.Contains(media.Sequence(index)) {
		return media.Frame{}, nil, false
	}
	record, ok := s.readRecord(l, index)
	if !ok || s.checkWithheld(l, record) {
		return media.Frame{}, nil, false
	}
	l.run.Correction.apply(&record.Frame)
	record.Sequence = sequence
	if l.run != s.current {
		wrappedKey = l.run.WrappedKey
	}
	return record.Frame, wrappedKey, true
}

// Resolve returns a frame of the current run, which the caller has kept, as Read would return it.
func (s *Spool) Resolve(record Record) media.Frame {
	s.current.Correction.apply(&record.Frame)
	record.Run, record.Sequence = s.current.ID, s.FindSequence(record.Track.Series(), record.Index)
	return record.Frame
}

func (s *Spool) readRecord(l *frameLog, index uint32) (Record, bool) {
	if l.run != s.current {
		return s.loadRecord(l, index)
	}
	if record, ok := s.writers[l.series].findRecord(index); ok {
		return record, true
	}
	record, ok := s.loadRecord(l, index)
	if !ok {
		return Record{}, false
	}
	var err error
	if record.Payload, err = s.config.Cipher.Decrypt(record.Payload); err != nil {
		s.loseFrame(l, &record)
	}
	return record, err == nil
}

// loadRecord returns a record from the cache, after requesting its segment if necessary.
func (s *Spool) loadRecord(l *frameLog, index uint32) (Record, bool) {
	target := l.findSegment(index)
	if record, ok := s.findCachedRecord(target, index); ok || target == s.job.load.segment {
		return record, ok
	}
	s.loadRequest = target
	s.Poll(s.now)
	return s.findCachedRecord(target, index)
}

func (s *Spool) findCachedRecord(target *segment, index uint32) (Record, bool) {
	for _, loaded := range s.cache[target.log.series] {
		if loaded.segment == target {
			return findRecord(loaded.records, index)
		}
	}
	return Record{}, false
}

func searchRecords(records []Record, index uint32) (position int, found bool) {
	return slices.BinarySearchFunc(records, index, func(r Record, index uint32) int { return cmp.Compare(r.Index, index) })
}

func findRecord(records []Record, index uint32) (Record, bool) {
	i, found := searchRecords(records, index)
	if !found {
		return Record{}, false
	}
	return records[i], true
}

// evictSegment makes room in the cache for target, and returns the evicted buffer, if any, for reuse.
func (s *Spool) evictSegment(target *segment) []byte {
	cache := &s.cache[target.log.series]
	i := slices.IndexFunc(*cache, func(l loadedSegment) bool { return l.segment == target })
	if i < 0 && len(*cache) < cachedSegmentCount {
		return nil
	}
	i = max(i, 0)
	buffer := (*cache)[i].data
	*cache = slices.Delete(*cache, i, i+1)
	return buffer
}

func (s *Spool) completeLoad(now media.Instant, job *Job) {
	target := job.load.segment
	if target.log.findSegment(target.first) != target {
		return // acknowledged and removed in the meantime
	}
	if job.loadError != nil && !errors.Is(job.loadError, fs.ErrNotExist) {
		// An I/O error may be transient, so the frames stay pending while other segments are sent.
		s.readError, s.retryReadAt = job.loadError, now.Add(readRetryInterval)
		if !slices.Contains(s.unreadable, target) {
			s.unreadable, s.sendableStale = append(s.unreadable, target), true
			target.failedReadCount++
		}
		return
	}
	target.failedReadCount = 0
	cache := &s.cache[target.log.series]
	*cache = append(*cache, loadedSegment{target, job.loaded})
	missing := media.NewSequenceSet(target.indexes())
	for _, record := range job.loaded.records {
		missing.Remove(newIndexRange(record.Index, record.Index+1))
		s.checkWithheld(target.log, record)
	}
	if records := job.loaded.records; len(records) > 0 && target.log.run != s.current {
		// Open knows only the times of the whole log.
		target.startTime, target.endTime = newSpooledTime(&records[0].Frame), newSpooledTime(&records[len(records)-1].Frame)
	}
	if omitted := job.loaded.released.Intersect(target.indexes()); len(omitted) > 0 {
		for _, indexes := range omitted {
			target.log.removePending(indexes)
		}
		target.omittedCount, s.sendableStale = uint32(omitted.Count()), true
		s.removeIfReleased(target)
	}
	for _, indexes := range missing {
		s.loseDamagedFrames(target.log, indexes, job.loaded.records)
	}
}

// countUnreadableFrames returns Status.UnreadableFrames.
func (s *Spool) countUnreadableFrames() (count int) {
	for _, target := range s.unreadable {
		if target.failedReadCount <= maxTransientReadFailures {
			continue
		}
		pending := slices.Clone(target.log.pending.Intersect(target.indexes()))
		for _, indexes := range slices.Concat(target.log.withheld, target.log.refused) {
			pending.Remove(indexes)
		}
		count += int(pending.Count())
	}
	return count
}
