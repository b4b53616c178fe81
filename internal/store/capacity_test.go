package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestCapacityFollowsTheSizeAndDurationOfCommits(t *testing.T) {
	const megabyte, bufferBytes = 1e6, 300e6
	type commit struct {
		bytes    int64
		duration time.Duration
	}
	for name, test := range map[string]struct {
		finished, running commit
		idleDuration      time.Duration
		bufferedBytes     int64
		expected          Capacity
	}{
		"no commit":       {},
		"fast disk":       {finished: commit{50e6, time.Second / 10}, expected: Capacity{500 * megabyte, 625 * megabyte, false}},
		"at its target":   {finished: commit{100e6, time.Second}, bufferedBytes: 200e6, expected: Capacity{100 * megabyte, 100 * megabyte, false}},
		"full buffer":     {finished: commit{200e6, time.Second}, bufferedBytes: 280e6, expected: Capacity{200 * megabyte, 100 * megabyte, true}},
		"long commit":     {finished: commit{40e6, 4 * time.Second}, expected: Capacity{10 * megabyte, 5 * megabyte, true}},
		"idle since then": {finished: commit{40e6, 4 * time.Second}, idleDuration: time.Second, expected: Capacity{10 * megabyte, 5 * megabyte, false}},
		"commit has just begun": {
			finished: commit{100e6, time.Second}, running: commit{10e6, time.Second / 2}, expected: Capacity{100 * megabyte, 100 * megabyte, false},
		},
		"commit is about to stall": {
			finished: commit{100e6, time.Second}, running: commit{40e6, 4 * time.Second}, expected: Capacity{10 * megabyte, 5 * megabyte, true},
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			d := &disk{}
			s := &Store{disks: []*disk{d}, bufferedBytes: test.bufferedBytes}
			s.config = Config{BufferBytes: bufferBytes, StallTimeout: DefaultStallTimeout, CommitInterval: DefaultCommitInterval}
			for index, c := range []commit{test.finished, test.running} {
				if c.bytes > 0 {
					endCommit := d.commits.startCommit(c.bytes)
					if time.Sleep(c.duration); index == 0 {
						endCommit()
					}
				}
			}
			time.Sleep(test.idleDuration)
			assert.Equal(t, test.expected, s.EstimateCapacity(), name)

			// A second disk of the same size takes half of the cameras.
			s.disks, s.config.BufferBytes = append(s.disks, &disk{}), 2*bufferBytes
			assert.InDelta(t, 2*test.expected.AdmittedBytesPerSecond, s.EstimateCapacity().AdmittedBytesPerSecond, 1, name)
			d.isStalled.Store(true)
			assert.Zero(t, s.EstimateCapacity(), name)
		})
	}
}
