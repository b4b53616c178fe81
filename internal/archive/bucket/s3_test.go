package bucket_test

import (
	"bytes"
	"context"
	"crypto/x509"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"runtime/debug"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.com/fieldcam/internal/archive/bucket"
	"example.com/fieldcam/internal/sim/s3server/s3test"
)

func generateContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

func listKeys(t *testing.T, b bucket.Bucket, query bucket.Query) (keys []string) {
	for entry, err := range b.List(t.Context(), query) {
		require.NoError(t, err)
		keys = append(keys, entry.Key)
	}
	return keys
}

// startProxy returns options that reach the same bucket through handler.
func startProxy(t *testing.T, options bucket.Options, handler func(http.ResponseWriter, *http.Request, http.Handler)) bucket.Options {
	target, err := bucket.ParseEndpoint(options.Endpoint)
	require.NoError(t, err)
	next := httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { handler(w, r, next) }))
	t.Cleanup(proxy.Close)
	options.Endpoint = proxy.URL
	return options
}

// callEveryMethod calls the methods concurrently and returns their errors.
func callEveryMethod(ctx context.Context, b *bucket.S3) []error {
	calls := []func() error{
		func() error { return b.Check(ctx) },
		func() error { return b.Put(ctx, "small", strings.NewReader("content")) },
		func() error { return b.Put(ctx, "large", bytes.NewReader(make([]byte, bucket.PartSize+1))) },
		func() error { _, err := b.Get(ctx, "absent", 0, 1); return err },
		func() error { _, err := b.Stat(ctx, "absent"); return err },
		func() error { return b.Delete(ctx, "absent") },
		func() error { return b.AbortUploads(ctx, "", time.Now()) },
	}
	errs := make([]error, len(calls))
	var group errgroup.Group
	for index, call := range calls {
		group.Go(func() error { errs[index] = call(); return nil })
	}
	_ = group.Wait()
	return errs
}

func TestObjectsAreStoredReadInRangesAndDeleted(t *testing.T) {
	t.Parallel()
	b, ctx := s3test.OpenBucket(t, s3test.Start(t).Options), t.Context()
	for _, size := range []int{0, 1, 1000, bucket.PartSize, 2*bucket.PartSize + 1} {
		key, content := fmt.Sprint("cluster/camera/", size), generateContent(size)
		require.NoError(t, b.Put(ctx, key, iotest.HalfReader(bytes.NewReader(content))))
		storedSize, err := b.Stat(ctx, key)
		require.NoError(t, err)
		require.EqualValues(t, size, storedSize)
		for _, offset := range []int{0, size / 3} {
			data, err := b.Get(ctx, key, int64(offset), bucket.ToEnd)
			require.NoError(t, err)
			require.True(t, bytes.Equal(content[offset:], data))
			data, err = b.Get(ctx, key, int64(offset), int64(size/2))
			require.NoError(t, err)
			require.True(t, bytes.Equal(content[offset:offset+size/2], data))
		}
		_, err = b.Get(ctx, key, 0, int64(size+1))
		require.ErrorIs(t, err, bucket.ErrUnavailable, "a range past the end")
		require.NoError(t, b.Delete(ctx, key))
		require.NoError(t, b.Delete(ctx, key))
		_, err = b.Stat(ctx, key)
		require.ErrorIs(t, err, bucket.ErrNotFound)
		_, err = b.Get(ctx, key, 0, bucket.ToEnd)
		require.ErrorIs(t, err, bucket.ErrNotFound)
	}
}

func TestListSelectsKeysAcrossPagesAndReportsAnIncompleteListing(t *testing.T) {
	t.Parallel()
	b := s3test.OpenBucket(t, s3test.Start(t).Options)
	keys := []string{"a/x/1", "a/x/2", "a/y/1", "a/z", "ab"}
	for index := range 1002 {
		keys = append(keys, fmt.Sprintf("b/%04d", index))
	}
	var group errgroup.Group
	group.SetLimit(4)
	for _, key := range keys {
		group.Go(func() error { return b.Put(t.Context(), key, strings.NewReader(key)) })
	}
	require.NoError(t, group.Wait())
	assert.Equal(t, keys, listKeys(t, b, bucket.Query{}))
	assert.Equal(t, keys[1:4], listKeys(t, b, bucket.Query{Prefix: "a/", StartAfter: "a/x/1"}))
	assert.Equal(t, keys[2:4], listKeys(t, b, bucket.Query{Prefix: "a/", StartAfter: "a/x/3"}))
	assert.ElementsMatch(t, []string{"a/x/", "a/y/", "a/z"}, listKeys(t, b, bucket.Query{Prefix: "a/", IsDelimited: true}))
	assert.Empty(t, listKeys(t, b, bucket.Query{Prefix: "c/"}))

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var lastErr error
	for _, lastErr = range b.List(ctx, bucket.Query{}) {
		cancel()
	}
	assert.ErrorIs(t, lastErr, context.Canceled)
}

