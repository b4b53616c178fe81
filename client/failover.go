package client

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"example.com/fieldcam/client/apierror"
)

const (
	// NoQuorumHeader is set in each response of a node without a quorum. Other nodes may have changes and events that it lacks.
	NoQuorumHeader = "Fieldcam-No-Quorum"
	// SingleCopyHeader is set if an event or an acknowledgement is confirmed although only one disk has it.
	SingleCopyHeader = "Fieldcam-Single-Copy"

	// hedgeDelay is the time after which an idempotent request is also sent to the next node. A
	// paused node accepts connections and never answers.
	hedgeDelay = 300 * time.Millisecond
	// maxProbedNodes is how many nodes compete for that request. While a third of all hang, all of them do once in 700 times.
	maxProbedNodes = 6
	// fallbackDelay is how long the last node has to answer before a marked answer of another is used.
	fallbackDelay = time.Second
)

// attempt is the outcome of a request to one node.
type attempt struct {
	baseURL  string
	duration time.Duration
	response *http.Response
	err      error
	// retryable means that sending the request to another node is safe and may succeed.
	retryable bool
	// warning is set if the node has marked its answer, which is then used only if no node gives an unmarked one.
	warning string
	// queue is set if the node at baseURL has no free slot for the request.
	queue *apierror.Queue
}

func (a *attempt) discardResponse() {
	if a != nil && a.err == nil {
		a.response.Body.Close()
	}
}

func describeMark(baseURL string, header http.Header) string {
	switch {
	case header.Get(NoQuorumHeader) != "":
		return baseURL + " has no quorum or reaches no index node, and no other node gave a complete answer: changes and alerts may not have passed between it and the other nodes"
	case header.Get(SingleCopyHeader) != "":
		return baseURL + " has not confirmed a second copy of the event, which other nodes may not show yet"
	}
	return ""
}

// attemptSet holds the attempts of one request.
type attemptSet struct {
	results  chan *attempt
	running  map[*attempt]context.CancelCauseFunc
	failures []error
	// fallback is the best marked answer so far.
	fallback *attempt
	// shortestQueue is the refusal with the best position in a node's queue.
	shortestQueue *attempt
}

// sendToNodes returns the first conclusive answer of the nodes. It asks each node at most once.
func (c *Client) sendToNodes(ctx context.Context, r request) attempt {
	return c.sendToAddresses(ctx, r, c.addresses())
}

func (c *Client) sendToAddresses(ctx context.Context, r request, baseURLs []string) attempt {
	attempts := attemptSet{results: make(chan *attempt, len(baseURLs)), running: map[*attempt]context.CancelCauseFunc{}}
	defer attempts.abandonAll()
	var answer *attempt
	for answer == nil && len(baseURLs)+len(attempts.running) > 0 {
		if len(baseURLs) > 0 {
			attempts.startAttempt(ctx, c, baseURLs[0], r)
			baseURLs = baseURLs[1:]
		}
		var hedge, giveUp <-chan time.Time
		if r.idempotent && len(baseURLs) > 0 {
			hedge = time.After(hedgeDelay)
		} else if attempts.fallback != nil {
			giveUp = time.After(fallbackDelay)
		}
		select {
		case <-hedge:
			answer, baseURLs = c.selectResponsiveNode(ctx, &attempts, baseURLs)
		case <-giveUp:
			attempts.cancelRunning()
		case result := <-attempts.results:
			answer = attempts.addResult(result, r.idempotent)
		}
	}
	if answer == nil {
		answer, attempts.fallback = attempts.fallback, nil
	}
	switch {
	case answer != nil:
		c.acceptAnswer(answer)
		return *answer
	case ctx.Err() != nil:
		return attempt{err: attempts.failures[0]}
	case attempts.shortestQueue != nil:
		return *attempts.shortestQueue
	}
	return attempt{err: errors.Join(attempts.failures...)}
}

