package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"syscall"

	"filippo.io/age"

	"example.com/fieldcam/internal/archive/bucket"
	"example.com/fieldcam/internal/store"
)

const (
	// tailBytes usually includes the table, so that it takes no request of its own.
	tailBytes = 256 << 10
	// Each further request reads twice as many of age's 64 KiB chunks, between these limits.
	minReadAheadChunks = 4
	maxReadAheadChunks = 16
)

var errRequestFailed = errors.New("request to the bucket failed")

// rangeReader is an io.ReaderAt on an object, with read-ahead, for one goroutine.
type rangeReader struct {
	ctx    context.Context
	bucket bucket.Bucket
	key    string
	size   int64

	window       []byte
	windowOffset int64
	chunkCount   int64
	// err is the first error of a request. ReadAt returns errRequestFailed for it, since a wrapped io.EOF would pass for
	// a truncated file.
	err error
}

func (r *rangeReader) ReadAt(buffer []byte, offset int64) (int, error) {
	end := min(offset+int64(len(buffer)), r.size)
	if offset >= end {
		return 0, io.EOF
	}
	if r.err == nil && (offset < r.windowOffset || end > r.windowOffset+int64(len(r.window))) {
		r.windowOffset = offset
		if tailOffset := max(r.size-tailBytes, 0); offset >= tailOffset {
			r.windowOffset, end = tailOffset, r.size
		} else if isHeader := offset == 0; !isHeader {
			r.chunkCount = min(max(2*r.chunkCount, minReadAheadChunks), maxReadAheadChunks)
			end = min(offset+r.chunkCount*int64(len(buffer)), r.size)
		}
		r.window, r.err = r.bucket.Get(r.ctx, r.key, r.windowOffset, end-r.windowOffset)
	}
	if r.err != nil {
		return 0, errRequestFailed
	}
	if count := copy(buffer, r.window[offset-r.windowOffset:]); count < len(buffer) {
		return count, io.EOF
	}
	return len(buffer), nil
}

// decryptedFile reports a chunk that fails authentication as the store expects an unreadable sector.
type decryptedFile struct{ io.ReaderAt }

func (f decryptedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.ReaderAt.ReadAt(buffer, offset)
	if err != nil && !errors.Is(err, errRequestFailed) {
		err = errors.Join(err, syscall.EIO)
	}
	return count, err
}

// usePack opens an object and calls use, whose error it returns.
func (a *Archive) usePack(ctx context.Context, id ObjectID, size int64, use func(*store.Pack) error) error {
	reader := &rangeReader{ctx: ctx, bucket: a.config.Bucket, key: a.formatObjectKey(id), size: size}
	var pack *store.Pack
	decrypted, size, err := age.DecryptReaderAt(reader, size, a.cipher.identity)
	if err != nil {
		err = fmt.Errorf("%w: %w", store.ErrCorrupt, err)
	} else if pack, err = store.OpenPack(decryptedFile{decrypted}, size, id.Camera, id.Random); err == nil {
		err = use(pack)
	}
	if err != nil {
		return fmt.Errorf("read object %q: %w", reader.key, cmp.Or(reader.err, err))
	}
	return nil
}

// readObject is usePack for an object of the index, which it has inspected if the bucket fails to deliver it.
func (a *Archive) readObject(ctx context.Context, object *Object, use func(*store.Pack) error) error {
	if err := a.probeErr.load(); err != nil {
		return err
	}
	return a.reportFailure(ctx, object.ID, a.usePack(ctx, object.ID, object.Size, use))
}

func (a *Archive) checkSize(ctx context.Context, object *Object) error {
	key := a.formatObjectKey(object.ID)
	size, err := a.config.Bucket.Stat(ctx, key)
	if err == nil && size != object.Size {
		return fmt.Errorf("object %q has %d bytes, expected %d: %w", key, size, object.Size, store.ErrCorrupt)
	}
	return err
}

// reportFailure returns err, and has the object inspected if err is the bucket's.
func (a *Archive) reportFailure(ctx context.Context, id ObjectID, err error) error {
	if isLoss(err) || ctx.Err() == nil && (errors.Is(err, bucket.ErrUnavailable) || errors.Is(err, bucket.ErrMisconfigured)) {
		a.suspects.addObject(id, 0)
	}
	return err
}
