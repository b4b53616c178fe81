package archive

import (
	"bytes"
	"context"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/archive/bucket"
	"example.com/fieldcam/internal/archive/bucket/buckettest"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/control/controltest"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/store/storetest"
)

const (
	framesPerCapture = 3
	policyKey        = "policy"
)

var testSecret = []byte("secret")

type frameID struct {
	camera   media.CameraID
	sequence media.Sequence
}

// world is one bucket, the two nodes of a cluster and, after "restore", the two of a drill. It runs scripts of
// comma-separated operations, each a verb and the index of a node.
type world struct {
	t                    *testing.T
	bucket, staleListing *buckettest.Memory
	nodes                []*faultyNode
	pausedNode           *faultyNode
	lateWrites           []func() error
	destroyedKeys        []string
	captureCount         int
	history              []string
	parsedManifests      map[string]manifest
	// orphanKeys are those of the objects that were damaged before a stored manifest listed them.
	orphanKeys []string
	// hasRefusedManifests allows the deletion of an expired object before its tombstone is in the bucket.
	hasRefusedManifests bool
	// deletionDelay applies to the nodes that start later.
	deletionDelay time.Duration
	// startsInQuarantine applies to the clusters that start later.
	startsInQuarantine bool
}

type modelCluster struct {
	control *controltest.Store
	// verifier stands for the node that reads objects back. It is subject to no fault.
	verifier *Archive
	expiry   store.Expiry
	frames   []media.Frame
	// advanceCount counts the calls of Config.AdvanceCounters.
	advanceCount  int
	isQuarantined bool
}

func newWorld(t *testing.T) *world {
	w := &world{t: t, bucket: &buckettest.Memory{}, parsedManifests: map[string]manifest{}}
	w.addCluster(nil)
	return w
}

func (w *world) close() {
	for _, n := range w.nodes {
		n.stop()
	}
}

// addCluster starts two nodes that hold frames.
func (w *world) addCluster(frames []media.Frame, seed ...control.Op) {
	c := &modelCluster{control: controltest.NewStore(), isQuarantined: w.startsInQuarantine}
	c.verifier = New(Config{Bucket: w.bucket, Secret: testSecret, Control: c.control, Logger: slog.New(slog.DiscardHandler)})
	w.commitOps(c, seed...)
	for range 2 {
		n := &faultyNode{world: w, cluster: c, disk: vfs.NewCrashableMem(), excused: map[frameID]bool{}}
		n.start(w.bucket)
		w.nodes = append(w.nodes, n)
		require.NoError(w.t, n.Start(w.t.Context(), media.Timestamp(len(w.nodes)*1e6)))
	}
	w.storeFrames(c, frames)
}

func (w *world) commitOps(c *modelCluster, ops ...control.Op) {
	_, err := c.control.Commit(w.t.Context(), ops...)
	assert.NoError(w.t, err)
}

func (w *world) storeFrames(c *modelCluster, frames []media.Frame) {
	c.frames = append(c.frames, frames...)
	for _, n := range w.nodes {
		for i := 0; i < len(frames) && n.cluster == c; i++ {
			if n.isLagging && i > 0 {
				n.excused[frameID{frames[i].Camera, frames[i].Sequence}] = true
			} else {
				assert.NoError(w.t, n.config.Store.Append(frames[i], 1))
			}
		}
		n.config.Store.Commit()
	}
}

// captureFrames stores frames of two cameras. Every second call is backfill, and in the third, camera 2 has estimated times.
func (w *world) captureFrames(c *modelCluster) {
	start := (w.captureCount ^ 1) * framesPerCapture
	frames := append(storetest.NewStream(1).Frames(start, start+framesPerCapture), storetest.NewStream(2).Frame(start))
	if w.captureCount++; w.captureCount == 3 {
		frames[framesPerCapture].Flags |= media.FlagEstimatedTime
	}
	w.storeFrames(c, frames)
}

// restoreCluster starts a cluster from a backup of c.
func (w *world) restoreCluster(c *modelCluster, frames []media.Frame) {
	restored, err := AdvanceForRestore(control.ListEntries(c.control, HeadKey)[0], 0)
	require.NoError(w.t, err)
	w.addCluster(frames, control.Put(HeadKey, restored.Value), control.BackupSchema.PutOp("", control.Backup{}))
}

func (w *world) runScript(script string) {
	for operation := range strings.SplitSeq(script, ", ") {
		if operation != "" {
			w.runOperation(operation, nil)
		}
	}
}

