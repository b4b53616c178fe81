// Package bucket is the archive's access to one bucket of an S3-compatible server. It uses only what every such
// server implements: no conditional write, no checksum but Content-MD5, no object lock. It imports nothing of the
// product, starts no goroutine, and is safe for concurrent use.
package bucket

import (
	"context"
	"errors"
	"io"
	"iter"
	"time"
)

// Every error of a request wraps exactly one of ErrNotFound, ErrUnavailable and ErrMisconfigured.
var (
	// ErrNotFound means that the server stated that the bucket has no such key. No other error says anything about
	// an object.
	ErrNotFound = errors.New("object not found")
	// ErrUnavailable means that there was no valid response. A Put or Delete may still take effect, also later.
	ErrUnavailable = errors.New("archive unavailable")
	// ErrMisconfigured means that the endpoint, bucket, region, credentials or lifecycle rules must be corrected.
	ErrMisconfigured = errors.New("archive misconfigured")
)

// ErrRangeIgnored accompanies ErrMisconfigured if the endpoint answers a request for a range with something else, as a
// web server's page or a proxy without range requests does.
var ErrRangeIgnored = errors.New("the response is not the requested range of an object")

// ToEnd is the length with which Get reads to the end of the object.
const ToEnd = -1

// Bucket stores objects by key.
type Bucket interface {
	// Put stores everything that content yields before io.EOF, atomically. Any other error of content stores
	// nothing and is returned. A call buffers only what it has read since the last multiple of PartSize: it does not
	// read content while it sends a part.
	Put(ctx context.Context, key string, content io.Reader) error
	// Get returns exactly length bytes from offset, or all from offset if length is ToEnd.
	Get(ctx context.Context, key string, offset, length int64) ([]byte, error)
	// Stat returns the object's size in bytes.
	Stat(ctx context.Context, key string) (int64, error)
	// List yields objects in ascending order of key, and likewise common prefixes; the two kinds are not ordered
	// relative to each other. An incomplete listing ends with an error.
	List(ctx context.Context, query Query) iter.Seq2[Entry, error]
	// Delete removes the object. It succeeds if there is none.
	Delete(ctx context.Context, key string) error
	// AbortUploads discards the parts of the unfinished Put calls under prefix that began before startedBefore, by
	// the server's clock. A crash or an outage leaves such parts, which use space and appear in no listing.
	AbortUploads(ctx context.Context, prefix string, startedBefore time.Time) error
}

// Query selects the keys that begin with Prefix and are greater than StartAfter.
type Query struct {
	Prefix     string
	StartAfter string
	// IsDelimited replaces the keys that have a "/" after Prefix with their common prefixes, which end in that "/".
	IsDelimited bool
}

// Entry is an object or, if Key ends in "/", a common prefix, whose other fields are zero.
type Entry struct {
	Key        string
	Size       int64
	ModifiedAt time.Time
}
