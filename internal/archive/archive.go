// Package archive keeps footage in a bucket, as immutable encrypted objects and a log of manifests from which each node
// derives its own index. Its methods are the steps of upload, eviction, deletion and verification; package recording
// schedules them. Any node may run any step at any time, and may crash within it.
//
// It imports media, store, control, diskcall, pebblemonitor and bucket. Archive is safe for concurrent use. Run owns the
// goroutines that probe the bucket and follow the log.
//
// The keys of a cluster begin with a name that is derived from its secret:
//
//	CLUSTER/GENERATION.generation                     empty; identifies the bucket
//	CLUSTER/GENERATION/objects/CAMERA/DAY/END-RANDOM  a store.Pack
//	CLUSTER/GENERATION/manifests/NUMBER               a manifest
//	CLUSTER/GENERATION/policies/RANDOM                holds, retention rules and cameras
package archive

import (
	"cmp"
	"context"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"example.com/fieldcam/internal/archive/bucket"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/diskcall"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/wait"
)

const (
	// probeTimeout is the time without an answer after which archived footage is unavailable.
	probeTimeout          = 5 * time.Second
	checkInterval         = time.Hour
	maxConcurrentRequests = 8
)

// Config configures an Archive.
type Config struct {
	// Bucket is nil on a node without the setting, whose index still tells which footage is archived.
	Bucket bucket.Bucket
	// CheckBucket fails if the bucket is unfit, as with a lifecycle rule that expires objects. Nothing is evicted then.
	CheckBucket func(context.Context) error
	// Secret is a value that every backup of the cluster contains. The archive's key and name derive from it.
	Secret  []byte
	Control control.Store
	// Store supplies the frames. The index is in one of its data directories, on FS.
	Store  *store.Store
	FS     vfs.FS
	Logger *slog.Logger
}

// Archive is one node's access to the cluster's archive.
type Archive struct {
	config Config
	// root is the prefix of all keys of the cluster.
	root    string
	cipher  cipher
	index   index
	heads   *control.Table[head]
	backups *control.Table[control.Backup]
	// indexWriter is held, also during requests, by the one caller that changes the index.
	indexWriter *semaphore.Weighted
	// comparison is the progress of an unfinished Compare.
	comparison                    *comparison
	suspects                      suspectSet
	checkErr, probeErr, followErr atomic.Pointer[error]
}

func deriveKeys(secret []byte) (root string, _ cipher) {
	derive := func(purpose string, size int) string {
		key, _ := hkdf.Key(sha256.New, secret, nil, "fieldcam archive "+purpose, size) // fails only for a size above 8 KiB
		return hex.EncodeToString(key)
	}
	return derive("name", 8) + "/", newCipher(derive("key", 32))
}

// New returns an Archive. It does no I/O.
func New(config Config) *Archive {
	a := &Archive{
		config:      config,
		index:       index{fs: cmp.Or(config.FS, diskcall.DefaultFS), store: config.Store, logger: config.Logger},
		indexWriter: semaphore.NewWeighted(1), suspects: suspectSet{failureCounts: map[ObjectID]int{}},
	}
	a.root, a.cipher = deriveKeys(config.Secret)
	a.heads = control.NewTable(control.TableConfig[head]{Store: config.Control, Schema: headSchema, Logger: config.Logger})
	a.backups = control.NewTable(control.TableConfig[control.Backup]{Store: config.Control, Schema: control.BackupSchema, Logger: config.Logger})
	a.checkErr.Store(new(error))
	a.probeErr.Store(new(error))
	a.followErr.Store(new(error))
	if config.Bucket == nil {
		a.config.Bucket, a.config.CheckBucket = noBucket{}, func(context.Context) error { return nil }
		a.probeErr.Store(&ErrNoBucket)
	}
	return a
}

