package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"sync/atomic"
	"time"

	"example.com/fieldcam/client/apierror"
)

const (
	apiPrefix = "/api/v1"
	// hedgeDelay is the time after which an idempotent request is also sent to the next node. A
	// paused node accepts connections and never answers.
	hedgeDelay = 300 * time.Millisecond
	// responseHeaderTimeout bounds one attempt until its response starts.
	responseHeaderTimeout = time.Minute
	maxErrorBodySize      = 1 << 20
)

// request is one API call.
type request struct {
	method string
	// path is relative to the node's base URL.
	path        string
	query       url.Values
	contentType string
	body        []byte
	// idempotent allows the request to reach several nodes.
	idempotent bool
}

// newRequest returns a request for a path under apiPrefix, with body as JSON unless it is nil.
func newRequest(method, path string, body any) request {
	r := request{method: method, path: apiPrefix + path, idempotent: method == http.MethodGet}
	if body != nil {
		r.contentType = "application/json"
		r.body, _ = json.Marshal(body) // The request types hold only strings, integers and times.
	}
	return r
}

func newQuery(path string, query url.Values) request {
	r := newRequest(http.MethodGet, path, nil)
	r.query = query
	return r
}

// setParameter adds value to query unless it is the zero value.
func setParameter[T comparable](query url.Values, name string, value T) {
	var zero T
	if value != zero {
		query.Set(name, fmt.Sprint(value))
	}
}

// fetchJSON sends r and decodes its response.
func fetchJSON[T any](ctx context.Context, c *Client, r request) (T, error) {
	var result T
	response, err := c.sendRequest(ctx, r)
	if err != nil {
		return result, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil {
		err = json.Unmarshal(body, &result)
	}
	if err != nil {
		return result, fmt.Errorf("read response of %s %s: %w", r.method, r.path, err)
	}
	return result, nil
}

// sendCommand sends a request whose response has no body.
func (c *Client) sendCommand(ctx context.Context, r request) error {
	response, err := c.sendRequest(ctx, r)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

// attempt is the outcome of a request to one node.
type attempt struct {
	index    int
	response *http.Response
	err      error
	// retryable means that sending the request to another node is safe and may succeed.
	retryable bool
}

// sendRequest returns the first conclusive response from the nodes. It asks each node at most once.
func (c *Client) sendRequest(ctx context.Context, r request) (*http.Response, error) {
	baseURLs := c.addresses()
	results := make(chan attempt, len(baseURLs))
	running := map[int]context.CancelFunc{}
	defer func() {
		for _, cancel := range running {
			cancel()
		}
		for range running {
			if abandoned := <-results; abandoned.err == nil {
				abandoned.response.Body.Close()
			}
		}
	}()

	var failures []error
	for nextIndex := 0; len(failures) < len(baseURLs); nextIndex++ {
		var hedge <-chan time.Time
		if nextIndex < len(baseURLs) {
			attemptContext, cancel := context.WithCancel(ctx)
			running[nextIndex] = cancel
			go func() {
				result := c.sendAttempt(attemptContext, cancel, baseURLs[nextIndex], r)
				result.index = nextIndex
				results <- result
			}()
			if r.idempotent {
				hedge = time.After(hedgeDelay)
			}
		}
		select {
		case <-hedge:
		case result := <-results:
			delete(running, result.index)
			if !result.retryable {
				c.preferAddress(baseURLs[result.index])
				return result.response, result.err
			}
			failures = append(failures, result.err)
		}
	}
	if ctx.Err() != nil {
		return nil, failures[0]
	}
	return nil, errors.Join(failures...)
}

// sendAttempt sends r to one node. It calls cancel on failure, or when the response body is closed.
func (c *Client) sendAttempt(ctx context.Context, cancel context.CancelFunc, baseURL string, r request) (result attempt) {
	timeout := time.AfterFunc(responseHeaderTimeout, cancel)
	defer func() {
		if !timeout.Stop() && result.err != nil {
			result.err = fmt.Errorf("%s did not answer within %v: %w", baseURL, responseHeaderTimeout, context.DeadlineExceeded)
		}
		if result.err != nil {
			cancel()
		}
	}()

	var connected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }})
	httpRequest, err := http.NewRequestWithContext(ctx, r.method, baseURL+r.path, bytes.NewReader(r.body))
	if err != nil {
		return attempt{err: err}
	}
	httpRequest.URL.RawQuery = r.query.Encode()
	if c.config.Token != "" {
		httpRequest.Header.Set("Authorization", "Bearer "+c.config.Token)
	}
	if r.contentType != "" {
		httpRequest.Header.Set("Content-Type", r.contentType)
	}
	response, err := c.httpClient.Do(httpRequest)
	if err != nil {
		return attempt{err: fmt.Errorf("no answer from %s: %w", baseURL, errors.Unwrap(err)), retryable: r.idempotent || !connected.Load()}
	}
	if response.StatusCode >= http.StatusBadRequest {
		apiError := readError(response)
		// A download that a node refuses has no effect.
		return attempt{err: apiError, retryable: (r.idempotent || r.method == http.MethodGet) && apiError.Code == apierror.Unavailable}
	}
	response.Body = cancelingBody{response.Body, cancel}
	return attempt{response: response}
}

// cancelingBody releases the context of a request when its response is closed.
type cancelingBody struct {
	io.ReadCloser
	cancel context.CancelFunc
}

func (b cancelingBody) Close() error {
	defer b.cancel()
	return b.ReadCloser.Close()
}

// readError consumes an unsuccessful response. A body that is not an API error comes from a proxy.
func readError(response *http.Response) *apierror.Error {
	defer response.Body.Close()
	var apiError apierror.Error
	if err := json.NewDecoder(io.LimitReader(response.Body, maxErrorBodySize)).Decode(&apiError); err != nil || apiError.Code == "" {
		return apierror.Errorf(apierror.Unavailable, "%s answered with HTTP status %s", response.Request.URL.Host, response.Status)
	}
	return &apiError
}
