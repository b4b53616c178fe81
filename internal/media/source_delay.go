package media

import (
	"errors"
	"time"
)

const (
	// SourceDelayForm describes the valid texts of a SourceDelay.
	SourceDelayForm = "a duration from 0s to 2.5s, such as 300ms"

	defaultSourceDelay = 300 * time.Millisecond
	maxSourceDelay     = 2500 * time.Millisecond
	sourceDelayUnit    = 10 * time.Millisecond
)

// SourceDelay is a camera's allowance for the time from the capture of a frame to its arrival at the agent. The agent
// dates each source's frames by their arrival, so each track's capture times are late by an unknown part of it.
//
// The zero value is the default of 300 ms, which thus applies to a peer that states none. Any other value is one more
// than the allowance in units of 10 ms.
type SourceDelay uint8

// NewSourceDelay rounds allowance up to 10 ms, within 0 to 2.5 s.
func NewSourceDelay(allowance time.Duration) SourceDelay {
	return SourceDelay(1 + (min(max(allowance, 0), maxSourceDelay)+sourceDelayUnit-1)/sourceDelayUnit)
}

// Duration returns the allowance.
func (d SourceDelay) Duration() time.Duration {
	if d == 0 {
		return defaultSourceDelay
	}
	return time.Duration(d-1) * sourceDelayUnit
}

// MarshalText implements encoding.TextMarshaler.
func (d SourceDelay) MarshalText() ([]byte, error) { return []byte(d.Duration().String()), nil }

// UnmarshalText reads a duration such as "300ms".
func (d *SourceDelay) UnmarshalText(text []byte) error {
	allowance, err := time.ParseDuration(string(text))
	if err != nil || allowance < 0 || allowance > maxSourceDelay {
		return errors.New("expected " + SourceDelayForm)
	}
	*d = NewSourceDelay(allowance)
	return nil
}
