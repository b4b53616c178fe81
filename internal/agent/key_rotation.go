package agent

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/fieldcam/internal/agent/keyring"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// restoreKeyring only logs a failure, since the camera must record all the same, and its configured key may be the current one.
func (c *camera) restoreKeyring() {
	ring, err := keyring.Load(vfs.Default, c.spoolDirectory, c.key.Private)
	if c.core.SetKeyring(ring); errors.Is(err, keyring.ErrOtherKey) {
		c.logger.Info("keys from earlier rotations are not used", "reason", err)
	} else if err != nil {
		c.logger.Error("the rotated keys cannot be read", "error", err)
	}
}

// startKeyringTask runs task beside the event loop, unless that has ended.
func (c *camera) startKeyringTask(task func(context.Context)) {
	if ctx := c.loop.management.ctx; ctx.Err() == nil {
		c.loop.goroutines.Go(func() { task(ctx) })
	}
}

// reloadKeyring follows a refusal. The Core lacks the stored keys if the disk failed at the start, or if a reload has restored an earlier
// configured key.
func (c *camera) reloadKeyring(ctx context.Context) {
	if !c.keyringMutex.TryLock() {
		return
	}
	defer c.keyringMutex.Unlock()
	_, configured, err := c.copyKeyring(ctx, func(media.Instant) {})
	if err != nil {
		return
	}
	if stored, _ := keyring.Load(vfs.Default, c.spoolDirectory, configured); !stored.IsEmpty() {
		_ = c.callWithCore(ctx, func(now media.Instant) error { // The next refusal tries again.
			if ring, key := c.core.GetKeyring(); ring.IsEmpty() && key == configured {
				c.core.SetKeyring(stored)
				c.core.RetryHandshake(now)
			}
			return nil
		})
	}
}

// copyKeyring returns the results of core.Core.GetKeyring after change, which runs on the event loop.
func (c *camera) copyKeyring(ctx context.Context, change func(media.Instant)) (keyring.Ring, wire.PrivateKey, error) {
	var ring keyring.Ring
	var configured wire.PrivateKey
	if err := c.callWithCore(ctx, func(now media.Instant) error {
		change(now)
		ring, configured = c.core.GetKeyring()
		return nil
	}); err != nil {
		return keyring.Ring{}, wire.PrivateKey{}, err
	}
	return ring, configured, nil
}

// saveKeyring stores the Core's ring after change.
func (c *camera) saveKeyring(ctx context.Context, change func(media.Instant)) error {
	c.keyringMutex.Lock()
	defer c.keyringMutex.Unlock()
	ring, configured, err := c.copyKeyring(ctx, change)
	if err != nil || ring.IsEmpty() {
		return err
	}
	return keyring.Save(vfs.Default, c.spoolDirectory, configured, ring)
}

func prepareKey(ctx context.Context, c *camera, _ []byte) ([]byte, error) {
	var prepared wire.PreparedKey
	if err := c.saveKeyring(ctx, func(now media.Instant) { prepared = c.core.PrepareKey(now) }); err != nil {
		return nil, err
	}
	return prepared.Encode(), nil
}

func confirmKey(ctx context.Context, c *camera, _ []byte) ([]byte, error) {
	return nil, c.saveKeyring(ctx, func(media.Instant) {})
}

// noteKeyringChange stores the order of the keys. The disk has each of them already, so a failure costs the next run only a round trip.
func (c *camera) noteKeyringChange() {
	logger := c.logger
	logger.Info("the cluster has accepted another of this camera's keys")
	c.startKeyringTask(func(ctx context.Context) {
		if _, err := confirmKey(ctx, c, nil); err != nil && ctx.Err() == nil {
			logger.Warn("the order of the rotated keys is not saved", "error", err)
		}
	})
}
