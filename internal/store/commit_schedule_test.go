package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/media"
)

func TestCommitsConvergeOnMultiplesOfTheInterval(t *testing.T) {
	for nowMs, expectedNextMs := range map[time.Duration]time.Duration{1000: 1500, 1003: 1500, 1400: 1500, 1498: 2000} {
		delay := computeCommitDelay(media.Timestamp(0).Add(nowMs*time.Millisecond), 500*time.Millisecond)
		assert.Equal(t, (expectedNextMs-nowMs)*time.Millisecond, delay, "commit at %d ms", nowMs)
	}
}
