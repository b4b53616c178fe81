package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// AlertHeartbeatInterval is the longest time between two updates of an alert stream.
	AlertHeartbeatInterval = 500 * time.Millisecond
	// lateAlertTimeout is the silence after which a stream is left if another node answers. A stall of the client's own
	// link delays that answer too, so the stream then lasts until alertSilenceTimeout.
	lateAlertTimeout    = AlertHeartbeatInterval + 200*time.Millisecond
	alertSilenceTimeout = 3 * AlertHeartbeatInterval
	// maxAlertSearchInterval bounds the growing pause between two searches for an unmarked node, each of which asks all nodes.
	maxAlertSearchInterval = 4 * time.Second
)

// ErrStreamMoved ends an alert stream when a better node has answered. The caller should follow the alerts again at once.
var ErrStreamMoved = errors.New("another node is ready")

// FollowAlerts yields the updates of one stream. Its last value is an error, also if the node falls silent, or
// has no quorum while another has one. The caller then calls it again, and replaces its alerts by those of the first update.
func (c *Client) FollowAlerts(ctx context.Context) iter.Seq2[AlertUpdate, error] {
	return func(yield func(AlertUpdate, error) bool) {
		var searches sync.WaitGroup
		defer searches.Wait()
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		response, err := c.sendRequest(ctx, newAlertRequest())
		if err != nil {
			yield(AlertUpdate{}, err)
			return
		}
		defer response.Body.Close()
		baseURL, _, _ := strings.Cut(response.Request.URL.String(), apiPrefix)
		var isSearching, isMarked atomic.Bool
		for decoder := json.NewDecoder(response.Body); ; {
			var update AlertUpdate
			waiting, stopWaiting := context.WithCancel(ctx)
			late := time.AfterFunc(lateAlertTimeout, func() {
				if err := c.waitForSilentNode(waiting, baseURL); err != nil {
					cancel(err)
				}
			})
			err := decoder.Decode(&update)
			late.Stop()
			stopWaiting()
			if err != nil && ctx.Err() != nil {
				err = context.Cause(ctx)
			}
			if isMarked.Store(update.NoQuorum); update.NoQuorum && !isSearching.Swap(true) {
				searches.Go(func() {
					defer isSearching.Store(false)
					if c.findUnmarkedAlertNode(ctx, isMarked.Load) {
						cancel(fmt.Errorf("the node of the alert stream has no quorum: %w", ErrStreamMoved))
					}
				})
			}
			if !yield(update, err) || err != nil {
				return
			}
		}
	}
}

func newAlertRequest() request {
	r := newQuery("/alerts", nil)
	r.accept = "application/x-ndjson; quorum=optional"
	return r
}

// findUnmarkedAlertNode makes a node with an unmarked stream the first address. It searches while isMarked, and reports whether it found one.
func (c *Client) findUnmarkedAlertNode(ctx context.Context, isMarked func() bool) bool {
	r := newAlertRequest()
	for interval := AlertHeartbeatInterval; isMarked() && ctx.Err() == nil; interval = min(2*interval, maxAlertSearchInterval) {
		// A node with a quorum marks its stream too while it reaches no index node, so a health check would not tell.
		if baseURL := c.findUnmarkedNode(ctx, c.addresses(), r); baseURL != "" {
			c.preferAddress(baseURL)
			return true
		}
		select {
		case <-time.After(interval):
		case <-ctx.Done():
		}
	}
	return false
}

// waitForSilentNode returns the reason to end the late stream of baseURL, or nil once ctx ends with its next update.
func (c *Client) waitForSilentNode(ctx context.Context, baseURL string) error {
	silent, cancel := context.WithTimeout(ctx, alertSilenceTimeout-lateAlertTimeout)
	defer cancel()
	others := slices.DeleteFunc(slices.Clone(c.addresses()), func(address string) bool { return address == baseURL })
	if found := c.findNodeWithQuorum(silent, selectProbedNodes(others)); found != "" && ctx.Err() == nil {
		c.preferAddress(found)
		return fmt.Errorf("the alert stream has no heartbeat: %w", ErrStreamMoved)
	}
	if <-silent.Done(); ctx.Err() != nil {
		return nil
	}
	c.avoidAddress(baseURL)
	return errors.New("the alert stream has no heartbeat")
}
