package retention

import (
	"context"
	"errors"
	"sync"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
)

const (
	// MaxClockStep is the difference between cluster time and elapsed monotonic time that pauses deletion.
	MaxClockStep = time.Minute
	// The deletion clock follows a smaller step forward at 1/catchUpDivisor of the elapsed time.
	catchUpDivisor = 100
	// CheckpointInterval is the time between two writes of the checkpoint.
	CheckpointInterval = time.Minute
	// maxCheckpointAge replaces MaxClockStep on a host that has rebooted. It cannot tell a step
	// from a period in which no node ran.
	maxCheckpointAge = 10 * time.Minute
	// bootAnchorPrecision is the least change of bootAnchor.BootedAt that is written.
	bootAnchorPrecision = time.Second
)

// ClockReading is one simultaneous reading of a node's clocks.
type ClockReading struct {
	Instant     media.Instant
	ClusterTime media.Timestamp
	// Uncertainty bounds the error of ClusterTime.
	Uncertainty time.Duration
}

// clockCheckpoint carries the trust in cluster time across restarts.
type clockCheckpoint struct {
	// Time is the last cluster time that was trusted.
	Time media.Timestamp `json:"time"`
	// SteppedTo is not zero while a step from Time awaits confirmation.
	SteppedTo media.Timestamp `json:"stepped_to,omitzero"`
	// ConfirmedAt is the cluster time of the last confirmation.
	ConfirmedAt media.Timestamp `json:"confirmed_at,omitzero"`
}

var checkpointSchema = control.Schema[clockCheckpoint]{Prefix: "recording/clock", Version: 1}

// bootAnchor carries one node's anchor across restarts of its process, until its host reboots.
type bootAnchor struct {
	BootID string `json:"boot_id"`
	// BootedAt is the trusted cluster time minus the host's uptime.
	BootedAt    media.Timestamp `json:"booted_at"`
	ConfirmedAt media.Timestamp `json:"confirmed_at,omitzero"`
}

var bootAnchorSchema = control.Schema[bootAnchor]{Prefix: "recording/anchors/", Version: 1}

// deletionClock is the time by which footage expires. It is cluster time as far as the monotonic clock
// confirms it.
type deletionClock struct {
	store       control.Store
	readClocks  func() ClockReading
	checkpoints *control.Table[clockCheckpoint]
	// While rules is empty, only a step is written, so the age of the checkpoint proves nothing.
	rules *control.Table[Rule]
	// nodeKey is this node's key in bootAnchors.
	nodeKey     string
	bootAnchors *control.Table[bootAnchor]
	readUptime  func() (bootID string, uptime time.Duration)

	mutex sync.Mutex
	// anchor is the last trusted reading. It is zero at first, and valid until the next confirmation.
	anchor      ClockReading
	confirmedAt media.Timestamp
}

// readTrustedTime returns a reading whose ClusterTime is not ahead of the elapsed time, and the
// checkpoint that describes it. The reading is valid only if the checkpoint's SteppedTo is zero.
func (c *deletionClock) readTrustedTime() (ClockReading, clockCheckpoint) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	row, _ := c.checkpoints.Get("")
	reading, checkpoint := c.readClocks(), row.Value
	now := reading.ClusterTime
	anchor, confirmedAt := c.getAnchor(reading.Instant)
	expected, tolerance := now, maxCheckpointAge
	switch {
	case checkpoint.SteppedTo != 0:
		return reading, checkpoint
	case checkpoint.Time != 0 && c.rules.Len() > 0 && now.Sub(checkpoint.Time) > maxCheckpointAge:
		expected = checkpoint.Time // Even if the time is right, no hold could be placed on what has expired since.
	case anchor != ClockReading{} && confirmedAt == checkpoint.ConfirmedAt:
		elapsed := reading.Instant.Sub(anchor.Instant)
		expected, tolerance = anchor.ClusterTime.Add(elapsed), MaxClockStep
		reading.ClusterTime = min(now, expected.Add(elapsed/catchUpDivisor))
	case checkpoint.Time != 0 && c.rules.Len() > 0:
		expected = checkpoint.Time
	}
	if checkpoint.Time = reading.ClusterTime; now.Sub(expected).Abs() > tolerance {
		checkpoint.Time, checkpoint.SteppedTo = expected, now
	}
	return reading, checkpoint
}

// getAnchor returns the anchor of this process, or else that of an earlier one of the same boot. It requires mutex.
func (c *deletionClock) getAnchor(now media.Instant) (anchor ClockReading, confirmedAt media.Timestamp) {
	if saved, isSaved := c.bootAnchors.Get(c.nodeKey); isSaved && c.anchor == (ClockReading{}) {
		if bootID, uptime := c.readUptime(); bootID == saved.Value.BootID {
			return ClockReading{Instant: now, ClusterTime: saved.Value.BootedAt.Add(uptime)}, saved.Value.ConfirmedAt
		}
	}
	return c.anchor, c.confirmedAt
}

func (c *deletionClock) saveBootAnchor(ctx context.Context, trusted clockCheckpoint) error {
	bootID, uptime := c.readUptime()
	next := bootAnchor{bootID, trusted.Time.Add(-uptime), trusted.ConfirmedAt}
	row, _ := c.bootAnchors.Get(c.nodeKey)
	saved := row.Value
	if bootID == "" || c.rules.Len() == 0 ||
		saved.BootID == bootID && saved.ConfirmedAt == next.ConfirmedAt && next.BootedAt.Sub(saved.BootedAt).Abs() < bootAnchorPrecision {
		return nil
	}
	_, err := c.store.Commit(ctx, bootAnchorSchema.PutOp(c.nodeKey, next))
	return err
}

// saveCheckpoint makes a step durable, or else moves the anchor and the checkpoint to the present. It
// needs a quorum, without which cluster time may be this node's own clock.
func (c *deletionClock) saveCheckpoint(ctx context.Context) error {
	if err := c.store.Sync(ctx); err != nil {
		return err
	}
	stored, _ := c.checkpoints.Get("")
	reading, checkpoint := c.readTrustedTime()
	if checkpoint.SteppedTo == 0 {
		c.mutex.Lock()
		c.anchor, c.confirmedAt = reading, checkpoint.ConfirmedAt
		c.mutex.Unlock()
		if err := c.saveBootAnchor(ctx, checkpoint); err != nil {
			return err
		}
	}
	isDue := c.rules.Len() > 0 && checkpoint.Time.Sub(stored.Value.Time) >= CheckpointInterval
	if checkpoint.SteppedTo == stored.Value.SteppedTo && !isDue {
		return nil
	}
	_, err := c.store.Commit(ctx, checkpointSchema.PutOp("", checkpoint).IfRevision(stored.Revision))
	if errors.Is(err, control.ErrConflict) {
		return nil // Another node has written it.
	}
	return err
}
