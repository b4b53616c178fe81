package codec

import "example.com/fieldcam/internal/media"

// ByteRange is the half-open range [start, end) of offsets in an encoded frame.
type ByteRange struct{ Start, End int32 }

// Size returns the number of offsets in r.
func (r ByteRange) Size() int { return int(r.End - r.Start) }

func (r ByteRange) toSequenceRange() media.SequenceRange {
	return media.SequenceRange{Start: media.Sequence(r.Start), End: media.Sequence(r.End)}
}

// ByteSet is a set of offsets in an encoded frame, on the range arithmetic of media.SequenceSet.
type ByteSet struct{ Ranges media.SequenceSet }

// Add inserts the offsets of r.
func (s *ByteSet) Add(r ByteRange) { s.Ranges.Add(r.toSequenceRange()) }

// Remove deletes the offsets of r.
func (s *ByteSet) Remove(r ByteRange) {
	if !s.IsEmpty() {
		s.Ranges.Remove(r.toSequenceRange())
	}
}

// IsEmpty reports whether s has no offset.
func (s *ByteSet) IsEmpty() bool { return len(s.Ranges) == 0 }

// Size returns the number of offsets in s.
func (s *ByteSet) Size() int { return int(s.Ranges.Count()) }

// Contains reports whether s has every offset of r.
func (s *ByteSet) Contains(r ByteRange) bool {
	for _, member := range s.Ranges {
		if member.End >= media.Sequence(r.End) {
			return member.Start <= media.Sequence(r.Start)
		}
	}
	return false
}

// FirstOffset returns the lowest offset of a set that is not empty.
func (s *ByteSet) FirstOffset() int { return int(s.Ranges[0].Start) }

// TakeFirst removes and returns up to sizeLimit consecutive offsets from FirstOffset on.
func (s *ByteSet) TakeFirst(sizeLimit int) ByteRange {
	first := &s.Ranges[0]
	taken := ByteRange{int32(first.Start), min(int32(first.End), int32(first.Start)+int32(sizeLimit))}
	if first.Start = media.Sequence(taken.End); first.Start == first.End {
		s.Ranges = append(s.Ranges[:0], s.Ranges[1:]...)
	}
	return taken
}
