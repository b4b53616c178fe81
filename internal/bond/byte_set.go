package bond

import "example.com/fieldcam/internal/media"

// byteRange is the half-open range [start, end) of offsets in an encoded frame.
type byteRange struct{ start, end int32 }

func (r byteRange) size() int { return int(r.end - r.start) }

func (r byteRange) toSequenceRange() media.SequenceRange {
	return media.SequenceRange{Start: media.Sequence(r.start), End: media.Sequence(r.end)}
}

// byteSet is a set of offsets in an encoded frame, on the range arithmetic of media.SequenceSet.
type byteSet struct{ ranges media.SequenceSet }

func (s *byteSet) add(r byteRange) {
	if last := len(s.ranges) - 1; last >= 0 && s.ranges[last].End == media.Sequence(r.start) {
		s.ranges[last].End = media.Sequence(r.end)
		return
	}
	s.ranges.Add(r.toSequenceRange())
}

func (s *byteSet) remove(r byteRange) {
	if !s.isEmpty() {
		s.ranges.Remove(r.toSequenceRange())
	}
}

func (s *byteSet) isEmpty() bool { return len(s.ranges) == 0 }

func (s *byteSet) size() int { return int(s.ranges.Count()) }

func (s *byteSet) contains(r byteRange) bool {
	for _, member := range s.ranges {
		if member.End >= media.Sequence(r.end) {
			return member.Start <= media.Sequence(r.start)
		}
	}
	return false
}

// firstOffset returns the lowest offset of a set that is not empty.
func (s *byteSet) firstOffset() int { return int(s.ranges[0].Start) }

// takeFirst removes and returns up to sizeLimit consecutive offsets from firstOffset on.
func (s *byteSet) takeFirst(sizeLimit int) byteRange {
	first := &s.ranges[0]
	taken := byteRange{int32(first.Start), min(int32(first.End), int32(first.Start)+int32(sizeLimit))}
	if first.Start = media.Sequence(taken.end); first.Start == first.End {
		s.ranges = append(s.ranges[:0], s.ranges[1:]...)
	}
	return taken
}
