package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"example.com/fieldcam/internal/wait"
)

const (
	// CameraViewProtocol is the WebSocket subprotocol of a view's stream.
	CameraViewProtocol = "fieldcam.view.v1"
	// ViewHeartbeatInterval is the longest time between two updates of a view's stream.
	ViewHeartbeatInterval = 250 * time.Millisecond

	cameraViewPath     = apiPrefix + "/camera-view"
	viewSilenceTimeout = 3 * ViewHeartbeatInterval
	viewHedgeDelay     = 100 * time.Millisecond
	viewProbeInterval  = 500 * time.Millisecond
	maxViewUpdateSize  = 16 << 20
)

// FollowCameras yields the updates of one stream of view, as the console receives them. Its last value is an error, also if the
// node falls silent, or is cut off while another is not. The caller then calls it again, and starts with no cameras and no units.
func (c *Client) FollowCameras(ctx context.Context, view CameraView) iter.Seq2[CameraViewUpdate, error] {
	return func(yield func(CameraViewUpdate, error) bool) {
		var searches sync.WaitGroup
		defer searches.Wait()
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		stream, err := c.openStream(ctx, func(ctx context.Context, baseURL string) *viewStream { return c.dialView(ctx, baseURL, view) })
		if err != nil {
			yield(CameraViewUpdate{}, err)
			return
		}
		defer stream.close()
		defer context.AfterFunc(ctx, stream.close)()
		var isSearching atomic.Bool
		for {
			var update CameraViewUpdate
			err := stream.readMessage(&update)
			if err != nil && ctx.Err() != nil {
				err = context.Cause(ctx)
			} else if err != nil {
				c.avoidAddress(stream.baseURL)
				err = fmt.Errorf("follow cameras on %s: %w", stream.baseURL, err)
			}
			if (update.NoQuorum || update.Partial) && !isSearching.Swap(true) {
				searches.Go(func() {
					defer isSearching.Store(false)
					if c.preferCompleteNode(ctx, stream.baseURL) {
						cancel(errors.New("the node of the camera view is cut off, and another node is not"))
					}
					_ = wait.Sleep(ctx, viewProbeInterval)
				})
			}
			if !yield(update, err) || err != nil {
				return
			}
		}
	}
}

// preferCompleteNode asks one random node other than current, so that an outage does not multiply the requests. If that has a
// quorum and an index node, it becomes the first address.
func (c *Client) preferCompleteNode(ctx context.Context, current string) (isFound bool) {
	others := slices.DeleteFunc(slices.Clone(c.addresses()), func(baseURL string) bool { return baseURL == current })
	if len(others) == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, viewSilenceTimeout)
	defer cancel()
	baseURL := others[rand.IntN(len(others))]
	if isMarked, err := c.probeNode(ctx, baseURL, apiPrefix+"/alarms"); isMarked || err != nil {
		return false
	}
	c.preferAddress(baseURL)
	return true
}

// viewStream is the result of one attempt to open the WebSocket of a view or a talk.
type viewStream struct {
	baseURL string
	conn    *websocket.Conn
	err     error
	// isRefused says that no other node need be tried.
	isRefused bool
	openedAt  time.Time

	message  io.Reader
	silence  *time.Timer
	isSilent atomic.Bool
}

// openStream tries the preferred node, and then the others in random order, since consecutive addresses often share a site.
func (c *Client) openStream(ctx context.Context, dial func(ctx context.Context, baseURL string) *viewStream) (*viewStream, error) {
	baseURLs := slices.Clone(c.addresses())
	others := baseURLs[1:]
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	ctx, cancel := context.WithTimeout(ctx, liveConnectTimeout)
	results, runningCount := make(chan *viewStream), 0
	defer func() {
		cancel()
		for range runningCount {
			if stream := <-results; stream.err == nil {
				stream.close()
			}
		}
	}()
	var failures []error
	for len(baseURLs)+runningCount > 0 {
		var hedge <-chan time.Time
		if len(baseURLs) > 0 {
			go func(baseURL string) { results <- dial(ctx, baseURL) }(baseURLs[0])
			baseURLs, runningCount, hedge = baseURLs[1:], runningCount+1, time.After(viewHedgeDelay)
		}
		select {
		case <-hedge:
		case stream := <-results:
			if runningCount--; stream.err == nil {
				c.preferAddress(stream.baseURL)
				return stream, nil
			} else if stream.isRefused {
				return nil, stream.err
			}
			failures = append(failures, fmt.Errorf("connect to %s: %w", stream.baseURL, stream.err))
		}
	}
	return nil, errors.Join(failures...)
}

func (c *Client) dialStream(ctx context.Context, baseURL, path, protocol string) *viewStream {
	conn, response, err := websocket.Dial(ctx, baseURL+path, &websocket.DialOptions{
		HTTPClient:   c.httpClient,
		HTTPHeader:   http.Header{"Authorization": {"Bearer " + c.config.Token}},
		Subprotocols: []string{protocol},
	})
	if err != nil {
		if response != nil && response.StatusCode >= http.StatusBadRequest {
			err = readError(response)
		}
		return &viewStream{baseURL: baseURL, err: err}
	}
	conn.SetReadLimit(maxViewUpdateSize)
	return &viewStream{baseURL: baseURL, conn: conn, openedAt: time.Now()}
}

func (c *Client) dialView(ctx context.Context, baseURL string, view CameraView) *viewStream {
	stream := c.dialStream(ctx, baseURL, cameraViewPath, CameraViewProtocol)
	if stream.err == nil {
		if stream.err = wsjson.Write(ctx, stream.conn, view); stream.err != nil {
			stream.close()
		}
	}
	return stream
}

func (s *viewStream) close() { _ = s.conn.CloseNow() }

// Read reads the current message. Silence is measured between reads, so that a large update may take long on a slow link.
func (s *viewStream) Read(buffer []byte) (int, error) {
	s.silence.Reset(viewSilenceTimeout)
	return s.message.Read(buffer)
}

func (s *viewStream) readMessage(message any) (err error) {
	s.silence = time.AfterFunc(viewSilenceTimeout, func() {
		s.isSilent.Store(true)
		s.close()
	})
	var text []byte
	if _, s.message, err = s.conn.Reader(context.Background()); err == nil {
		text, err = io.ReadAll(s)
	}
	s.silence.Stop()
	if s.isSilent.Load() {
		return fmt.Errorf("no update for %v", viewSilenceTimeout)
	} else if err != nil {
		return err
	}
	return json.Unmarshal(text, message)
}
