package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/archive/bucket"
	"example.com/fieldcam/internal/archive/bucket/buckettest"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/store"
)

// A fault strikes at one step of an operation. A step is a request, or a change to a file of the store.
type fault string

const (
	crashBefore fault = "crash before a write"
	crashAfter  fault = "crash after a write"
	// lateWrite crashes, and the request takes effect at the next "deliver".
	lateWrite fault = "late write"
	// droppedObject acknowledges the PUT of an object without storing it.
	droppedObject fault = "dropped object"
	// pause lets other actors run before a request.
	pause fault = "pause"
)

var (
	allFaults  = []fault{crashBefore, crashAfter, lateWrite, droppedObject, pause}
	errCrashed = errors.New("the process has crashed")
)

// faultPlan counts down the steps to which its fault applies.
type faultPlan struct {
	fault          fault
	remainingSteps int
	runOthers      func()
}

func (p *faultPlan) hasStruck() bool { return p.remainingSteps < 0 }

// faultyNode is a real store and archive, whose requests and file operations are subject to a faultPlan.
type faultyNode struct {
	*Archive
	world    *world
	cluster  *modelCluster
	uploader *Uploader
	disk     *vfs.MemFS
	// excused are the frames of which the node may have neither a copy nor an archived replacement.
	excused map[frameID]bool
	// isLagging makes the node receive only the first frame of a capture.
	isLagging bool

	// mutex is held during a step, so that a pause stops all requests of the node.
	mutex sync.Mutex
	plan  *faultPlan
	// crashedDisk is not nil after a crash.
	crashedDisk *vfs.MemFS
}

func (n *faultyNode) start(configured *buckettest.Memory) {
	logger := slog.New(slog.DiscardHandler)
	fileSystem := errorfs.Wrap(n.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isStoreFile := strings.Contains(operation.Path, ".segment") || strings.Contains(operation.Path, ".table")
		// The mutex is taken while others capture frames during a pause.
		if isStoreFile && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && n.mutex.TryLock() {
			defer n.mutex.Unlock()
			n.crashIfDue(crashBefore)
		}
		return nil
	}))
	local, err := store.Open(store.Config{FS: fileSystem, Directories: []string{"/data"}, Logger: logger})
	require.NoError(n.world.t, err)
	n.Archive = New(Config{
		Bucket: faultyBucket{configured, n}, Secret: testSecret, Control: faultyControl{n.cluster.control, n}, Store: local, FS: n.disk, Logger: logger,
		DeletionDelay: n.world.deletionDelay, IsQuarantined: func() bool { return n.cluster.isQuarantined },
		AdvanceCounters: func(context.Context, time.Duration) error {
			n.cluster.advanceCount++
			return nil
		},
	})
	n.uploader = &Uploader{Archive: n.Archive, ReadBack: n.cluster.verifier.VerifyObjects, ObjectDuration: time.Minute}
}

func (n *faultyNode) stop() {
	n.Close()
	require.NoError(n.world.t, n.config.Store.Close())
	if n.crashedDisk != nil {
		n.disk, n.crashedDisk = n.crashedDisk, nil
	}
}

func (n *faultyNode) restart(configured *buckettest.Memory) {
	n.stop()
	n.start(configured)
}

func (n *faultyNode) isDue(f fault) bool {
	if n.plan == nil || n.plan.fault != f {
		return false
	}
	n.plan.remainingSteps--
	return n.plan.remainingSteps == -1
}

func (n *faultyNode) crashIfDue(f fault) bool {
	isDue := n.isDue(f)
	if isDue {
		n.crashedDisk = n.disk.CrashClone(vfs.CrashCloneCfg{})
	}
	return isDue
}

func (n *faultyNode) sendRequest(isWrite, isObjectPut bool, send func() error) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	switch {
	case n.crashedDisk != nil || isWrite && n.crashIfDue(crashBefore):
		return errCrashed
	case isWrite && n.crashIfDue(crashAfter):
		_ = send() // The process does not learn the result.
		return errCrashed
	case isWrite && n.crashIfDue(lateWrite):
		n.world.lateWrites = append(n.world.lateWrites, send)
		return errCrashed
	case isObjectPut && n.isDue(droppedObject):
		return nil
	case n.isDue(pause):
		n.plan.runOthers()
	}
	return send()
}

func sendRead[T any](n *faultyNode, read func() (T, error)) (result T, err error) {
	err = n.sendRequest(false, false, func() error {
		result, err = read()
		return err
	})
	return result, err
}

type faultyBucket struct {
	*buckettest.Memory
	node *faultyNode
}

func (b faultyBucket) Put(_ context.Context, key string, content io.Reader) error {
	data, err := io.ReadAll(content)
	if err != nil {
		return err
	}
	return b.node.sendRequest(true, strings.Contains(key, "/objects/"), func() error {
		return b.Memory.Put(context.Background(), key, bytes.NewReader(data))
	})
}

func (b faultyBucket) Delete(_ context.Context, key string) error {
	assert.Contains(b.node.world.t, key, fmt.Sprintf("/%016x/", b.node.getCachedHead().Value.Generation), "deletion in another generation")
	return b.node.sendRequest(true, false, func() error { return b.Memory.Delete(context.Background(), key) })
}

func (b faultyBucket) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	return sendRead(b.node, func() ([]byte, error) { return b.Memory.Get(ctx, key, offset, length) })
}

func (b faultyBucket) Stat(ctx context.Context, key string) (int64, error) {
	return sendRead(b.node, func() (int64, error) { return b.Memory.Stat(ctx, key) })
}

func (b faultyBucket) List(ctx context.Context, query bucket.Query) iter.Seq2[bucket.Entry, error] {
	if stale := b.node.world.staleListing; stale != nil {
		return stale.List(ctx, query)
	}
	return b.Memory.List(ctx, query)
}

type faultyControl struct {
	control.Store
	node *faultyNode
}

func (c faultyControl) Get(ctx context.Context, keys ...string) ([]control.Entry, error) {
	return sendRead(c.node, func() ([]control.Entry, error) { return c.Store.Get(ctx, keys...) })
}

func (c faultyControl) Commit(_ context.Context, ops ...control.Op) (control.Revision, error) {
	return 0, c.node.sendRequest(true, false, func() error {
		_, err := c.Store.Commit(context.Background(), ops...)
		return err
	})
}
