// Package archive keeps footage in a bucket, as immutable encrypted objects and a log of manifests from which each node
// derives the index of its subcluster's cameras. Its methods are the steps of upload, eviction, deletion and verification; package recording
// schedules them. Any node may run any step at any time, and may crash within it.
//
// It imports media, store, control, restore, diskcall, pebblemonitor and bucket. Archive is safe for concurrent use. Run owns the
// goroutines that probe the bucket and follow the log.
//
// The keys of a cluster begin with a name that is derived from its secret:
//
//	CLUSTER/GENERATION.generation                     empty; identifies the bucket
//	CLUSTER/GENERATION.superseded                     another generation has inherited this one
//	CLUSTER/GENERATION/objects/CAMERA/DAY/END-RANDOM  a store.Pack
//	CLUSTER/GENERATION/manifests/NUMBER               a manifest
//	CLUSTER/GENERATION/policies/RANDOM[.copy]         holds, retention rules and cameras
package archive

import (
	"cmp"
	"context"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/hex"
	"errors"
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
	// tableTimeout limits the two requests for the table of an object.
	tableTimeout          = 2 * MaxRequestLatency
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
	Self    control.NodeID
	// AdvanceCounters raises the epochs and camera IDs in Control past those that were issued before it was rolled back by
	// at most elapsed.
	AdvanceCounters func(ctx context.Context, elapsed time.Duration) error
	// IsQuarantined, unless nil, reports whether the cluster may only read the bucket.
	IsQuarantined func() bool
	// DeletionDelay is the time from the announcement of a deletion to its tombstone. With 0 there is no announcement.
	DeletionDelay time.Duration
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
	nodes   *control.NodeTable
	// indexWriter is held, also during requests, by the one caller that changes the index.
	indexWriter *semaphore.Weighted
	// comparison is the progress of an unfinished Compare.
	comparison                    *comparison
	suspects                      suspectSet
	orphans                       orphanSet
	checkErr, probeErr, followErr latestError
	writes                        writeHealth
	// disputedObject is one that this node found missing, and another did not.
	disputedObject atomic.Pointer[ObjectID]
	// hasSkippedManifest is set once this process has taken a manifest for lost.
	hasSkippedManifest atomic.Bool
	// policyDigest is that of the last argument of SavePolicy.
	policyDigest atomic.Pointer[[sha256.Size]byte]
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
		orphans: orphanSet{byCamera: map[media.CameraID][]*Object{}},
	}
	a.root, a.cipher = deriveKeys(config.Secret)
	a.nodes, a.index.isIndexerOf = control.NewNodeTable(config.Control, config.Logger, nil), a.isIndexerOf
	a.heads = control.NewTable(control.TableConfig[head]{Store: config.Control, Schema: headSchema, Logger: config.Logger})
	a.backups = control.NewTable(control.TableConfig[control.Backup]{Store: config.Control, Schema: control.BackupSchema, Logger: config.Logger})
	if config.IsQuarantined == nil {
		a.config.IsQuarantined = func() bool { return false }
	}
	if config.Bucket == nil {
		a.config.Bucket, a.config.CheckBucket = noBucket{}, func(context.Context) error { return nil }
		a.probeErr.store(ErrNoBucket)
	}
	return a
}

// Run keeps the index current and probes the bucket at the given interval, until ctx ends.
func (a *Archive) Run(ctx context.Context, interval time.Duration) {
	var group sync.WaitGroup
	defer group.Wait()
	for _, probe := range []func(context.Context){a.probeReads, a.probeWrites, a.detectOtherWriter} {
		group.Go(func() {
			for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, interval) == nil {
				probe(ctx)
			}
		})
	}
	group.Go(func() {
		for pause := time.Duration(0); wait.Sleep(ctx, pause) == nil; {
			err := a.config.CheckBucket(ctx)
			if pause = checkInterval; err != nil {
				pause = interval
			}
			a.checkErr.store(err)
		}
	})
	changed := make(chan struct{}, 1)
	defer a.config.Control.Watch(HeadKey, func(control.Update) { wait.Notify(changed) })()
	for synced := control.Revision(0); ctx.Err() == nil; {
		if row := a.getCachedHead(); row.Value.Generation != 0 {
			err := a.updateIndex(ctx, row, false)
			// After a power loss the bucket may be absent, and only it has the manifests before the newest.
			if a.followErr.store(err); err == nil && synced != row.Revision && a.index.syncWrites() == nil {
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
	a.nodes.Close()
	a.index.close()
}

// IsQuarantined is Config.IsQuarantined.
func (a *Archive) IsQuarantined() bool { return a.config.IsQuarantined() }

// Status is what one node knows of the archive. Its counts and comparisons are those of the node's subcluster.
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
	// Error says why the node cannot use the bucket or its index, and WriteError why it can only read.
	Error, WriteError string
	// IsRefused is set if the bucket is unfit, or not the one that holds the archive. An outage does not clear it.
	IsRefused bool
}

// GetStatus answers from memory.
func (a *Archive) GetStatus() Status {
	h, state, probeErr, followErr := a.getCachedHead().Value, a.index.getState(), a.probeErr.load(), a.followErr.load()
	compared := h.listComparisons()[a.getSubcluster()]
	status := Status{
		Totals: state.Totals, UnreadableObjectCount: a.suspects.countUnreadable(),
		HasIndex:   followErr == nil && state.isCompleteFor(h) && a.index.isOnWorkingDisk(),
		IsReadable: probeErr == nil, NeedsComparison: state.GapCount > 0,
		KeyInBackup: a.backups.Len() > 0, AwaitsTakeOver: h.awaitsTakeOver(), UncomparedSince: cmp.Or(compared.StartedAt, h.getUncomparedSince()),
	}
	if compared.RequestCount == h.ComparisonRequestCount {
		status.ComparedAt = compared.StartedAt
	}
	if err := cmp.Or(a.checkErr.load(), probeErr, followErr); err != nil && a.HasBucket() {
		status.Error = err.Error()
		status.IsRefused = errors.Is(err, bucket.ErrMisconfigured) || a.checkErr.isMisconfigured.Load() || a.probeErr.isMisconfigured.Load()
	}
	if err := cmp.Or(a.writes.putErr.load(), a.writes.deleteErr.load()); err != nil {
		status.WriteError = err.Error()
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