func TestFailedUploadsReleaseTheirBuffersWithoutGarbageCollection(t *testing.T) {
	b, content := s3test.OpenBucket(t, s3test.Start(t).Options), generateContent(bucket.PartSize-1)
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	readResidentBytes := func() int {
		statm, err := os.ReadFile("/proc/self/statm")
		require.NoError(t, err)
		pageCount, err := strconv.Atoi(strings.Fields(string(statm))[1])
		require.NoError(t, err)
		return pageCount * os.Getpagesize()
	}
	initialBytes := readResidentBytes()
	for range 20 {
		require.ErrorIs(t, b.Put(t.Context(), "key", io.MultiReader(bytes.NewReader(content), iotest.ErrReader(io.ErrClosedPipe))), io.ErrClosedPipe)
	}
	require.Less(t, readResidentBytes()-initialBytes, 10*bucket.PartSize)
}

func TestCorruptedOrTruncatedUploadStoresNothing(t *testing.T) {
	t.Parallel()
	var putsUntilCorruption atomic.Int32
	b := s3test.OpenBucket(t, startProxy(t, s3test.Start(t).Options, func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if r.Method == http.MethodPut && putsUntilCorruption.Add(-1) < 0 {
			body, _ := io.ReadAll(r.Body)
			body[len(body)/2]++
			r.Body = io.NopCloser(bytes.NewReader(body))
		}
		next.ServeHTTP(w, r)
	}))
	for _, test := range []struct{ size, intactParts int }{{100, 0}, {bucket.PartSize + 100, 0}, {bucket.PartSize + 100, 1}} {
		content := generateContent(test.size)
		putsUntilCorruption.Store(int32(test.intactParts))
		assert.ErrorIs(t, b.Put(t.Context(), "corrupted", bytes.NewReader(content)), bucket.ErrUnavailable, "%+v", test)
		putsUntilCorruption.Store(10)
		truncated := io.MultiReader(bytes.NewReader(content), iotest.ErrReader(io.ErrUnexpectedEOF))
		assert.ErrorIs(t, b.Put(t.Context(), "truncated", truncated), io.ErrUnexpectedEOF)
	}
	assert.Empty(t, listKeys(t, b, bucket.Query{}))
}

func TestAbortUploadsDiscardsOnlyOlderUploadsUnderThePrefix(t *testing.T) {
	t.Parallel()
	b := s3test.OpenBucket(t, s3test.Start(t).Options)
	for _, test := range []struct {
		prefix    string
		cutoff    time.Duration
		isAborted bool
	}{{"a/", -time.Hour, false}, {"b/", time.Hour, false}, {"a/", time.Hour, true}} {
		reader, writer := io.Pipe()
		var group errgroup.Group
		group.Go(func() error { defer reader.Close(); return b.Put(t.Context(), "a/object", reader) })
		_, err := writer.Write(make([]byte, bucket.PartSize+1))
		require.NoError(t, err)
		assert.NoError(t, b.AbortUploads(t.Context(), test.prefix, time.Now().Add(test.cutoff)))
		writer.Close()
		assert.Equal(t, test.isAborted, group.Wait() != nil, "%+v", test)
	}
}

func TestEveryMethodTimesOutOnASilentServer(t *testing.T) {
	t.Parallel()
	server := s3test.Start(t)
	options := startProxy(t, server.Options, func(_ http.ResponseWriter, r *http.Request, _ http.Handler) { <-r.Context().Done() })
	options.RequestTimeout = 50 * time.Millisecond
	for index, err := range callEveryMethod(t.Context(), s3test.OpenBucket(t, options)) {
		assert.ErrorIs(t, err, bucket.ErrUnavailable, "call %d", index)
	}
	assert.NoError(t, s3test.OpenBucket(t, server.Options).Check(t.Context()))
}

