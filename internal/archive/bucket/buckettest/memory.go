// Package buckettest provides an in-memory bucket.Bucket for tests.
package buckettest

import (
	"bytes"
	"context"
	"io"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/archive/bucket"
)

// Memory is a bucket.Bucket. The zero value is empty.
type Memory struct {
	// IsDown makes every request fail with bucket.ErrUnavailable.
	IsDown  atomic.Bool
	objects sync.Map
}

func (m *Memory) checkRequest(ctx context.Context) error {
	if m.IsDown.Load() || ctx.Err() != nil {
		return bucket.ErrUnavailable
	}
	return nil
}

// Put implements bucket.Bucket.
func (m *Memory) Put(ctx context.Context, key string, content io.Reader) error {
	data, err := io.ReadAll(content)
	if err == nil {
		if err = m.checkRequest(ctx); err == nil {
			m.objects.Store(key, data)
		}
	}
	return err
}

func (m *Memory) loadObject(ctx context.Context, key string) ([]byte, error) {
	if err := m.checkRequest(ctx); err != nil {
		return nil, err
	}
	if data, exists := m.objects.Load(key); exists {
		return data.([]byte), nil
	}
	return nil, bucket.ErrNotFound
}

// Get implements bucket.Bucket.
func (m *Memory) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	data, err := m.loadObject(ctx, key)
	if length == bucket.ToEnd {
		length = int64(len(data)) - offset
	}
	if err != nil {
		return nil, err
	} else if length < 0 || offset+length > int64(len(data)) {
		return nil, bucket.ErrUnavailable
	}
	return bytes.Clone(data[offset:][:length]), nil
}

// Stat implements bucket.Bucket.
func (m *Memory) Stat(ctx context.Context, key string) (int64, error) {
	data, err := m.loadObject(ctx, key)
	return int64(len(data)), err
}

// List implements bucket.Bucket.
func (m *Memory) List(ctx context.Context, query bucket.Query) iter.Seq2[bucket.Entry, error] {
	return func(yield func(bucket.Entry, error) bool) {
		if err := m.checkRequest(ctx); err != nil {
			yield(bucket.Entry{}, err)
			return
		}
		sizes := map[string]int64{}
		for key, data := range m.objects.Range {
			rest, hasPrefix := strings.CutPrefix(key.(string), query.Prefix)
			if !hasPrefix || key.(string) <= query.StartAfter {
				continue
			}
			if directory, _, isNested := strings.Cut(rest, "/"); isNested && query.IsDelimited {
				sizes[query.Prefix+directory+"/"] = 0
			} else {
				sizes[key.(string)] = int64(len(data.([]byte)))
			}
		}
		for _, key := range slices.Sorted(maps.Keys(sizes)) {
			if !yield(bucket.Entry{Key: key, Size: sizes[key]}, nil) {
				return
			}
		}
	}
}

// Delete implements bucket.Bucket.
func (m *Memory) Delete(ctx context.Context, key string) error {
	err := m.checkRequest(ctx)
	if err == nil {
		m.objects.Delete(key)
	}
	return err
}

// AbortUploads implements bucket.Bucket. Put leaves no parts.
func (m *Memory) AbortUploads(ctx context.Context, _ string, _ time.Time) error {
	return m.checkRequest(ctx)
}

// ListKeys returns the sorted keys that contain substring.
func (m *Memory) ListKeys(substring string) (keys []string) {
	for key := range m.objects.Range {
		if strings.Contains(key.(string), substring) {
			keys = append(keys, key.(string))
		}
	}
	slices.Sort(keys)
	return keys
}

// Clone returns a bucket with the present objects of m.
func (m *Memory) Clone() *Memory {
	clone := &Memory{}
	for key, data := range m.objects.Range {
		clone.objects.Store(key, data)
	}
	return clone
}
