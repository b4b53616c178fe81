package client

import (
	"context"
	"fmt"
	"net/http"
)

// A queued request waits queuePollSeconds between two reports of its position, and asks the other nodes again after queuePollCount.
const (
	queuePollSeconds = 2
	queuePollCount   = 3
)

// sendQueuedRequest sends a replay or an export, whose r.accept is set. While no node has a free slot, it waits at the one with the
// shortest queue.
func (c *Client) sendQueuedRequest(ctx context.Context, r request) (*http.Response, error) {
	accept, queuedAt := r.accept, ""
	r.watchesNode = true
	for {
		r.accept = fmt.Sprint(accept, "; wait=0", queuedAt)
		answer := c.sendToNodes(ctx, r)
		if answer.queue == nil {
			return answer.response, answer.err
		}
		queuedAt = fmt.Sprint("; queued_at=", answer.queue.QueuedAt)
		r.accept = fmt.Sprint(accept, "; wait=", queuePollSeconds, queuedAt)
		for count := 0; count < queuePollCount && answer.queue != nil; count++ {
			if c.config.OnQueued != nil {
				c.config.OnQueued(answer.queue.Position)
			}
			answer = c.sendToAddresses(ctx, r, []string{answer.baseURL})
		}
		if answer.err == nil {
			return answer.response, nil
		}
	}
}
