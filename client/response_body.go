package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"example.com/fieldcam/client/apierror"
)

const (
	// livenessCheckInterval is how long a read waits for data before each check that its node still runs.
	livenessCheckInterval = 2 * time.Second
	livenessPath          = "/livez"
)

var errResponseStopped = errors.New("the response has stopped")

// responseBody releases the context of a request when it is closed. A node may take any time to produce
// the next bytes of a download, so a read fails only if the node also stops answering other requests.
type responseBody struct {
	io.ReadCloser
	client  *Client
	baseURL string
	cancel  context.CancelCauseFunc
}

func (b responseBody) Read(buffer []byte) (int, error) {
	defer b.client.startNodeWatch(b.baseURL, b.cancel)()
	size, err := b.ReadCloser.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		b.client.avoidAddress(b.baseURL)
	}
	return size, err
}

// startNodeWatch runs watchNode from livenessCheckInterval on, until stop is called.
func (c *Client) startNodeWatch(baseURL string, cancelRequest context.CancelCauseFunc) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	timer := time.AfterFunc(livenessCheckInterval, func() { c.watchNode(ctx, baseURL, cancelRequest) })
	return func() {
		timer.Stop()
		cancel()
	}
}

// watchNode cancels the request if the node does not answer, until ctx ends.
func (c *Client) watchNode(ctx context.Context, baseURL string, cancelRequest context.CancelCauseFunc) {
	for ctx.Err() == nil {
		checkContext, cancel := context.WithTimeout(ctx, dialTimeout)
		_, err := c.probeNode(checkContext, baseURL, livenessPath)
		cancel()
		// A running node never fails this check, so an answer with the code Unavailable is a proxy's.
		if answer, isAnswer := errors.AsType[*apierror.Error](err); err != nil && (!isAnswer || answer.Code == apierror.Unavailable) && ctx.Err() == nil {
			cancelRequest(fmt.Errorf("%w: %w", errResponseStopped, err))
			return
		}
		select {
		case <-ctx.Done():
		case <-time.After(livenessCheckInterval):
		}
	}
}

func (b responseBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}
