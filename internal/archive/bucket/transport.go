package bucket

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"time"
)

const (
	// progressBytes is how much of a body must be transferred to restart the timeout of its request.
	progressBytes = 16 << 10
	// maxDocumentBytes exceeds a listing of 1,000 keys, and a configuration of 1,000 lifecycle rules.
	maxDocumentBytes = 16 << 20
)

// documentInspector examines the XML body of a successful response, of which the library omits parts. Its error fails
// the request.
type documentInspector func(request *http.Request, document []byte) error

type inspectorKey struct{}

func withInspector(ctx context.Context, inspect documentInspector) context.Context {
	return context.WithValue(ctx, inspectorKey{}, inspect)
}

// transport cancels a request that makes no progress for timeout. A limit on its total duration would fail all
// concurrent uploads on a slow link.
type transport struct {
	client  *http.Client
	timeout time.Duration
}

func (t transport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	timer := time.AfterFunc(t.timeout, func() { cancel(fmt.Errorf("no progress for %v: %w", t.timeout, context.DeadlineExceeded)) })
	restartTimer, endRequest := func() { timer.Reset(t.timeout) }, func() {
		timer.Stop()
		cancel(nil)
	}
	request = request.Clone(ctx)
	if request.Body != nil && request.Body != http.NoBody {
		request.Body = &progressReader{ReadCloser: request.Body, onProgress: restartTimer, onClose: func() {}}
	}
	response, err := t.client.Do(request)
	if err != nil {
		endRequest()
		return nil, err
	}
	response.Body = &progressReader{ReadCloser: response.Body, onProgress: restartTimer, onClose: endRequest}
	if response.Header.Get("Last-Modified") == "" { // The library requires it, and no caller uses it.
		response.Header.Set("Last-Modified", time.Unix(0, 0).UTC().Format(http.TimeFormat))
	}
	if inspect, isSet := ctx.Value(inspectorKey{}).(documentInspector); isSet && response.StatusCode == http.StatusOK {
		defer response.Body.Close()
		document, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxDocumentBytes))
		if err == nil {
			err = inspect(request, document)
		}
		if err != nil {
			return nil, err
		}
		response.Body = io.NopCloser(bytes.NewReader(document))
	}
	return response, nil
}

// progressReader calls onProgress after each progressBytes.
type progressReader struct {
	io.ReadCloser
	onProgress, onClose func()
	unreportedBytes     int
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	count, err := r.ReadCloser.Read(buffer)
	if r.unreportedBytes += count; r.unreportedBytes >= progressBytes {
		r.unreportedBytes = 0
		r.onProgress()
	}
	return count, err
}

func (r *progressReader) Close() error {
	defer r.onClose()
	return r.ReadCloser.Close()
}
