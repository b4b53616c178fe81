// Package store keeps one node's copies of recorded frames: append-only segment files with group
// commit, and an on-disk index, in one or more data directories.
//
// It imports diskcall, media and pebblemonitor. All methods of Store are safe for concurrent use. Run owns a writer, a
// maintenance, a scrubbing and a retry goroutine per data directory. A Store on which Run is never called
// does no background work and writes only in Commit, which suits deterministic simulation.
package store

import (
	"cmp"
	"errors"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"example.com/fieldcam/internal/diskcall"
	"example.com/fieldcam/internal/media"
)

// Defaults for the zero values of Config.
const (
	DefaultCommitInterval      = 500 * time.Millisecond
	DefaultBufferBytes         = 256 << 20
	DefaultSegmentBytes        = 2 << 30
	DefaultSegmentDuration     = time.Minute
	DefaultStallTimeout        = 5 * time.Second
	DefaultScrubBytesPerSecond = 16 << 20
	DefaultScrubPause          = 30 * time.Second
)

var (
	// ErrFull means that no working data directory has space above its reserve.
	ErrFull = errors.New("every working data directory is full")
	// ErrBusy means that the write buffer is at its limit, or that every data directory is stalled
	// or has failed.
	ErrBusy = errors.New("the data directories do not keep up with writes")
	// ErrNotStored means that this node has no copy of a requested frame.
	ErrNotStored = errors.New("frame is not stored on this node")
	// ErrCorrupt means that stored bytes fail their checksum or contradict the index.
	ErrCorrupt = errors.New("stored data is corrupt")
)

// Config configures a Store. Only Directories is required.
type Config struct {
	// FS defaults to the operating system's file system.
	FS vfs.FS
	// Directories has one data directory per disk. The store uses the subdirectory "recordings".
	Directories []string
	// ClusterID is written to each new data directory. Open refuses a directory of another cluster,
	// whose camera IDs name other cameras.
	ClusterID string
	// StateDirectory, unless empty, is where the store records how each data directory is mounted. A data directory
	// whose disk is not mounted then counts as failed.
	StateDirectory string
	// OnCommit reports frames passed to Append: with a nil error they are durable, otherwise they
	// are not kept. Every accepted frame is reported, duplicates too. Calls for different data
	// directories may be concurrent. It may call Append and Health.
	OnCommit func([]Commit, error)
	// Now returns cluster time, which dates the arrival of frames and aligns commits. It defaults to the wall clock.
	Now func() media.Timestamp
	// IsQuarantined, unless nil, makes the store refuse frames as a full one does. It must not block.
	IsQuarantined func() bool
	// CommitInterval is the longest time that a frame waits for its group commit to start.
	CommitInterval time.Duration
	// BufferBytes limits the frames that are accepted and not yet durable. Their payloads are
	// referenced, not copied. A commit starts early when a third of the limit is queued.
	BufferBytes int64
	// SegmentBytes and SegmentDuration are the size and age at which a segment is closed. They
	// bound the work of a restart.
	SegmentBytes    int64
	SegmentDuration time.Duration
	// ReservedBytes is the space left free on each disk for the control state and the index. The
	// default is 1 GiB, or 5% of a disk under 20 GiB.
	ReservedBytes int64
	// StallTimeout is the duration of a commit or of one I/O after which its data directory counts as stalled.
	StallTimeout time.Duration
	// ScrubBytesPerSecond limits checksum verification per data directory, and ScrubPause is the
	// idle time before each pass.
	ScrubBytesPerSecond int64
	ScrubPause          time.Duration

	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

func (c Config) withDefaults() Config {
	c.FS = cmp.Or(c.FS, diskcall.DefaultFS)
	if c.Now == nil {
		c.Now = func() media.Timestamp { return media.NewTimestamp(time.Now()) }
	}
	if c.IsQuarantined == nil {
		c.IsQuarantined = func() bool { return false }
	}
	c.Logger = cmp.Or(c.Logger, slog.Default())
	c.CommitInterval = cmp.Or(c.CommitInterval, DefaultCommitInterval)
	c.BufferBytes = cmp.Or(c.BufferBytes, DefaultBufferBytes)
	c.SegmentBytes = cmp.Or(c.SegmentBytes, DefaultSegmentBytes)
	c.SegmentDuration = cmp.Or(c.SegmentDuration, DefaultSegmentDuration)
	c.StallTimeout = cmp.Or(c.StallTimeout, DefaultStallTimeout)
	c.ScrubBytesPerSecond = cmp.Or(c.ScrubBytesPerSecond, DefaultScrubBytesPerSecond)
	c.ScrubPause = cmp.Or(c.ScrubPause, DefaultScrubPause)
	return c
}

// Commit names consecutive frames of one camera that were appended under one epoch.
type Commit struct {
	Camera media.CameraID
	Epoch  media.Epoch
	Range  media.SequenceRange
}

// Health says why a store accepts no frames. It is zero while any data directory is writable.
type Health struct {
	// Stalled is set when every data directory has failed or exceeds Config.StallTimeout.
	Stalled bool
	// Full is set when every working data directory is full.
	Full bool
}

// DiskStatus describes one data directory.
type DiskStatus struct {
	Directory  string `json:"directory"`
	TotalBytes int64  `json:"total_bytes"`
	// FreeBytes excludes the reserve.
	FreeBytes     int64 `json:"free_bytes"`
	RecordedBytes int64 `json:"recorded_bytes"`
	Full          bool  `json:"full"`
	Stalled       bool  `json:"stalled"`
	Failed        bool  `json:"failed"`
	// UnreadableFileCount counts the segment files whose content is unknown because they cannot be read.
	UnreadableFileCount int64 `json:"-" cbor:"unreadable_file_count,omitempty"`
}
