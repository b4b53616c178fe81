// Package desired keeps each camera's settings.Document in the control state.
//
// All methods of Service are safe for concurrent use, and its reads need no quorum. Run owns the goroutine that removes the
// documents of deleted cameras.
package desired

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/settings"
	"example.com/fieldcam/internal/wait"
)

// KeyPrefix precedes a camera's ID in the key of its document.
const KeyPrefix = "settings/cameras/"

const (
	// batchSize keeps a commit of the largest documents, with their audit events, within control.MaxCommitBytes.
	batchSize       = 400
	cleanupInterval = time.Minute
)

var schema = control.Schema[settings.Document]{Prefix: KeyPrefix, Version: 1}

// MergeDocuments is the restore rule. It keeps the later document, which the vehicle may already follow.
var MergeDocuments = schema.NewMergeFunc(func(m *control.Merge[settings.Document]) {
	if m.Other != nil && (m.Current == nil || m.Other.Revision.TimeMs > m.Current.Revision.TimeMs) {
		m.Current = m.Other
	}
})

// Config configures a Service. All fields are required.
type Config struct {
	Store        control.Store
	IsRegistered func(media.CameraID) bool
	// OnChange receives the cameras whose document has changed. It must not block.
	OnChange func([]media.CameraID)
	// IsLeader selects the node that removes documents.
	IsLeader func() bool
	// Now returns the cluster time.
	Now    func() media.Timestamp
	Logger *slog.Logger
}

// Service is one node's view of the documents.
type Service struct {
	config    Config
	stopWatch func()
	// isClean is set while no camera has been deleted since this node removed documents.
	isClean atomic.Bool

	mutex sync.RWMutex // A leaf lock.
	rows  map[media.CameraID]row
}

// row leaves a document encoded, in the bytes that the mirror of the control state holds anyway.
type row struct {
	entry    control.Entry
	revision settings.Revision
}

// New returns a Service that follows the control state until Close.
func New(config Config) *Service {
	s := &Service{config: config, rows: map[media.CameraID]row{}}
	s.stopWatch = config.Store.Watch(KeyPrefix, s.applyUpdate)
	return s
}

// Close stops following the control state.
func (s *Service) Close() { s.stopWatch() }

func (s *Service) applyUpdate(update control.Update) {
	type header struct {
		Revision settings.Revision `json:"revision"`
	}
	cameras := make([]media.CameraID, len(update.Entries))
	for index, entry := range update.Entries {
		id, _ := strconv.ParseUint(entry.Key[len(KeyPrefix):], 10, 32) // No camera has ID 0.
		cameras[index] = media.CameraID(id)
		decoded, err := control.Codec[header]{Version: schema.Version}.Decode(entry.Value)
		if err != nil && entry.Exists() {
			s.config.Logger.Error("ignoring agent settings that cannot be decoded", "key", entry.Key)
		}
		s.mutex.Lock() // The data plane waits for it, so it is taken for each camera.
		if s.rows[cameras[index]] = (row{entry, decoded.Revision}); !entry.Exists() {
			delete(s.rows, cameras[index])
		}
		s.mutex.Unlock()
	}
	if len(cameras) > 0 {
		s.config.OnChange(cameras)
	}
}

func (s *Service) getRow(camera media.CameraID) row {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.rows[camera]
}

// GetRevision returns the revision of camera's document, or zero.
func (s *Service) GetRevision(camera media.CameraID) settings.Revision {
	return s.getRow(camera).revision
}

// GetDocument returns the document of camera, or zero.
func (s *Service) GetDocument(camera media.CameraID) settings.Document {
	return s.getRow(camera).decode()
}

func (r row) decode() settings.Document {
	decoded, _ := schema.DecodeEntry(r.entry) // applyUpdate has logged the error.
	return decoded.Value
}

// ApplyChange gives each of cameras, which are distinct, a new revision with a valid change. After an error, it returns the revisions of
// the first cameras, which have the change. There are none if change does not fit a camera, unless another request has intervened.
func (s *Service) ApplyChange(ctx context.Context, cameras []media.CameraID, change settings.Change) (revisions []settings.Revision, err error) {
	if err := s.config.Store.Sync(ctx); err != nil {
		return nil, err
	}
	timeMs := s.config.Now().Time().UnixMilli()
	for _, camera := range cameras {
		if _, _, err := s.buildDocument(camera, change, timeMs); err != nil {
			return nil, err
		}
	}
	for batch := range slices.Chunk(cameras, batchSize) {
		committed, err := s.commitBatch(ctx, batch, change, timeMs)
		if err != nil {
			return revisions, err
		}
		revisions = append(revisions, committed...)
	}
	return revisions, nil
}

// buildDocument also returns the store's revision of the document that it has changed.
func (s *Service) buildDocument(camera media.CameraID, change settings.Change, timeMs int64) (settings.Document, control.Revision, error) {
	current := s.getRow(camera)
	document, err := current.decode().ApplyChange(change, timeMs)
	if err != nil {
		return document, 0, apierror.Errorf(apierror.Invalid, "camera %d: %v", camera, err)
	}
	return document, current.entry.Revision, nil
}

func (s *Service) commitBatch(ctx context.Context, cameras []media.CameraID, change settings.Change, timeMs int64) ([]settings.Revision, error) {
	for {
		ops, revisions := make([]control.Op, len(cameras)), make([]settings.Revision, len(cameras))
		for index, camera := range cameras {
			document, revision, err := s.buildDocument(camera, change, timeMs)
			if err != nil {
				return nil, err
			}
			ops[index], revisions[index] = schema.PutOp(fmt.Sprint(camera), document).IfRevision(revision), document.Revision
		}
		if _, err := s.config.Store.Commit(ctx, ops...); !errors.Is(err, control.ErrConflict) {
			return revisions, err
		}
		if err := s.config.Store.Sync(ctx); err != nil {
			return nil, err
		}
	}
}

// DescribeOp returns the audit text of a write of a document. It holds no secret.
func DescribeOp(op control.Op) string {
	document, _ := control.Codec[settings.Document]{Version: schema.Version}.Decode(op.Value) // commitBatch has encoded it.
	return fmt.Sprintf("revision %d, with: %s", document.Revision.Number, document.FormatValues())
}

// NoteDeletion says that a camera has been deleted.
func (s *Service) NoteDeletion() { s.isClean.Store(false) }

// Run removes the documents of deleted cameras, which may hold passwords, until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	for wait.Sleep(ctx, cleanupInterval) == nil {
		if !s.config.IsLeader() || s.isClean.Swap(true) {
			continue
		}
		if err := s.removeOrphans(ctx); err != nil {
			s.config.Logger.Debug("cannot remove the settings of deleted cameras yet", "error", err)
			s.NoteDeletion()
		}
	}
	return nil
}

func (s *Service) removeOrphans(ctx context.Context) error {
	var ops []control.Op
	for _, entry := range control.ListEntries(s.config.Store, KeyPrefix) {
		if id, _ := strconv.ParseUint(entry.Key[len(KeyPrefix):], 10, 32); !s.config.IsRegistered(media.CameraID(id)) {
			ops = append(ops, control.Delete(entry.Key).IfRevision(entry.Revision))
		}
	}
	if len(ops) == 0 {
		return nil
	}
	_, err := s.config.Store.CommitEach(ctx, ops)
	return err
}
