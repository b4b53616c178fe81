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
	"strconv"
	"sync/atomic"
	"time"

	"example.com/fieldcam/client/apierror"
)

const (
	apiPrefix = "/api/v1"
	// responseHeaderTimeout bounds one attempt until its response starts.
	responseHeaderTimeout = time.Minute
	maxErrorBodySize      = 1 << 20
	// maxRepeatedChangeAge is the age from which a superseded change fails, since its caller may have decided otherwise meanwhile.
	maxRepeatedChangeAge = 5 * time.Second

	// RevisionHeader is the response header with the revision of the node's control state.
	RevisionHeader = "Fieldcam-Revision"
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
	// accept is the value of the Accept header, if it is not empty.
	accept string
	// watchesNode abandons a node that stops answering other requests before its response starts.
	watchesNode bool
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

// fetchJSON sends r and decodes its response. An idempotent request is repeated if its node fails during the body.
func fetchJSON[T any](ctx context.Context, c *Client, r request) (result T, err error) {
	for range c.addresses() {
		var response *http.Response
		if response, err = c.sendRequest(ctx, r); err != nil {
			return result, err
		}
		var body []byte
		body, err = io.ReadAll(response.Body)
		response.Body.Close()
		if err == nil {
			err = json.Unmarshal(body, &result)
			break
		}
		if !r.idempotent || ctx.Err() != nil {
			break
		}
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

// sendRequest names the last known revision in a change, so that a copy of it that is delayed undoes no later change.
// A prompt refusal only means that the client did not know of an earlier change, so it then repeats the request.
func (c *Client) sendRequest(ctx context.Context, r request) (*http.Response, error) {
	for {
		revision := c.revision.Load()
		if r.method != http.MethodGet {
			r.accept = fmt.Sprint("application/json; revision=", revision)
		}
		answer := c.sendToNodes(ctx, r)
		apiError, isAPIError := errors.AsType[*apierror.Error](answer.err)
		if !isAPIError || !apiError.Superseded || c.revision.Load() == revision || answer.duration > maxRepeatedChangeAge {
			return answer.response, answer.err
		}
	}
}

// sendAttempt sends r to one node. It calls cancel on failure, or when the response body is closed.
func (c *Client) sendAttempt(ctx context.Context, cancel context.CancelCauseFunc, baseURL string, r request) (result attempt) {
	timeout := time.AfterFunc(responseHeaderTimeout, func() { cancel(nil) })
	defer func() {
		if !timeout.Stop() && result.err != nil {
			result.err = fmt.Errorf("%s did not answer within %v: %w", baseURL, responseHeaderTimeout, context.DeadlineExceeded)
		}
		if result.err != nil {
			cancel(nil)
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
	if r.accept != "" {
		httpRequest.Header.Set("Accept", r.accept)
	}
	stopWatch := func() {}
	if r.watchesNode {
		stopWatch = c.startNodeWatch(baseURL, cancel)
	}
	response, err := c.httpClient.Do(httpRequest)
	if stopWatch(); err != nil {
		isRetryable := r.idempotent || !connected.Load() || errors.Is(context.Cause(ctx), errResponseStopped)
		return attempt{err: fmt.Errorf("no answer from %s: %w", baseURL, errors.Unwrap(err)), retryable: isRetryable}
	}
	warning := describeMark(baseURL, response.Header)
	var apiError *apierror.Error
	if response.StatusCode >= http.StatusBadRequest {
		apiError = readError(response)
	}
	// A marked node's revision may be stale, unless it has just synchronized to refuse a superseded change.
	isCurrent := warning == "" || apiError != nil && apiError.Superseded
	if revision, err := strconv.ParseInt(response.Header.Get(RevisionHeader), 10, 64); err == nil && isCurrent {
		c.revision.Store(revision)
	}
	if apiError != nil {
		// A download that a node refuses has no effect.
		isRetryable := (r.idempotent || r.method == http.MethodGet) && apiError.Code == apierror.Unavailable
		return attempt{err: apiError, warning: warning, queue: apiError.Queue, retryable: isRetryable}
	}
	if !r.idempotent && r.method == http.MethodDelete {
		warning = "" // A quorum has committed the deletion. A node that has removed itself marks its answer.
	}
	response.Body = responseBody{response.Body, c, baseURL, cancel}
	return attempt{response: response, warning: warning}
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
