package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/ownership/record"
)

func TestCameraIsBehindOnlyRelativeToItsUsualAge(t *testing.T) {
	for _, usualMs := range []int{80, 700} {
		r, s := &Replicator{effects: &Effects{}}, &stream{record: &record.Record{}}
		for _, step := range []struct {
			excessMs int
			expected bool
		}{{0, false}, {150, false}, {250, true}, {150, true}, {50, false}} {
			r.observeAge(s, time.Duration(usualMs+step.excessMs)*time.Millisecond)
			assert.Equal(t, step.expected, s.IsBehind, "usualMs=%d excessMs=%d", usualMs, step.excessMs)
		}
	}
}