// Run keeps the index current and probes the bucket at the given interval, until ctx ends.
func (a *Archive) Run(ctx context.Context, interval time.Duration) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() {
		for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, interval) == nil {
			a.probeErr.Store(new(a.probeBucket(ctx, a.getCachedHead().Value)))
		}
	})
	group.Go(func() {
		for pause := time.Duration(0); wait.Sleep(ctx, pause) == nil; {
			err := a.config.CheckBucket(ctx)
			if pause = checkInterval; err != nil {
				pause = interval
			}
			a.checkErr.Store(&err)
		}
	})
	changed := make(chan struct{}, 1)
	defer a.config.Control.Watch(HeadKey, func(control.Update) { wait.Notify(changed) })()
	for synced := control.Revision(0); ctx.Err() == nil; {
		if row := a.getCachedHead(); row.Value.Generation != 0 {
			err := a.updateIndex(ctx, row, false)
			// After a power loss the bucket may be absent, and only it has the manifests before the newest.
			if a.followErr.Store(&err); err == nil && synced != row.Revision && a.index.syncWrites() == nil {
				synced = row.Revision
			}
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-time.After(interval):
		}
	}
}

// Close releases the index, after all other calls have returned.
func (a *Archive) Close() {
	a.heads.Close()
	a.backups.Close()
	a.index.close()
}

// probeBucket fails unless the bucket answers and is the one that holds the archive of h.
func (a *Archive) probeBucket(ctx context.Context, h head) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	generation := h.Generation
	if h.Number == 0 && len(h.Inherited) > 0 {
		generation = h.Inherited[0].Generation
	}
	key := a.formatMarkerKey(generation)
	switch _, err := a.config.Bucket.Stat(ctx, key); {
	case !errors.Is(err, bucket.ErrNotFound):
		return err
	case h.isEmpty():
		return nil
	}
	return fmt.Errorf("%w: the bucket lacks the empty object %q, so it is not the one that holds this cluster's archive", bucket.ErrMisconfigured, key)
}

// classifyLoss reports whether err proves that a key is missing or damaged, and otherwise returns it. A key is not
// missing because a wrong bucket lacks it.
func (a *Archive) classifyLoss(ctx context.Context, h head, err error) (isLost bool, _ error) {
	if !isLoss(err) {
		return false, err
	}
	err = a.probeBucket(ctx, h)
	return err == nil, err
}

func isLoss(err error) bool {
	return errors.Is(err, bucket.ErrNotFound) || errors.Is(err, store.ErrCorrupt)
}

// Status is what one node knows of the archive.
type Status struct {
	Totals
	// UnreadableObjectCount counts the objects for which the server keeps failing without stating that they are missing.
	UnreadableObjectCount int64
	// HasIndex is set if the node can tell what the archive holds, and IsReadable if it reaches the bucket.
	HasIndex, IsReadable bool
	// NeedsComparison is set if the index lacks a manifest, which only Compare on this node repairs.
	NeedsComparison             bool
	KeyInBackup, AwaitsTakeOver bool
	ComparedAt                  media.Timestamp
	// UncomparedSince is the start of the last complete comparison, even while another is requested, or of the generation.
	UncomparedSince media.Timestamp
	Error           string
}

// GetStatus answers from memory.
func (a *Archive) GetStatus() Status {
	h, state, probeErr, followErr := a.getCachedHead().Value, a.index.getState(), *a.probeErr.Load(), *a.followErr.Load()
	status := Status{
		Totals: state.Totals, UnreadableObjectCount: a.suspects.countUnreadable(),
		HasIndex:   followErr == nil && state.isCompleteFor(h) && a.index.isOnWorkingDisk(),
		IsReadable: probeErr == nil, NeedsComparison: state.GapCount > 0,
		KeyInBackup: a.backups.Len() > 0, AwaitsTakeOver: len(h.Inherited) > 0 && !h.IsTakenOver, UncomparedSince: h.getUncomparedSince(),
	}
	if !h.IsComparisonRequested {
		status.ComparedAt = h.ComparedAt
	}
	if err := cmp.Or(*a.checkErr.Load(), probeErr, followErr); err != nil && a.HasBucket() {
		status.Error = err.Error()
	}
	return status
}

// runConcurrently calls run for the indexes [0, count) until one call fails.
func runConcurrently(ctx context.Context, count int, run func(context.Context, int) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRequests)
	for i := 0; i < count && groupCtx.Err() == nil; i++ {
		group.Go(func() error { return run(groupCtx, i) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}
