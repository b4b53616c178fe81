package media

import (
	"fmt"
	"math"
	"time"
)

// Instant is a reading of one process's monotonic clock, in nanoseconds. Instants of different
// processes are comparable only through a measured offset. Instants before the process started are
// valid.
type Instant int64

// Never is later than every instant. It is the deadline of a state machine with no timer.
const Never Instant = math.MaxInt64

// UnknownAge is the age given to a frame whose capture time cannot be mapped to this clock. It marks the frame as degraded.
const UnknownAge = time.Minute

var processStart = time.Now()

// Now reads the monotonic clock. State machines take the time as a parameter instead.
func Now() Instant { return Instant(time.Since(processStart)) }

// Add returns i+duration.
func (i Instant) Add(duration time.Duration) Instant { return i + Instant(duration) }

// Sub returns i-earlier.
func (i Instant) Sub(earlier Instant) time.Duration { return time.Duration(i - earlier) }

// Timestamp is a UTC time in microseconds since the Unix epoch. Its text form is RFC 3339.
type Timestamp int64

// NewTimestamp converts t.
func NewTimestamp(t time.Time) Timestamp { return Timestamp(t.UnixMicro()) }

// Time converts t to a time.Time in UTC.
func (t Timestamp) Time() time.Time { return time.UnixMicro(int64(t)).UTC() }

// Add returns t+duration.
func (t Timestamp) Add(duration time.Duration) Timestamp {
	return t + Timestamp(duration.Microseconds())
}

// Sub returns t-earlier, limited to the 292 years that a time.Duration holds.
func (t Timestamp) Sub(earlier Timestamp) time.Duration {
	magnitude := time.Duration(min(uint64(max(t, earlier)-min(t, earlier)), uint64(math.MaxInt64/time.Microsecond))) * time.Microsecond
	if t < earlier {
		return -magnitude
	}
	return magnitude
}

// HasTextForm reports whether t is in the years 0 to 9999, to which RFC 3339 is limited.
func (t Timestamp) HasTextForm() bool {
	const startOfYear0, startOfYear10000 = -62_167_219_200e6, 253_402_300_800e6
	return startOfYear0 <= t && t < startOfYear10000
}

func (t Timestamp) String() string { return t.Time().Format(time.RFC3339Nano) }

// MarshalText implements encoding.TextMarshaler.
func (t Timestamp) MarshalText() ([]byte, error) { return t.Time().MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Timestamp) UnmarshalText(text []byte) error {
	var parsed time.Time
	if err := parsed.UnmarshalText(text); err != nil {
		return err
	}
	if !NewTimestamp(parsed).HasTextForm() {
		return fmt.Errorf("time %q is outside the years 0 to 9999 in UTC", text)
	}
	*t = NewTimestamp(parsed)
	return nil
}

// TimeRange is the half-open range [Start, End).
type TimeRange struct {
	Start Timestamp `json:"start" cbor:"1,keyasint"`
	End   Timestamp `json:"end" cbor:"2,keyasint"`
}

// Contains reports whether t is in r.
func (r TimeRange) Contains(t Timestamp) bool { return r.Start <= t && t < r.End }

// Overlaps reports whether r and other share a time.
func (r TimeRange) Overlaps(other TimeRange) bool { return r.Start < other.End && other.Start < r.End }