// runOperation ignores the error of an operation, as a node would repeat it, and checks the invariants after it.
func (w *world) runOperation(operation string, plan *faultPlan) {
	w.history = append(w.history, operation)
	verb, indexText, _ := strings.Cut(operation, " ")
	index, _ := strconv.Atoi(indexText)
	n := w.nodes[index]
	switch verb {
	case "delete-late":
		verb, plan = "delete", &faultPlan{fault: lateWrite, remainingSteps: 2}
	case "delete-interrupted":
		verb, plan = "delete", &faultPlan{fault: crashAfter}
	}
	if run, isOnNode := nodeOperations[verb]; isOnNode {
		if n.index.getState().Revision == 0 {
			_ = nodeOperations["follow"](w.t.Context(), n)
		}
		n.plan = plan
		_ = run(w.t.Context(), n)
		if n.plan = nil; n.crashedDisk != nil {
			n.restart(w.bucket)
		}
	} else {
		w.changeEnvironment(verb, n)
	}
	w.checkInvariants()
}

var nodeOperations = map[string]func(context.Context, *faultyNode) error{
	"follow": func(ctx context.Context, n *faultyNode) error { return n.updateIndex(ctx, n.getCachedHead(), true) },
	"evict": func(ctx context.Context, n *faultyNode) error {
		return n.Evict(ctx, time.Nanosecond, n.ConfirmArchived)
	},
	"compare": func(ctx context.Context, n *faultyNode) error { return n.Compare(ctx, 1, n.uploader.ReadBack) },
	"detect": func(ctx context.Context, n *faultyNode) error {
		n.detectOtherWriter(ctx)
		return n.Start(ctx, 1)
	},
	"inspect": func(ctx context.Context, n *faultyNode) error { return n.InspectSuspects(ctx, n.uploader.ReadBack) },
	"upload": func(ctx context.Context, n *faultyNode) error {
		err := n.uploader.SetPending(n.config.Store.Inventory(0))
		for hasUploaded := true; hasUploaded && err == nil; {
			hasUploaded, err = n.uploader.UploadNewest(ctx)
		}
		return err
	},
	"delete": func(ctx context.Context, n *faultyNode) error {
		return n.DeleteExpired(ctx, func(ctx context.Context) (store.Policy, []control.Op, error) {
			entries, err := n.config.Control.Get(ctx, policyKey)
			if err != nil {
				return nil, nil, err
			}
			expiry := n.cluster.expiry
			return func(media.CameraID) store.Expiry { return expiry }, []control.Op{control.Check(policyKey, entries[0].Revision)}, nil
		})
	},
}

func (w *world) changeEnvironment(verb string, n *faultyNode) {
	switch c := n.cluster; verb {
	case "capture":
		w.captureFrames(c)
	case "backup":
		w.commitOps(c, control.BackupSchema.PutOp("", control.Backup{}))
	case "restore":
		w.restoreCluster(c, c.frames)
	case "expire":
		c.expiry = store.Expiry{Before: storetest.NewStream(1).Start.Add(time.Hour)}
		w.commitOps(c, control.Put(policyKey, nil))
	case "hold":
		w.excuseUnrecoverable()
		c.expiry.Holds = []media.TimeRange{storetest.NewStream(1).Times(framesPerCapture, framesPerCapture+1)}
		w.commitOps(c, control.Put(policyKey, nil))
	case "destroy":
		if keys := w.bucket.ListKeys("/objects/"); len(keys) > 0 {
			assert.NoError(w.t, w.bucket.Delete(w.t.Context(), keys[0]))
			w.destroyedKeys = append(w.destroyedKeys, keys[0])
			w.excuseUnrecoverable()
		}
	case "corrupt":
		key := w.bucket.ListKeys("/objects/")[0]
		data, err := w.bucket.Get(w.t.Context(), key, 0, bucket.ToEnd)
		require.NoError(w.t, err)
		data[len(data)/2] ^= 1
		require.NoError(w.t, w.bucket.Put(w.t.Context(), key, bytes.NewReader(data)))
		w.destroyedKeys = append(w.destroyedKeys, key)
	case "flip-bit":
		// A second flip would repair the object.
		if keys := w.bucket.ListKeys("/objects/"); len(keys) > 0 && !slices.Contains(w.destroyedKeys, keys[0]) {
			if !w.isListed(keys[0]) {
				w.orphanKeys = append(w.orphanKeys, keys[0])
			}
			w.changeEnvironment("corrupt", n)
			w.excuseUnrecoverable()
		}
	case "refuse-deletions":
		n.config.Bucket = refusingBucket{Bucket: n.config.Bucket, refusesDelete: func(string) bool { return true }}
	case "refuse-camera", "refuse-manifests":
		part := map[string]string{"refuse-camera": "/objects/2/", "refuse-manifests": "/manifests/"}[verb]
		n.config.Bucket = refusingBucket{Bucket: n.config.Bucket, refusesPut: func(key string) bool { return strings.Contains(key, part) }}
		w.hasRefusedManifests = w.hasRefusedManifests || verb == "refuse-manifests"
	case "add-lifecycle-rule":
		n.checkErr.store(bucket.ErrMisconfigured)
		w.destroyedKeys = w.bucket.ListKeys("/objects/")
	case "lag":
		n.isLagging = true
	case "clone":
		w.addCluster(nil, control.Put(HeadKey, control.ListEntries(c.control, HeadKey)[0].Value))
	case "deliver":
		for _, send := range w.lateWrites {
			_ = send() // Nobody waits for the result.
		}
		w.lateWrites, w.staleListing = nil, nil
	case "freeze-listing":
		w.staleListing = w.bucket.Clone()
	case "misconfigure":
		n.restart(&buckettest.Memory{})
	case "restart":
		n.restart(w.bucket)
	default:
		w.t.Errorf("unknown operation %q", verb)
	}
}

