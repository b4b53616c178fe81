package bucket

import (
	"context"
	"io"
	"time"

	"github.com/minio/minio-go/v7"
)

// Put implements Bucket. The request's signature covers Content-MD5, so the payload needs no SHA-256.
func (s *S3) Put(ctx context.Context, key string, content io.Reader) error {
	if !s.isChecked.Load() {
		if err := s.Check(ctx); err != nil {
			return err
		}
	}
	s.chunks.addUser()
	defer s.chunks.removeUser()
	buffer := &part{pool: &s.chunks}
	defer buffer.release()
	if err := buffer.fill(content); err != nil {
		return err
	} else if buffer.size == PartSize {
		return s.putParts(ctx, key, buffer, content)
	}
	_, err := s.client.PutObject(ctx, s.name, key, buffer.newReader(), buffer.size, buffer.computeMD5(), "",
		minio.PutObjectOptions{DisableContentSha256: true})
	return s.wrapError("put", key, err)
}

// putParts uploads buffer, which is full, and then the rest of content through it.
func (s *S3) putParts(ctx context.Context, key string, buffer *part, content io.Reader) (err error) {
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
	for buffer.size > 0 {
		stored, err := s.client.PutObjectPart(ctx, s.name, key, uploadID, len(parts)+1, buffer.newReader(),
			buffer.size, minio.PutObjectPartOptions{Md5Base64: buffer.computeMD5(), DisableContentSha256: true})
		if err != nil {
			return s.wrapError("put", key, err)
		}
		parts = append(parts, minio.CompletePart{PartNumber: stored.PartNumber, ETag: stored.ETag})
		if err := buffer.fill(content); err != nil {
			return err
		}
	}
	_, err = s.client.CompleteMultipartUpload(ctx, s.name, key, uploadID, parts, minio.PutObjectOptions{})
	return s.wrapError("put", key, err)
}

// AbortUploads implements Bucket.
func (s *S3) AbortUploads(ctx context.Context, prefix string, startedBefore time.Time) error {
	markers := markerSet{}
	for page := (minio.ListMultipartUploadsResult{IsTruncated: true}); page.IsTruncated; {
		err := markers.addMarker(page.NextKeyMarker + page.NextUploadIDMarker)
		if err == nil {
			page, err = s.client.ListMultipartUploads(ctx, s.name, prefix, page.NextKeyMarker, page.NextUploadIDMarker, "", 1000)
		}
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
