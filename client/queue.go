package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"example.com/fieldcam/client/apierror"
)

// queuePollSeconds is how long a queued request waits between two reports of its position.
const queuePollSeconds = 2

// sendQueuedRequest sends a replay or an export, whose r.accept is set. If no node has a free slot, it waits at the node with the
// shortest queue, and asks all again if that fails.
func (c *Client) sendQueuedRequest(ctx context.Context, r request) (*http.Response, error) {
	accept := r.accept
	for {
		r.accept = accept + "; wait=0"
		answer := c.sendToNodes(ctx, r)
		if answer.queue == nil {
			return answer.response, answer.err
		}
		for baseURL := answer.baseURL; answer.queue != nil; {
			if c.config.OnQueued != nil {
				c.config.OnQueued(answer.queue.Position)
			}
			r.accept = fmt.Sprintf("%s; wait=%d; queued_at=%d", accept, queuePollSeconds, answer.queue.QueuedAt)
			answer = c.sendToAddresses(ctx, r, []string{baseURL})
		}
		if apiError, isAPIError := errors.AsType[*apierror.Error](answer.err); answer.err == nil || ctx.Err() != nil || isAPIError && apiError.Code != apierror.Unavailable {
			return answer.response, answer.err
		}
	}
}