// selectResponsiveNode moves the first of baseURLs to answer a health check to their front. A whole site can hang, and a request to each
// of its nodes in turn would cost hedgeDelay. It returns at once if a running attempt ends, with that attempt if it is conclusive.
func (c *Client) selectResponsiveNode(ctx context.Context, attempts *attemptSet, baseURLs []string) (answer *attempt, _ []string) {
	if len(baseURLs) <= 2 {
		return nil, baseURLs
	}
	ctx, cancel := context.WithTimeout(ctx, hedgeDelay)
	defer cancel()
	found := make(chan string, 1)
	go func() { found <- c.findNodeWithQuorum(ctx, selectProbedNodes(baseURLs)) }()
	select {
	case result := <-attempts.results:
		cancel()
		<-found
		return attempts.addResult(result, true), baseURLs
	case baseURL := <-found:
		index := max(slices.Index(baseURLs, baseURL), 0)
		return nil, slices.Concat(baseURLs[index:], baseURLs[:index])
	}
}

// selectProbedNodes spreads its choice over baseURLs, because the nodes of one site are often adjacent.
func selectProbedNodes(baseURLs []string) []string {
	probed := make([]string, min(len(baseURLs), maxProbedNodes))
	for i := range probed {
		probed[i] = baseURLs[i*len(baseURLs)/len(probed)]
	}
	return probed
}

func (c *Client) acceptAnswer(answer *attempt) {
	c.preferAddress(answer.baseURL)
	apiError, isAPIError := errors.AsType[*apierror.Error](answer.err)
	if answer.err != nil && (answer.warning != "" || !isAPIError || apiError.Code == apierror.Unavailable) {
		c.avoidAddress(answer.baseURL) // A change is sent to one node only, so its repetition needs another.
	}
	if answer.warning != "" && c.config.OnWarning != nil {
		c.config.OnWarning(answer.warning)
	}
}

func (s *attemptSet) startAttempt(ctx context.Context, c *Client, baseURL string, r request) {
	ctx, cancel := context.WithCancelCause(ctx)
	result := new(attempt)
	s.running[result] = cancel
	go func() {
		start := time.Now()
		*result = c.sendAttempt(ctx, cancel, baseURL, r)
		result.baseURL, result.duration = baseURL, time.Since(start)
		s.results <- result
	}()
}

// addResult returns result if it is conclusive, and nil otherwise.
func (s *attemptSet) addResult(result *attempt, isIdempotent bool) *attempt {
	delete(s.running, result)
	switch {
	case result.retryable:
		s.failures = append(s.failures, result.err)
		if result.queue != nil && (s.shortestQueue == nil || result.queue.Position < s.shortestQueue.queue.Position) {
			s.shortestQueue = result
		}
	case result.warning == "" || !isIdempotent:
		return result
	case s.fallback == nil || s.fallback.err != nil:
		s.fallback = result
	default:
		result.discardResponse()
	}
	return nil
}

func (s *attemptSet) cancelRunning() {
	for _, cancel := range s.running {
		cancel(nil)
	}
	for range s.running {
		(<-s.results).discardResponse()
	}
	clear(s.running)
}

func (s *attemptSet) abandonAll() {
	s.cancelRunning()
	s.fallback.discardResponse()
}

// probeNode requests a health check of one node, and reports whether its answer is marked.
func (c *Client) probeNode(ctx context.Context, baseURL, path string) (isMarked bool, err error) {
	return c.sendProbe(ctx, baseURL, request{method: http.MethodGet, path: path})
}

func (c *Client) sendProbe(ctx context.Context, baseURL string, r request) (isMarked bool, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	result := c.sendAttempt(ctx, cancel, baseURL, r)
	result.discardResponse()
	return result.warning != "", result.err
}

// findNodeWithQuorum returns the first of baseURLs to answer as a ready node with a quorum, or an empty string.
func (c *Client) findNodeWithQuorum(ctx context.Context, baseURLs []string) string {
	return c.findUnmarkedNode(ctx, baseURLs, request{method: http.MethodGet, path: readinessPath})
}

// findUnmarkedNode returns the first of baseURLs to give an unmarked success for r, or an empty string.
func (c *Client) findUnmarkedNode(ctx context.Context, baseURLs []string, r request) (found string) {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	results := make(chan string, len(baseURLs))
	for _, baseURL := range baseURLs {
		go func() {
			if isMarked, err := c.sendProbe(ctx, baseURL, r); isMarked || err != nil {
				baseURL = ""
			}
			results <- baseURL
		}()
	}
	for range baseURLs {
		if baseURL := <-results; baseURL != "" && found == "" {
			found = baseURL
			cancel()
		}
	}
	return found
}