func (w *world) parseManifest(data []byte) manifest {
	m, isParsed := w.parsedManifests[string(data)]
	if !isParsed {
		assert.NoError(w.t, w.nodes[0].cipher.parseDocument(data, &m))
		w.parsedManifests[string(data)] = m
	}
	return m
}

// isListed reports whether a stored manifest of its own generation has an entry of the object with objectKey.
func (w *world) isListed(objectKey string) bool {
	id, _ := w.nodes[0].parseObjectKey(objectKey)
	return slices.ContainsFunc(w.bucket.ListKeys(w.nodes[0].formatPrefix(id.Generation, "manifests")), func(key string) bool {
		data, err := w.bucket.Get(w.t.Context(), key, 0, bucket.ToEnd)
		assert.NoError(w.t, err)
		return slices.ContainsFunc(w.parseManifest(data).Objects, func(object Object) bool { return object.ID == id })
	})
}

// listRecoverable returns the frames of the objects of c that stored manifests list. It uses no index, and fails the test
// if they list an object that is not in the bucket.
func (w *world) listRecoverable(c *modelCluster) map[frameID]bool {
	a, h, ctx := c.verifier, c.verifier.getCachedHead().Value, w.t.Context()
	objects, tombstones := map[ObjectID]Object{}, []ObjectID{}
	for _, g := range h.listGenerations() {
		for number := uint64(1); ; number++ {
			data, err := w.bucket.Get(ctx, a.formatManifestKey(g, number), 0, bucket.ToEnd)
			if err != nil {
				break
			}
			m := w.parseManifest(data)
			for _, object := range m.Objects {
				objects[object.ID] = object
			}
			tombstones = append(tombstones, m.Tombstones...)
		}
	}
	var committed manifest
	if h.Number > 0 {
		committed = w.parseManifest(h.Manifest)
	}
	recoverable := map[frameID]bool{}
	for id, object := range objects {
		if slices.Contains(tombstones, id) || len(object.Spans) == 0 {
			continue
		} else if err := a.checkSize(ctx, &object); err != nil {
			if !w.hasRefusedManifests || !w.hasCommittedTombstone(id) {
				assert.Contains(w.t, w.destroyedKeys, a.formatObjectKey(id), "a manifest lists an absent object after %q", w.history)
			}
			continue
		}
		if id.Generation != h.Generation || slices.Contains(committed.Tombstones, id) || slices.Contains(h.PendingTombstones, id) ||
			slices.Contains(w.destroyedKeys, a.formatObjectKey(id)) {
			continue
		}
		for _, span := range object.Spans {
			for sequence := span.Sequences.Start; sequence < span.Sequences.End; sequence++ {
				recoverable[frameID{id.Camera, sequence}] = true
			}
		}
	}
	return recoverable
}

