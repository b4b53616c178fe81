package bucket

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
)

// PartSize is the size of an upload's parts, the minimum that S3 allows. An object has at most 10,000 parts.
const PartSize = 5 << 20

var partBuffers = sync.Pool{New: func() any { return new([PartSize]byte) }}

// Put implements Bucket. The request's signature covers Content-MD5, so the payload needs no SHA-256.
func (s *S3) Put(ctx context.Context, key string, content io.Reader) error {
	if !s.isChecked.Load() {
		if err := s.Check(ctx); err != nil {
			return err
		}
	}
	buffer := partBuffers.Get().(*[PartSize]byte)
	part, err := readPart(key, content, buffer[:])
	switch {
	case err != nil:
	case len(part) < PartSize:
		_, err = s.client.PutObject(ctx, s.name, key, bytes.NewReader(part), int64(len(part)), computeMD5(part), "",
			minio.PutObjectOptions{DisableContentSha256: true})
		err = s.wrapError("put", key, err)
	default:
		err = s.putParts(ctx, key, part, content)
	}
	// After a failed request, the HTTP transport may still be reading the buffer.
	if err == nil {
		partBuffers.Put(buffer)
	}
	return err
}

// putParts uploads part, which has PartSize bytes, and then the rest of content through the same buffer.
func (s *S3) putParts(ctx context.Context, key string, part []byte, content io.Reader) (err error) {
	uploadID, err := s.client.NewMultipartUpload(ctx, s.name, key, minio.PutObjectOptions{})
	if err != nil {
		return s.wrapError("put", key, err)
	}
	defer func() {
		if err != nil {
			// If this fails too, the parts remain until AbortUploads.
			_ = s.client.AbortMultipartUpload(ctx, s.name, key, uploadID)
		}
	}()
	var parts []minio.CompletePart
	for len(part) > 0 {
		stored, err := s.client.PutObjectPart(ctx, s.name, key, uploadID, len(parts)+1, bytes.NewReader(part),
			int64(len(part)), minio.PutObjectPartOptions{Md5Base64: computeMD5(part), DisableContentSha256: true})
		if err != nil {
			return s.wrapError("put", key, err)
		}
		parts = append(parts, minio.CompletePart{PartNumber: stored.PartNumber, ETag: stored.ETag})
		if part, err = readPart(key, content, part[:PartSize]); err != nil {
			return err
		}
	}
	_, err = s.client.CompleteMultipartUpload(ctx, s.name, key, uploadID, parts, minio.PutObjectOptions{})
	return s.wrapError("put", key, err)
}

// readPart fills buffer unless content ends. io.ReadFull would not distinguish that end from an
// io.ErrUnexpectedEOF of content, and a truncated object would be stored.
func readPart(key string, content io.Reader, buffer []byte) ([]byte, error) {
	for length := 0; length < len(buffer); {
		count, err := content.Read(buffer[length:])
		length += count
		if err == io.EOF {
			return buffer[:length], nil
		}
		if err != nil {
			return nil, fmt.Errorf("put %q: read the content: %w", key, err)
		}
	}
	return buffer, nil
}

func computeMD5(data []byte) string {
	sum := md5.Sum(data)
	return base64.StdEncoding.EncodeToString(sum[:])
}

// AbortUploads implements Bucket.
func (s *S3) AbortUploads(ctx context.Context, prefix string, startedBefore time.Time) error {
	for page := (minio.ListMultipartUploadsResult{IsTruncated: true}); page.IsTruncated; {
		var err error
		page, err = s.client.ListMultipartUploads(ctx, s.name, prefix, page.NextKeyMarker, page.NextUploadIDMarker, "", 1000)
		if err != nil {
			return s.wrapError("list the uploads under", prefix, err)
		}
		for _, upload := range page.Uploads {
			if upload.Initiated.IsZero() { // SeaweedFS omits it.
				parts, err := s.client.ListObjectParts(ctx, s.name, upload.Key, upload.UploadID, 0, 1)
				if err == nil && len(parts.ObjectParts) > 0 {
					upload.Initiated = parts.ObjectParts[0].LastModified
				}
			}
			if upload.Initiated.IsZero() || !upload.Initiated.Before(startedBefore) {
				continue
			}
			err := s.client.AbortMultipartUpload(ctx, s.name, upload.Key, upload.UploadID)
			if err != nil && minio.ToErrorResponse(err).Code != minio.NoSuchUpload {
				return s.wrapError("abort the upload of", upload.Key, err)
			}
		}
	}
	return nil
}
