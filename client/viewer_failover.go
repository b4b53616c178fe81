package client

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/fieldcam/internal/api/live/protocol"
	"example.com/fieldcam/internal/wait"
)

const (
	// silenceTimeout is how long a node may send nothing before the viewer looks for another. silenceRoundTrips are
	// added, in which TCP repairs a loss and the loss of its retransmission.
	silenceTimeout    = 7 * protocol.HeartbeatInterval / 2
	silenceRoundTrips = 4
	// attemptDelay is the time after which a connection attempt is joined by one to the next address.
	// It doubles after each pass over the addresses, up to maxAttemptDelay.
	attemptDelay    = 100 * time.Millisecond
	maxAttemptDelay = time.Second
	// minConnectionInterval spaces the connections of a viewer whose nodes close each one at once.
	minConnectionInterval = 100 * time.Millisecond
)

// maintainConnection keeps the viewer connected until ctx ends. A suspect connection stays in use
// until another is open, and its reader has returned before the subscriptions move, so no frame is
// delivered twice.
func (v *Viewer) maintainConnection(ctx context.Context) {
	var current *viewerConnection
	var isSilent bool
	stopStandby := func() {}
	for ctx.Err() == nil {
		next := v.raceConnections(ctx, current, func() bool { return isSilent && current.isResponsive() })
		if next != nil {
			stopStandby()
			v.replaceConnection(current, next)
			current = next
			v.group.Go(func() { next.searchQuorum(ctx) })
			stopStandby = v.startStandby(ctx, next)
		}
		if current != nil {
			isSilent = current.waitForFailure(ctx)
			v.demoteAddress(current.address)
		}
	}
	if stopStandby(); current != nil {
		current.close()
	}
}

func (v *Viewer) replaceConnection(previous, next *viewerConnection) {
	if previous != nil {
		previous.close()
		<-previous.ended
	}
	if v.config.OnConnect != nil {
		v.config.OnConnect(next.address)
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.connection, v.connectErr, v.hasTarget = next, nil, false
	wasStandby := next.primary.Swap(nil) != nil
	if wasStandby {
		next.sendRequest(protocol.Request{Type: protocol.RequestStandby})
	}
	// The order decides which feeds keep the main video on a slow connection.
	for _, id := range slices.Sorted(maps.Keys(v.subscriptions)) {
		v.sendSubscribe(v.subscriptions[id])
	}
	if !wasStandby {
		v.group.Go(next.readRecords)
	}
}

// searchQuorum redirects the connection once its node has no quorum and another node has one.
func (c *viewerConnection) searchQuorum(ctx context.Context) {
	for v := c.viewer; ; {
		select {
		case <-c.ended:
			return
		case <-c.lacksQuorum:
		}
		if address := v.client.findNodeWithQuorum(ctx, v.getAddresses()); address != "" && address != c.address {
			v.mutex.Lock()
			v.setTarget(address)
			v.mutex.Unlock()
			wait.Notify(c.redirected)
		}
	}
}

// waitForFailure waits until the connection ends, is redirected or is silent, and reports the last.
func (c *viewerConnection) waitForFailure(ctx context.Context) (isSilent bool) {
	timer := time.NewTimer(minConnectionInterval)
	defer timer.Stop()
	var ended, redirected <-chan struct{}
	for {
		select {
		case <-timer.C:
			remaining := c.getSilenceTimeout() - c.getSilence()
			if remaining <= 0 {
				return true
			}
			ended, redirected = c.ended, c.redirected
			timer.Reset(remaining)
			continue
		case <-ended:
		case <-redirected:
		case <-ctx.Done():
		}
		return false
	}
}

func (c *viewerConnection) getSilenceTimeout() time.Duration {
	return silenceTimeout + silenceRoundTrips*time.Duration(c.roundTrip.Load())
}

func (c *viewerConnection) isResponsive() bool {
	select {
	case <-c.ended:
		return false
	default:
		return c.getSilence() < c.getSilenceTimeout()
	}
}

// raceConnections starts staggered attempts, on the standby connection and then on the addresses in turn, and returns
// the first that succeeds. It returns nil when ctx ends or hasRecovered reports that none is needed any more.
func (v *Viewer) raceConnections(ctx context.Context, current *viewerConnection, hasRecovered func() bool) *viewerConnection {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	v.mutex.Lock()
	addresses, standby := v.addresses, v.standby.Load()
	if v.hasTarget {
		standby = nil
	}
	v.mutex.Unlock()
	results := make(chan *viewerConnection)
	attemptCount, delay := 0, attemptDelay
	timer := time.NewTimer(delay)
	defer timer.Stop()
	if standby != nil {
		v.group.Go(func() { standby.confirmStandby(ctx, current, results) })
	}
	// Timers of zero duration would abort the race detector under synctest: https://go.dev/issue/78156.
	for isAttemptDue := standby == nil; !hasRecovered(); {
		if isAttemptDue {
			index := attemptCount % len(addresses)
			v.group.Go(func() { v.attemptConnection(ctx, addresses[index], results) })
			if index == 0 && attemptCount > 0 {
				delay = min(2*delay, maxAttemptDelay)
			}
			attemptCount, isAttemptDue = attemptCount+1, false
			timer.Reset(delay)
		}
		select {
		case <-timer.C:
			isAttemptDue = true
		case connection := <-results:
			if connection != nil && connection == standby {
				if !hasRecovered() && v.standby.CompareAndSwap(standby, nil) {
					return standby
				}
				connection = nil
			}
			switch {
			case connection != nil && hasRecovered():
				connection.close()
			case connection != nil:
				return connection
			case attemptCount < len(addresses):
				isAttemptDue = true
			}
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

// attemptConnection sends a new connection, or nil after a failure, to results.
func (v *Viewer) attemptConnection(ctx context.Context, address string, results chan<- *viewerConnection) {
	connection, err := v.dialNode(ctx, address)
	if err != nil && ctx.Err() == nil {
		v.setConnectError(err)
	}
	select {
	case results <- connection:
	case <-ctx.Done():
		if connection != nil {
			connection.close()
		}
	}
}

func (v *Viewer) setConnectError(err error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.connectErr = err
}

func (v *Viewer) getAddresses() []string {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.addresses
}

// setTarget makes address, if it is valid, the first to be tried. It requires the mutex.
func (v *Viewer) setTarget(address string) {
	if baseURL, err := parseBaseURL(address); err == nil {
		v.addresses, v.hasTarget = slices.Concat([]string{baseURL}, v.listOtherAddresses(baseURL)), true
	}
}

// demoteAddress makes address the last to be tried.
func (v *Viewer) demoteAddress(address string) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.addresses = slices.Concat(v.listOtherAddresses(address), []string{address})
}

// listOtherAddresses requires the mutex.
func (v *Viewer) listOtherAddresses(address string) []string {
	return slices.DeleteFunc(slices.Clone(v.addresses), func(other string) bool { return other == address })
}

// learnAddresses sets the addresses to the client's and the valid ones of announced, in random order,
// so that a failed node's viewers spread over the others. It requires the mutex.
func (v *Viewer) learnAddresses(announced []string) {
	addresses := slices.Clone(v.client.addresses())
	for _, address := range announced {
		if baseURL, err := parseBaseURL(address); err == nil && !slices.Contains(addresses, baseURL) {
			addresses = append(addresses, baseURL)
		}
	}
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	v.addresses = addresses
}
