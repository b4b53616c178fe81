package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"example.com/fieldcam/internal/api/live/protocol"
	"example.com/fieldcam/internal/wait"
)

const (
	// A standby connection is opened after half to one and a half times a delay, which doubles between these limits while nodes refuse.
	// That also keeps its TLS handshake out of a join and of a failover.
	minStandbyDelay = time.Second
	maxStandbyDelay = 16 * time.Second
	// standbySilenceTimeout is how long a standby node may send nothing before it is replaced.
	standbySilenceTimeout = 7 * protocol.StandbyInterval / 2
	// recentDuration is the age up to which a frame shows that the primary node works, and any record that the standby does.
	recentDuration = protocol.HeartbeatInterval
)

// startStandby runs maintainStandby until stop, which waits for it.
func (v *Viewer) startStandby(ctx context.Context, primary *viewerConnection) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() { v.maintainStandby(ctx, primary) })
	return func() {
		cancel()
		group.Wait()
	}
}

// maintainStandby keeps an idle connection to one of the nodes that primary's node names, until ctx ends or the viewer takes it.
func (v *Viewer) maintainStandby(ctx context.Context, primary *viewerConnection) {
	for delay := minStandbyDelay; wait.Sleep(ctx, delay/2+rand.N(delay)) == nil; delay = min(2*delay, maxStandbyDelay) {
		node := primary.node.Load()
		if node == nil || len(node.Addresses) == 0 {
			delay = minStandbyDelay / 2
			continue
		}
		address, err := parseBaseURL(node.Addresses[rand.IntN(len(node.Addresses))])
		if err != nil {
			continue
		}
		standby, err := v.dialNode(ctx, address)
		if err != nil {
			continue
		}
		openedAt := time.Now()
		standby.primary.Store(primary)
		v.group.Go(standby.readRecords)
		standby.sendRequest(protocol.Request{Type: protocol.RequestStandby, Node: node.Node})
		v.standby.Store(standby)
		standby.waitForStandbyFailure(ctx)
		if !v.standby.CompareAndSwap(standby, nil) {
			return
		}
		if standby.close(); time.Since(openedAt) > maxStandbyDelay {
			delay = minStandbyDelay / 2
		}
	}
}

func (c *viewerConnection) waitForStandbyFailure(ctx context.Context) {
	for silence := time.Duration(0); silence < standbySilenceTimeout; silence = c.getSilence() {
		select {
		case <-time.After(standbySilenceTimeout - silence):
		case <-c.ended:
			return
		case <-ctx.Done():
			return
		}
	}
}

// handleStandbyNotice takes a notice that arrives while c stands by for primary.
func (c *viewerConnection) handleStandbyNotice(primary *viewerConnection, notice *protocol.Notice) {
	switch notice.Type {
	case protocol.NoticeRedirect:
		c.close()
	case protocol.NoticeStandby, protocol.NoticePrimaryLate:
		now := time.Since(clockOrigin)
		c.confirmedAt.Store(int64(now))
		wait.Notify(c.confirmed)
		if notice.Type == protocol.NoticePrimaryLate && now-time.Duration(primary.lastFrameAt.Load()) > recentDuration {
			wait.Notify(primary.redirected)
		}
	}
}

// confirmStandby sends c to results once its node has shown that it works, or else nil.
func (c *viewerConnection) confirmStandby(ctx context.Context, primary *viewerConnection, results chan<- *viewerConnection) {
	result := c
	select {
	case <-c.confirmed:
	default:
	}
	if time.Since(clockOrigin)-time.Duration(c.confirmedAt.Load()) > recentDuration {
		c.sendRequest(protocol.Request{Type: protocol.RequestStandby, Node: primary.node.Load().Node})
		select {
		case <-c.confirmed:
		case <-c.ended:
			result = nil
		case <-ctx.Done():
		}
	}
	select {
	case results <- result:
	case <-ctx.Done():
	}
}
