package replication

import "time"

const (
	// A camera is behind once a frame is older than its usual age by behindAge, until one is within half of that.
	behindAge = 200 * time.Millisecond
	// The usual age is the least one, and rises by usualAgeStep with each frame.
	usualAgeStep = 500 * time.Microsecond
)

// observeAge updates Status.IsBehind with the age of a watched live frame at its arrival.
func (r *Replicator) observeAge(s *stream, age time.Duration) {
	if s.usualAge += usualAgeStep; s.usualAge == usualAgeStep || age < s.usualAge {
		s.usualAge = age
	}
	excess := age - s.usualAge
	setStatusField(r, s, &s.IsBehind, excess > behindAge || s.IsBehind && excess > behindAge/2)
}
