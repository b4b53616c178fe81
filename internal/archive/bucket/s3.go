package bucket

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"iter"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"example.com/fieldcam/internal/envproxy"
)

const (
	defaultRequestTimeout = 30 * time.Second
	// maxAttempts is how often a request is sent if it times out or fails transiently.
	maxAttempts        = 3
	maxIdleConnections = 64
)

// Options are the only source of the server's address and the credentials: the environment is not read.
type Options struct {
	// Endpoint is the server's URL, without a path.
	Endpoint        string
	Bucket          string
	Region          string
	AccessKeyID     string
	SecretAccessKey string
	// RootCAs verify the server's certificate; nil selects the system's.
	RootCAs *x509.CertPool
	// RequestTimeout ends an HTTP request that has made no progress for so long; zero selects 30 s.
	RequestTimeout time.Duration
}

// S3 is a Bucket on an S3-compatible server.
type S3 struct {
	client      *minio.Core
	httpClient  *http.Client
	name        string
	region      string
	accessKeyID string
	// isChecked reports whether the last conclusive Check succeeded.
	isChecked atomic.Bool
	chunks    chunkPool
}

var _ Bucket = (*S3)(nil)

// New validates options. It sends no request; Check does.
func New(options Options) (*S3, error) {
	endpoint, err := ParseEndpoint(options.Endpoint)
	if err != nil {
		return nil, err
	}
	if err := s3utils.CheckValidBucketName(options.Bucket); err != nil {
		return nil, fmt.Errorf("bucket %q: %w", options.Bucket, err)
	}
	if options.Region == "" || options.AccessKeyID == "" || options.SecretAccessKey == "" {
		return nil, errors.New("the region, the access key ID and the secret access key are required")
	}
	httpClient := &http.Client{
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport: &http.Transport{
			Proxy:               envproxy.FindProxy,
			DialContext:         (&net.Dialer{Control: limitUnsentBytes}).DialContext,
			TLSClientConfig:     &tls.Config{RootCAs: options.RootCAs},
			MaxIdleConnsPerHost: maxIdleConnections,
			IdleConnTimeout:     time.Minute,
			DisableCompression:  true,
		},
	}
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds:      credentials.NewStaticV4(options.AccessKeyID, options.SecretAccessKey, ""),
		Secure:     endpoint.Scheme == "https",
		Region:     options.Region,
		Transport:  transport{httpClient, cmp.Or(options.RequestTimeout, defaultRequestTimeout)},
		MaxRetries: maxAttempts,
	})
	if err != nil {
		return nil, fmt.Errorf("endpoint %q: %w", endpoint, err)
	}
	// Otherwise the library replaces a configured Amazon host with its dual-stack one.
	client.SetS3EnableDualstack(false)
	return &S3{client: client, httpClient: httpClient, name: options.Bucket, region: options.Region, accessKeyID: options.AccessKeyID}, nil
}

// ParseEndpoint parses a server's URL. Its error omits the text, which may contain a password.
func ParseEndpoint(text string) (*url.URL, error) {
	endpoint, err := url.Parse(strings.TrimSuffix(text, "/"))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Hostname() == "" ||
		*endpoint != (url.URL{Scheme: endpoint.Scheme, Host: endpoint.Host}) {
		return nil, errors.New("endpoint must be https://HOST[:PORT] or http://HOST[:PORT], without user, path or query")
	}
	return endpoint, nil
}

// Close closes the idle connections.
func (s *S3) Close() { s.httpClient.CloseIdleConnections() }

// Get implements Bucket.
func (s *S3) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	var options minio.GetObjectOptions
	switch {
	case offset < 0 || length < ToEnd:
		return nil, fmt.Errorf("get %q: invalid offset %d or length %d", key, offset, length)
	case length == 0:
		return nil, nil
	case length > 0:
		options.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))
	case offset > 0:
		options.Set("Range", fmt.Sprintf("bytes=%d-", offset))
	}
	body, info, header, err := s.client.GetObject(ctx, s.name, key, options)
	if err != nil {
		return nil, s.wrapError("get", key, err)
	}
	defer body.Close()
	contentRange := header.Get("Content-Range")
	if contentRange == "" && (offset > 0 || length > 0 && info.Size != length) {
		return nil, s.wrapError("get", key, ErrRangeIgnored)
	}
	if info.Size < 0 { // The response has no Content-Length.
		if info.Size = length; length == ToEnd {
			size, err := s.Stat(ctx, key)
			if err != nil {
				return nil, err
			}
			info.Size = max(size-offset, 0)
		}
	}
	if length > 0 && info.Size != length || offset > 0 && !strings.HasPrefix(contentRange, fmt.Sprintf("bytes %d-", offset)) {
		return nil, s.wrapError("get", key, fmt.Errorf("the response to offset %d and length %d has %d bytes and range %q",
			offset, length, info.Size, contentRange))
	}
	data := make([]byte, info.Size)
	if _, err := io.ReadFull(body, data); err != nil {
		return nil, s.wrapError("get", key, err)
	}
	return data, nil
}

// Stat implements Bucket. It reads the first byte, because the response to HEAD does not distinguish a missing
// object from a missing bucket, and a server may answer HEAD from metadata whose data is lost.
func (s *S3) Stat(ctx context.Context, key string) (int64, error) {
	var options minio.GetObjectOptions
	options.Set("Range", "bytes=0-0")
	body, _, header, err := s.client.GetObject(ctx, s.name, key, options)
	if minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable {
		return 0, nil
	}
	if err != nil {
		return 0, s.wrapError("stat", key, err)
	}
	defer body.Close()
	content, err := io.ReadAll(io.LimitReader(body, 2))
	size := uint64(len(content))
	if _, total, isRange := strings.Cut(header.Get("Content-Range"), "/"); isRange && err == nil {
		size, err = strconv.ParseUint(total, 10, 63)
	} else if size > 1 {
		err = ErrRangeIgnored
	}
	return int64(size), s.wrapError("stat", key, err)
}

// markerSet has the markers at which the pages of a listing have started.
type markerSet map[string]bool

// addMarker fails for a repeated marker, with which the listing would never end.
func (s markerSet) addMarker(marker string) error {
	if s[marker] {
		return fmt.Errorf("the truncated listing does not advance past the marker %q", marker)
	}
	s[marker] = true
	return nil
}

// List implements Bucket.
func (s *S3) List(ctx context.Context, query Query) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		options := minio.ListObjectsOptions{Prefix: query.Prefix, StartAfter: query.StartAfter, Recursive: !query.IsDelimited}
		tokens := markerSet{}
		listCtx := withInspector(ctx, func(request *http.Request, _ []byte) error {
			return tokens.addMarker(request.URL.Query().Get("continuation-token"))
		})
		for object := range s.client.ListObjectsIter(listCtx, s.name, options) {
			entry := Entry{Key: object.Key, Size: object.Size, ModifiedAt: object.LastModified}
			if !yield(entry, s.wrapError("list", query.Prefix, object.Err)) || object.Err != nil {
				return
			}
		}
		// The library ends a canceled listing without an error.
		if ctx.Err() != nil {
			yield(Entry{}, s.wrapError("list", query.Prefix, ctx.Err()))
		}
	}
}

// Delete implements Bucket.
func (s *S3) Delete(ctx context.Context, key string) error {
	err := s.wrapError("delete", key, s.client.RemoveObject(ctx, s.name, key, minio.RemoveObjectOptions{}))
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}
