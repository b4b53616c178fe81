// Package wait has the two operations by which the loops of a process pause and wake each other.
//
// It imports no other fieldcam package and starts no goroutine. Any package that is not a pure state
// machine may import it, in addition to the imports that its doc comment lists.
package wait

import (
	"context"
	"time"
)

// Sleep returns ctx.Err() once duration has passed or ctx has ended.
func Sleep(ctx context.Context, duration time.Duration) error {
	if duration > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(duration):
		}
	}
	return ctx.Err()
}

// Notify wakes the receiver of channel, which has capacity 1. It never blocks: notifications that
// have not been received count as one.
func Notify(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