// hasCommittedTombstone reports whether the head of any cluster has a tombstone of id.
func (w *world) hasCommittedTombstone(id ObjectID) bool {
	return slices.ContainsFunc(w.nodes, func(n *faultyNode) bool {
		h := n.cluster.verifier.getCachedHead().Value
		return slices.Contains(h.PendingTombstones, id) || h.Number > 0 && slices.Contains(w.parseManifest(h.Manifest).Tombstones, id)
	})
}

func (n *faultyNode) hasCopy(frame media.Frame) bool {
	return n.config.Store.Sequences(frame.Camera).Contains(frame.Sequence)
}

func (n *faultyNode) isRequired(frame media.Frame) bool {
	isKept := frame.Flags&media.FlagEstimatedTime != 0 || !n.cluster.expiry.Covers(store.NewSpan(&frame))
	return isKept && !n.excused[frameID{frame.Camera, frame.Sequence}]
}

// excuseUnrecoverable is called where frames may be gone through no fault of a node. A paused node may already have
// decided to evict its copy.
func (w *world) excuseUnrecoverable() {
	for _, n := range w.nodes {
		recoverable := w.listRecoverable(n.cluster)
		for _, frame := range n.cluster.frames {
			if id := (frameID{frame.Camera, frame.Sequence}); !recoverable[id] && (n == w.pausedNode || !n.hasCopy(frame)) {
				n.excused[id] = true
			}
		}
	}
}

// checkInvariants requires that a backup and the bucket recover every unexpired frame of which a copy was evicted.
func (w *world) checkInvariants() {
	for nodes := range slices.Chunk(w.nodes, 2) {
		c := nodes[0].cluster
		recoverable, hasBackup := w.listRecoverable(c), c.verifier.GetStatus().KeyInBackup
		for _, n := range nodes {
			for _, frame := range c.frames {
				if n.isRequired(frame) && !n.hasCopy(frame) && (!hasBackup || !recoverable[frameID{frame.Camera, frame.Sequence}]) && !w.t.Failed() {
					w.t.Errorf("frame %d of camera %d is lost after %q", frame.Sequence.Counter(), frame.Camera, w.history)
				}
			}
		}
	}
}

// runWithFault runs operation under a fault at the given step, and others during the pause or after the crash. It reports
// whether the operation has that many steps.
func (w *world) runWithFault(operation string, f fault, step int, others string) bool {
	plan := &faultPlan{fault: f, remainingSteps: step, runOthers: func() {
		if index, err := strconv.Atoi(strings.TrimPrefix(operation, "evict ")); err == nil {
			w.pausedNode = w.nodes[index]
		}
		w.runScript(others)
		w.pausedNode, w.history = nil, append(w.history, "(resume)")
	}}
	w.history = append(w.history, "("+string(f)+" at step "+strconv.Itoa(step)+")")
	if w.runOperation(operation, plan); f != pause || !plan.hasStruck() {
		w.runScript(others)
	}
	return plan.hasStruck()
}

// requireConvergence runs the first cluster without faults, and requires that it then has evicted everything, that the bucket
// has no object of it beyond its index, and that a new cluster reads all its frames.
func (w *world) requireConvergence() {
	w.runScript("deliver, restart 0, compare 0, delete 0, freeze-listing, upload 0, evict 0")
	n := w.nodes[0]
	require.Empty(w.t, n.config.Store.Inventory(0), "after %q", w.history)
	for _, key := range w.bucket.ListKeys(n.formatPrefix(n.getCachedHead().Value.Generation, "objects")) {
		id, _ := n.parseObjectKey(key)
		require.NoError(w.t, n.index.viewComplete(func(v *view) {
			_, isKnown := v.getObject(id)
			// An object that was damaged before any manifest listed it may have any capture time before its end.
			isKeptOrphan := slices.Contains(w.orphanKeys, key) && !n.cluster.expiry.Covers(store.Span{Time: media.TimeRange{End: id.End}})
			assert.True(w.t, isKnown || isKeptOrphan, "%s is unknown after %q", key, w.history)
		}))
	}
	w.restoreCluster(n.cluster, nil)
	restored := w.nodes[len(w.nodes)-1]
	require.NoError(w.t, nodeOperations["follow"](w.t.Context(), restored))
	for _, expected := range n.cluster.frames {
		if n.isRequired(expected) {
			require.NoError(w.t, restored.ReadFrames(w.t.Context(), expected.Camera, expected.Sequence.ToRange(), func(frame media.Frame) error {
				require.Equal(w.t, expected, frame)
				return nil
			}), "after %q", w.history)
		}
	}
}
