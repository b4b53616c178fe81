package footage

import (
	"errors"
	"fmt"

	"example.com/fieldcam/internal/media"
)

// ValidateTimes returns ErrInvalidArgument for an empty range.
func ValidateTimes(times media.TimeRange) error {
	if times.Start >= times.End {
		return fmt.Errorf("%w: start %v is not before end %v", ErrInvalidArgument, times.Start, times.End)
	}
	return nil
}

var (
	// ErrInvalidArgument is wrapped by every error that the caller's input causes.
	ErrInvalidArgument = errors.New("invalid argument")
	// ErrNotFound is wrapped when the named legal hold does not exist.
	ErrNotFound = errors.New("not found")
	// ErrUnavailable is wrapped when the nodes that a complete answer needs do not respond.
	ErrUnavailable = errors.New("recordings are unavailable")
)
