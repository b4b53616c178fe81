package bucket_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/archive/bucket"
	"example.com/fieldcam/internal/sim/s3server/s3test"
)

// openFakeBucket returns a bucket whose server is handler.
func openFakeBucket(t *testing.T, timeout time.Duration, handler http.HandlerFunc) *bucket.S3 {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return s3test.OpenBucket(t, bucket.Options{
		Endpoint: server.URL, Bucket: "footage", Region: "local", AccessKeyID: "test-id", SecretAccessKey: "secret", RequestTimeout: timeout,
	})
}

func TestResponseThatIgnoresTheRangeGivesNoSize(t *testing.T) {
	t.Parallel()
	for _, isChunked := range []bool{false, true} {
		b := openFakeBucket(t, 0, func(w http.ResponseWriter, _ *http.Request) {
			if w.Header().Set("Last-Modified", "Mon, 04 Jan 2027 10:00:00 GMT"); isChunked {
				w.(http.Flusher).Flush()
			}
			fmt.Fprint(w, "<html>Down for maintenance.</html>")
		})
		_, err := b.Stat(t.Context(), "key")
		assert.ErrorIs(t, err, bucket.ErrMisconfigured, "isChunked: %v", isChunked)
		_, err = b.Get(t.Context(), "key", 0, 5)
		assert.ErrorIs(t, err, bucket.ErrMisconfigured, "isChunked: %v", isChunked)
	}
}

func TestObjectsAreReadFromResponsesWithoutOptionalHeaders(t *testing.T) {
	t.Parallel()
	options, content := s3test.Start(t).Options, generateContent(1000)
	require.NoError(t, s3test.OpenBucket(t, options).Put(t.Context(), "key", bytes.NewReader(content)))
	for _, header := range []string{"Content-Length", "Last-Modified"} {
		b := s3test.OpenBucket(t, startProxy(t, options, func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			response := httptest.NewRecorder()
			next.ServeHTTP(response, r)
			maps.Copy(w.Header(), response.Header())
			w.Header().Del(header)
			w.WriteHeader(response.Code)
			w.(http.Flusher).Flush()
			_, _ = w.Write(response.Body.Bytes())
		}))
		for _, test := range []struct{ offset, length, end int64 }{{0, bucket.ToEnd, 1000}, {10, bucket.ToEnd, 1000}, {0, 10, 10}, {10, 20, 30}} {
			data, err := b.Get(t.Context(), "key", test.offset, test.length)
			assert.NoError(t, err, header)
			assert.Equal(t, content[test.offset:test.end], data, header)
		}
		_, err := b.Get(t.Context(), "key", 10, 1000)
		assert.ErrorIs(t, err, bucket.ErrUnavailable, "a range past the end, without %s", header)
	}
}

func TestListingThatDoesNotAdvanceFails(t *testing.T) {
	t.Parallel()
	const maxRequestCount = 20
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var requestCount atomic.Int32
	b := openFakeBucket(t, 0, func(w http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1) > maxRequestCount {
			cancel()
		}
		fmt.Fprint(w, "<Result><IsTruncated>true</IsTruncated><NextContinuationToken>same</NextContinuationToken></Result>")
	})
	assert.ErrorContains(t, b.AbortUploads(ctx, "", time.Now()), "does not advance")
	var lastErr error
	for _, err := range b.List(ctx, bucket.Query{}) {
		lastErr = err
	}
	assert.ErrorContains(t, lastErr, "does not advance")
}

func TestUploadThatMakesProgressOutlastsTheRequestTimeout(t *testing.T) {
	t.Parallel()
	const timeout, stepCount, size = 2 * time.Second, 50, bucket.PartSize - 1
	b := openFakeBucket(t, timeout, func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPut {
			fmt.Fprint(w, "<LifecycleConfiguration/>")
			return
		}
		for err := error(nil); err == nil; time.Sleep(timeout * 3 / 2 / stepCount) {
			_, err = io.CopyN(io.Discard, r.Body, size/stepCount)
		}
	})
	require.NoError(t, b.Put(t.Context(), "key", bytes.NewReader(make([]byte, size))))
}
