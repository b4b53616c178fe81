package management

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
	"example.com/fieldcam/internal/wire"
)

const (
	// maxDownloads limits the cameras whose reads one node serves at once, and readQueueLength the reads of each.
	maxDownloads    = 4096
	readQueueLength = 32
	// maxFileChunksPerSecond is 65 Mbit/s, for all cameras of a node. Desired states are small, and exempt.
	maxFileChunksPerSecond = 8000
	maxFileChunkBurst      = 8 * wire.ReadChunkCount
	// chunkInterval paces each camera at up to 16 Mbit/s, so that its chunks leave room for acks in the queue of a TLS connection.
	chunkInterval = 500 * time.Microsecond
	// maxReadAge drops a read that has waited for so long that the agent has repeated it.
	maxReadAge = time.Second
	// fileIdleTimeout is how long a file stays open for the next read.
	fileIdleTimeout = time.Second
)

type queuedRead struct {
	wire.Read
	arrivedAt time.Time
}

// download serves the reads of one camera's agent in their order.
type download struct {
	camera media.CameraID
	reads  chan queuedRead
	// file is open for the transfer fileID if its Content is not nil. Both belong to the download's goroutine.
	file   File
	fileID wire.ReadID
}

// Run serves the agents' reads until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	var servers sync.WaitGroup
	defer servers.Wait()
	for {
		select {
		case d := <-s.newDownloads:
			servers.Go(func() { s.serveReads(ctx, d) })
		case <-ctx.Done():
			return nil
		}
	}
}

func (s *Service) queueRead(camera media.CameraID, read wire.Read) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	d := s.downloads[camera]
	if d == nil && len(s.downloads) < maxDownloads {
		d = &download{camera: camera, reads: make(chan queuedRead, readQueueLength)}
		s.downloads[camera] = d
		s.newDownloads <- d
	}
	if d == nil || len(d.reads) == readQueueLength {
		s.droppedCount.Inc()
	} else {
		d.reads <- queuedRead{read, time.Now()}
	}
}

func (s *Service) removeIdleDownload(d *download) (isRemoved bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isRemoved = len(d.reads) == 0; isRemoved {
		delete(s.downloads, d.camera)
	}
	return isRemoved
}

func (s *Service) serveReads(ctx context.Context, d *download) {
	defer d.closeFile()
	for d.file.Content != nil || !s.removeIdleDownload(d) {
		select {
		case read := <-d.reads:
			if time.Since(read.arrivedAt) > maxReadAge {
				s.droppedCount.Inc()
			} else if err := s.serveRead(ctx, d, &read.Read); err != nil && ctx.Err() == nil {
				s.config.Agents.SendChunk(d.camera, wire.NewFailedChunk(read.ID, err))
			}
		case <-time.After(fileIdleTimeout):
			d.closeFile()
		case <-ctx.Done():
			return
		}
	}
}

func (d *download) closeFile() {
	if d.file.Close != nil {
		d.file.Close()
	}
	d.file = File{}
}

func (s *Service) serveRead(ctx context.Context, d *download, read *wire.Read) (err error) {
	file, isDocument := s.findDocument(d.camera, read.Name)
	if !isDocument {
		if file, err = s.openFile(ctx, d, read); err != nil {
			return err
		}
	}
	offsets := read.ListOffsets(file.Size)
	if !isDocument {
		if err := s.fileLimiter.WaitN(ctx, len(offsets)); err != nil {
			return err
		}
	}
	for _, offset := range offsets {
		data := make([]byte, min(max(file.Size-offset, 0), wire.ChunkSize))
		if count, err := file.Content.ReadAt(data, offset); count < len(data) {
			return fmt.Errorf("read %q at offset %d: %w", read.Name, offset, err)
		}
		s.servedBytes.Add(float64(len(data)))
		s.config.Agents.SendChunk(d.camera, wire.Chunk{ID: read.ID, Offset: offset, Size: file.Size, Version: file.Version, Data: data})
	}
	return wait.Sleep(ctx, time.Duration(len(offsets))*chunkInterval)
}

func (s *Service) findDocument(camera media.CameraID, name string) (_ File, isFound bool) {
	for topic, source := range s.topics {
		if source.GetDocument != nil && name == wire.Topic(topic).GetDocumentName() {
			revision, document := source.GetDocument(camera)
			return File{Content: bytes.NewReader(document), Size: int64(len(document)), Version: revision}, true
		}
	}
	return File{}, false
}

func (s *Service) openFile(ctx context.Context, d *download, read *wire.Read) (File, error) {
	if d.file.Content != nil && d.fileID == read.ID {
		return d.file, nil
	}
	d.closeFile()
	for prefix, open := range s.fileOpeners {
		if name, hasPrefix := strings.CutPrefix(read.Name, prefix); hasPrefix {
			file, err := open(ctx, d.camera, name)
			if err == nil {
				d.file, d.fileID = file, read.ID
			}
			return file, err
		}
	}
	return File{}, fmt.Errorf("the cluster has no file %q", read.Name)
}
