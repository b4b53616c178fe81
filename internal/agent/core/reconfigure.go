package core

import (
	"errors"
	"fmt"
	"slices"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// ParseKey parses a stream key with which a Core can run.
func ParseKey(text string) (wire.StreamKey, error) {
	key, err := wire.ParseStreamKey(text)
	if err == nil && len(key.Addresses) == 0 {
		err = errors.New("the stream key has no ingest address")
	}
	return key, err
}

func parseConfig(config Config) (wire.StreamKey, error) {
	key, err := ParseKey(config.Key)
	if err == nil && (config.PathCount < 1 || config.PathCount > wire.MaxPaths) {
		err = fmt.Errorf("path count %d is outside the range of 1 to %d", config.PathCount, wire.MaxPaths)
	}
	return key, err
}

// Reconfigure applies the key, budget, paths, bitrates and source delay of config, whose other fields must be unchanged.
// The run goes on, with every frame that it holds. The key must be for the same camera. It does no I/O.
func (c *Core) Reconfigure(now media.Instant, config Config) error {
	key, err := parseConfig(config)
	if err != nil {
		return err
	}
	if key.DescribeCamera() != c.key.DescribeCamera() {
		return fmt.Errorf("the stream key is for %s; expected one for %s", key.DescribeCamera(), c.key.DescribeCamera())
	}
	hasNewModems := config.PathCount != len(c.paths) || !slices.Equal(config.Modems, c.config.Modems)
	needsSession := hasNewModems || config.Key != c.config.Key || config.SourceDelay != c.config.SourceDelay
	if key.Private != c.key.Private {
		var change media.Frame
		c.clock.stampFrame(now, &change)
		c.spool.ChangeStreamKey(computeKeyID(key), &change)
		c.clock.isContactSaved, c.keys = false, keyChoice{selected: key.Private}
		// The former key may be revoked, and only backfill leaves out withheld frames.
		c.sender.DiscardLiveFrames()
	}
	c.flushModemUsage()
	if c.config.PathNames != nil && !slices.Equal(config.PathNames, c.config.PathNames) { // The cluster pairs the counters with the names by index.
		c.report.usage, c.report.usageResetCount = [wire.MaxPaths]wire.ModemUsage{}, c.report.usageResetCount+1
		c.budget = budgetState{}
	}
	config.Random = c.config.Random
	c.now, c.key, c.config = now, key, config
	c.spool.SetSourceDelay(config.SourceDelay.Duration())
	if config.Budget != nil {
		c.spool.JoinBudget(config.Budget)
	}
	if needsSession {
		c.endSession()
		c.handshake = handshake{sessionID: c.handshake.sessionID, token: c.handshake.token, startAt: now}
	}
	if hasNewModems {
		c.removePaths()
		c.addPaths(now, c.paths[0].firstAddressIndex)
	}
	c.restoreModemUsage()
	c.reviewUploads(now)
	return nil
}

// Detach releases the budget and the modems that c shares with other Cores. After it only CompleteDiskJob and
// Close may be called, and need not be on the goroutine of those Cores.
func (c *Core) Detach() {
	c.flushModemUsage()
	c.removePaths()
	c.budget.isDetached = true
	c.spool.LeaveBudget()
}

func (c *Core) removePaths() {
	for path := range c.paths {
		c.SetPathUp(c.now, path, false)
	}
}
