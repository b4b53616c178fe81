package recording

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/control/controltest"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/wire"
)

// dividedCluster is a testCluster with ownership records. Each of its nodes is described by a word such as "1b": subcluster 1,
// failure domain b. A word that ends in "v" is a voter.
type dividedCluster struct {
	*testCluster
	records *testRecords
}

// testRecords is a RecordEditor on the control store, with the cache behind Config.FindCamera.
type testRecords struct {
	store    control.Store
	byCamera sync.Map
}

func (r *testRecords) findCamera(id media.CameraID) (footage.Camera, bool) {
	camera := footage.Camera{Group: []string{"even", "odd"}[id%2]}
	if cached, exists := r.byCamera.Load(id); exists {
		camera.Record = cached.(*record.Record)
	}
	return camera, true
}

func (r *testRecords) applyEdit(ctx context.Context, camera media.CameraID, edit record.Edit) error {
	for {
		edited := record.New(camera, wire.PublicKey{})
		if current, _ := r.findCamera(camera); current.Record != nil {
			edited = current.Record.Clone()
		}
		_, _ = edit(edited) // These edits cannot fail.
		if _, err := r.store.Commit(ctx, record.NewSwapOp(edited)); !errors.Is(err, control.ErrConflict) {
			return err
		}
	}
}

func (r *testRecords) AddFootageSubclusters(ctx context.Context, camera media.CameraID, subclusters ...control.SubclusterID) error {
	return r.applyEdit(ctx, camera, record.AddFootageSubclusters(subclusters))
}

func (r *testRecords) CompleteFootageSubclusters(ctx context.Context, found map[media.CameraID][]control.SubclusterID) (err error) {
	for camera, subclusters := range found {
		err = errors.Join(err, r.applyEdit(ctx, camera, record.CompleteFootageSubclusters(subclusters)))
	}
	return err
}

func startDividedCluster(t testing.TB, layout string, config Config, adjustStore ...func(*store.Config)) dividedCluster {
	var infos []control.NodeInfo
	for word := range strings.FieldsSeq(layout) {
		infos = append(infos, control.NodeInfo{Subcluster: control.SubclusterID(word[0] - '0'), FailureDomain: word[1:2], Voter: word[2:] == "v"})
	}
	state := controltest.NewStore()
	records := &testRecords{store: state}
	t.Cleanup(state.Watch(record.KeyPrefix, func(update control.Update) {
		for _, entry := range update.Entries {
			if decoded, err := record.Decode(entry); assert.NoError(t, err) {
				records.byCamera.Store(decoded.Camera, decoded)
			}
		}
	}))
	config.FindCamera, config.Records = records.findCamera, records
	c := dividedCluster{startNodes(t, state, infos, config, adjustStore...), records}
	c.waitForReachability()
	return c
}

// waitForReachability waits until every running node knows which nodes run, which the voters report with a delay.
func (c dividedCluster) waitForReachability() {
	c.waitUntil("all nodes know which nodes run", func() bool {
		return !slices.ContainsFunc(c.nodes, func(observer *testNode) bool {
			return observer.stop != nil &&
				slices.ContainsFunc(c.nodes, func(node *testNode) bool { return observer.config.Mesh.IsReachable(node.self) != (node.stop != nil) })
		})
	})
}

func (c dividedCluster) stopNodes(indexes ...int) {
	for _, index := range indexes {
		c.stopNode(index)
	}
	c.waitForReachability()
}

func (c dividedCluster) editRecord(camera media.CameraID, edit func(*record.Record)) {
	require.NoError(c.t, c.records.applyEdit(c.t.Context(), camera, func(r *record.Record) (bool, error) {
		edit(r)
		return true, nil
	}))
}

// assignPair makes the nodes with the given indexes the members of camera.
func (c dividedCluster) assignPair(camera media.CameraID, owner, replica int) {
	c.editRecord(camera, func(r *record.Record) {
		r.MoveToSubcluster(c.nodes[owner].peers.GetSubcluster())
		r.Configuration = record.Configuration{Epoch: r.Epoch + 1, Owner: c.nodes[owner].config.Mesh.Self(), Replica: c.nodes[replica].config.Mesh.Self()}
	})
}

// recordFrames stores frames of one camera on a pair that its record names.
func (c dividedCluster) recordFrames(frames []media.Frame, owner, replica int) {
	c.assignPair(frames[0].Camera, owner, replica)
	c.storeFrames(frames, owner, replica)
}

// getRecord returns that of camera 1.
func (c dividedCluster) getRecord() *record.Record {
	registration, _ := c.records.findCamera(1)
	return registration.Record
}

func (c *testCluster) listRunningIndexes() (indexes []int) {
	for index, node := range c.nodes {
		if node.stop != nil {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

var wholeWorld = Area{South: -90, North: 90, West: -180, East: 180}

func listSightedCameras(sightings []Sighting) (cameras []media.CameraID) {
	for _, sighting := range sightings {
		cameras = append(cameras, sighting.First.Camera)
	}
	return slices.Sorted(slices.Values(cameras))
}
