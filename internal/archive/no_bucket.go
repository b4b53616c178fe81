package archive

import (
	"context"
	"errors"
	"io"
	"iter"
	"time"

	"example.com/fieldcam/internal/archive/bucket"
)

// ErrNoBucket is the error of every request without Config.Bucket.
var ErrNoBucket = errors.New("the node has no archive setting")

type noBucket struct{}

func (noBucket) Put(context.Context, string, io.Reader) error              { return ErrNoBucket }
func (noBucket) Get(context.Context, string, int64, int64) ([]byte, error) { return nil, ErrNoBucket }
func (noBucket) Stat(context.Context, string) (int64, error)               { return 0, ErrNoBucket }
func (noBucket) Delete(context.Context, string) error                      { return ErrNoBucket }
func (noBucket) AbortUploads(context.Context, string, time.Time) error     { return ErrNoBucket }

func (noBucket) List(context.Context, bucket.Query) iter.Seq2[bucket.Entry, error] {
	return func(yield func(bucket.Entry, error) bool) { yield(bucket.Entry{}, ErrNoBucket) }
}

// HasBucket reports whether Config.Bucket is set.
func (a *Archive) HasBucket() bool { return a.config.Bucket != noBucket{} }