func TestWrongSettingIsNamedAndNeverReportedAsAMissingObject(t *testing.T) {
	t.Parallel()
	server := s3test.Start(t)
	webServer := httptest.NewUnstartedServer(http.NotFoundHandler())
	webServer.Config.ErrorLog = log.New(io.Discard, "", 0)
	webServer.StartTLS()
	t.Cleanup(webServer.Close)
	authorities := x509.NewCertPool()
	authorities.AddCert(webServer.Certificate())
	for _, test := range []struct {
		name, expected string
		change         func(*bucket.Options)
	}{
		{"bucket", "check the bucket's name", func(o *bucket.Options) { o.Bucket = "other" }},
		{"access key ID", "check the credentials", func(o *bucket.Options) { o.AccessKeyID = "GK" + strings.Repeat("0", 24) }},
		{"secret", "check the credentials", func(o *bucket.Options) { o.SecretAccessKey += "0" }},
		{"swapped", "check the credentials", func(o *bucket.Options) { o.AccessKeyID, o.SecretAccessKey = o.SecretAccessKey, o.AccessKeyID }},
		{"certificate", "certificate authority", func(o *bucket.Options) { o.Endpoint = webServer.URL }},
		{"web server", "no S3 response", func(o *bucket.Options) { o.Endpoint, o.RootCAs = webServer.URL, authorities }},
	} {
		options := server.Options
		test.change(&options)
		for index, err := range callEveryMethod(t.Context(), s3test.OpenBucket(t, options)) {
			if assert.ErrorIs(t, err, bucket.ErrMisconfigured, "%s, call %d", test.name, index) {
				assert.ErrorContains(t, err, test.expected)
				assert.NotContains(t, err.Error(), server.Options.SecretAccessKey)
			}
		}
	}
	options := server.Options
	options.Region = "other"
	if err := s3test.OpenBucket(t, options).Check(t.Context()); err != nil { // SeaweedFS accepts any region.
		assert.ErrorContains(t, err, `check the endpoint and the region "other"`)
	}
}

// Garage answers in this way. The ID is the secret if the two settings were swapped.
func TestErrorOmitsAnAccessKeyIDThatTheServerRepeats(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "<Error><Code>AccessDenied</Code><Message>No such key: hunter2</Message></Error>", http.StatusForbidden)
	}))
	defer server.Close()
	err := s3test.OpenBucket(t, bucket.Options{Endpoint: server.URL, Bucket: "footage", Region: "local", AccessKeyID: "hunter2",
		SecretAccessKey: "id"}).Check(t.Context())
	require.ErrorContains(t, err, "No such key")
	assert.NotContains(t, err.Error(), "hunter2")
}

func TestInvalidEndpointIsRefusedWithoutRepeatingItsPassword(t *testing.T) {
	for _, endpoint := range []string{"", "s3.example.org", "ftp://s3.example.org", "https://", "https://s3.example.org/bucket",
		"https://s3.example.org?a=b", "https://user:hunter2@s3.example.org", "https://user:hunter2@%"} {
		_, err := bucket.ParseEndpoint(endpoint)
		require.ErrorContains(t, err, "endpoint must be", endpoint)
		assert.NotContains(t, err.Error(), "hunter2")
	}
}

func TestCheckRefusesLifecycleRulesThatRemoveObjects(t *testing.T) {
	t.Parallel()
	server := s3test.Start(t)
	const enabled = "<Status>Enabled</Status>"
	const offline = "<Transition><Days>90</Days><StorageClass>DEEP_ARCHIVE</StorageClass></Transition>"
	for rule, isRefused := range map[string]bool{
		enabled + "<Expiration><Days>400</Days></Expiration>":                                                     true,
		enabled + "<Expiration><Date>2040-01-01T00:00:00Z</Date></Expiration>":                                    true,
		enabled + "<Transition><Days>9</Days><StorageClass>GLACIER</StorageClass></Transition>":                   true,
		enabled + "<Transition><Days>9</Days><StorageClass>GLACIER_IR</StorageClass></Transition>":                false,
		enabled + "<NoncurrentVersionExpiration><NoncurrentDays>9</NoncurrentDays></NoncurrentVersionExpiration>": false,
		enabled + offline + "<Transition><Days>30</Days><StorageClass>STANDARD_IA</StorageClass></Transition>":    true,
		"<Status>Disabled</Status><Expiration><Days>400</Days></Expiration>":                                      false,
	} {
		err := s3test.OpenBucket(t, startProxy(t, server.Options, func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			if !r.URL.Query().Has("lifecycle") {
				next.ServeHTTP(w, r)
				return
			}
			fmt.Fprintf(w, "<LifecycleConfiguration><Rule><ID>cleanup</ID>%s</Rule></LifecycleConfiguration>", rule)
		})).Check(t.Context())
		if isRefused {
			assert.ErrorIs(t, err, bucket.ErrMisconfigured, rule)
			assert.ErrorContains(t, err, `lifecycle rule "cleanup"`)
		} else {
			assert.NoError(t, err, rule)
		}
	}
}
