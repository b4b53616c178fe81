package directory

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/control/controltest"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/cluster/mesh/meshtest"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/index"
	"example.com/fieldcam/internal/index/indextest"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/upload"
	"example.com/fieldcam/internal/wire"
)

const (
	testTimeout  = 20 * time.Second
	pollInterval = 5 * time.Millisecond
)

var allGroups = auth.Grant{Groups: []string{auth.AllGroups}}

// fixture is a cluster whose first three nodes are its index nodes. Its nodes share one control store and one registry.
type fixture struct {
	t       testing.TB
	meshes  *meshtest.Cluster
	store   *controltest.Store
	fleet   *fleet.Registry
	records sync.Map
	nodes   []*testNode
}

type testNode struct {
	*Directory
	mesh           *indextest.CutMesh
	stateDirectory string
	stop           func()

	mutex    sync.Mutex
	statuses map[media.CameraID]Status
	// expiredBefore is the time before which positions have expired.
	expiredBefore media.Timestamp
}

// newFixture builds the nodes without running them.
func newFixture(t testing.TB, nodeCount int) *fixture {
	f := &fixture{t: t, meshes: meshtest.New(t, nodeCount)}
	f.store = controltest.NewStore(f.meshes.Nodes...)
	f.fleet = fleet.New(fleet.Config{
		Store: f.store, IngestAddresses: func(media.CameraID) []string { return nil },
		NewRecordOp: func(id media.CameraID, key wire.PublicKey) control.Op { return record.NewSwapOp(record.New(id, key)) },
	})
	t.Cleanup(f.fleet.Close)
	t.Cleanup(f.store.Watch(record.KeyPrefix, func(update control.Update) {
		for _, entry := range update.Entries {
			if decoded, err := record.Decode(entry); assert.NoError(t, err) {
				f.records.Store(decoded.Camera, decoded)
			}
		}
	}))
	for position := range nodeCount {
		f.nodes = append(f.nodes, f.buildNode(position, t.TempDir()))
	}
	return f
}

func startFixture(t testing.TB, nodeCount int) *fixture {
	f := newFixture(t, nodeCount)
	for _, node := range f.nodes {
		f.runNode(node)
	}
	return f
}

func (f *fixture) buildNode(position int, stateDirectory string) *testNode {
	node := &testNode{mesh: &indextest.CutMesh{Mesh: f.meshes.Meshes[position]}, stateDirectory: stateDirectory, statuses: map[media.CameraID]Status{}}
	nodes := control.NewNodeTable(f.store, nil, nil)
	f.t.Cleanup(nodes.Close)
	node.Directory = New(Config{
		Mesh: node.mesh, Index: indextest.NewServiceWithConfig(f.t, index.Config{Mesh: node.mesh, Store: f.store}),
		Store: f.store, Nodes: nodes, Fleet: f.fleet, StateDirectory: stateDirectory,
		ListOwnStatuses: node.listStatuses, BuildReport: func() *Report { return nil }, HasQuorum: f.store.HasQuorum,
		LookupRecord: f.lookupRecord, HasKnownFootage: func(media.CameraID) bool { return false },
		GetUploadPolicy: func(media.CameraID) upload.Policy { return upload.Policy{} },
		BuildExpiryCheck: func() func(media.CameraID, media.Timestamp) bool {
			return func(_ media.CameraID, at media.Timestamp) bool { return at < node.expiredBefore }
		},
		Logger: slog.New(slog.DiscardHandler),
	})
	return node
}

func (f *fixture) runNode(node *testNode) {
	stopIndex := indextest.RunService(f.t, node.config.Index)
	ctx, cancel := context.WithCancel(context.Background())
	var runner sync.WaitGroup
	runner.Go(func() { assert.NoError(f.t, node.Run(ctx)) })
	node.stop = func() {
		cancel()
		runner.Wait()
		stopIndex()
	}
	f.t.Cleanup(node.stop)
}

// restartNode replaces the process of a node, whose state directory is then stateDirectory.
func (f *fixture) restartNode(position int, stateDirectory string) *testNode {
	f.nodes[position].stop()
	f.meshes.Restart(position)
	f.nodes[position] = f.buildNode(position, stateDirectory)
	f.runNode(f.nodes[position])
	return f.nodes[position]
}

func (f *fixture) lookupRecord(camera media.CameraID) (*record.Record, bool) {
	stored, _ := f.records.Load(camera)
	found, exists := stored.(*record.Record)
	return found, exists
}

func (f *fixture) editRecord(camera media.CameraID, edit func(*record.Record)) {
	stored, _ := f.lookupRecord(camera)
	edited := stored.Clone()
	edit(edited)
	_, err := f.store.Commit(context.Background(), record.NewSwapOp(edited))
	require.NoError(f.t, err)
}

// addCameras registers cameras in group. Their IDs continue from 1.
func (f *fixture) addCameras(group string, names ...string) {
	entries := make([]fleet.Entry, len(names))
	for position, name := range names {
		entries[position] = fleet.Entry{Name: name, Group: group}
	}
	_, err := f.fleet.Import(context.Background(), entries, fleet.ImportOptions{Scope: allGroups})
	require.NoError(f.t, err)
}

func formatNames(prefix string, count int) (names []string) {
	for number := range count {
		names = append(names, fmt.Sprint(prefix, " ", number+1))
	}
	return names
}

// connectCamera makes node the owner of a camera that streams from position.
func (f *fixture) connectCamera(node *testNode, camera media.CameraID, position media.Position) {
	f.editRecord(camera, func(edited *record.Record) { edited.Owner, edited.EnrolledSpool = node.mesh.Self(), 1 })
	node.moveCamera(camera, position)
}

func (n *testNode) moveCamera(camera media.CameraID, position media.Position) {
	n.putStatus(Status{Camera: camera, Connected: true, Position: position, PositionTime: n.getClusterTime()})
}

func (n *testNode) putStatus(status Status) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.statuses[status.Camera] = status
}

func (n *testNode) dropStatus(camera media.CameraID) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	delete(n.statuses, camera)
}

// listStatuses gives each connected camera a contact and video of this instant.
func (n *testNode) listStatuses() []Status {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	statuses := slices.Collect(maps.Values(n.statuses))
	for position := range statuses {
		if status := &statuses[position]; status.Connected {
			status.LastContact, status.LastVideo = n.getClusterTime(), n.getClusterTime()
		}
	}
	return statuses
}

// waitForState returns camera 1 once node gives it the expected state.
func (f *fixture) waitForState(node *testNode, expected client.CameraState) (description client.Camera) {
	f.t.Helper()
	require.EventuallyWithT(f.t, func(c *assert.CollectT) {
		observed := node.Observe(context.Background(), 1)
		description = node.DescribeCamera(f.fleet.GetCamera(1), &observed)
		assert.Equal(c, expected, description.State)
	}, testTimeout, pollInterval)
	return description
}

// cutLinks makes node and each of others unreachable for one another.
func cutLinks(node *testNode, others ...*testNode) {
	var ids []mesh.NodeID
	for _, other := range others {
		ids = append(ids, other.mesh.Self().Node)
		other.mesh.SetCutNodes(node.mesh.Self().Node)
	}
	node.mesh.SetCutNodes(ids...)
}

// testConsole holds what a console has of its view.
type testConsole struct {
	t    testing.TB
	view *View

	cameras               map[media.CameraID]client.Camera
	units                 map[media.CameraID]client.Unit
	cells                 []client.UnitCell
	groups                []string
	page                  client.CameraPage
	isComplete, isPartial bool
	// unitCount counts the units of all updates.
	unitCount int
}

func openConsole(t testing.TB, node *testNode, request client.CameraView, grant auth.Grant) *testConsole {
	c := &testConsole{t: t, view: node.OpenView(), cameras: map[media.CameraID]client.Camera{}, units: map[media.CameraID]client.Unit{}}
	t.Cleanup(c.view.Close)
	c.view.SetRequest(request, grant)
	return c
}

// waitUntil applies updates, through their JSON, until isMet.
func (c *testConsole) waitUntil(description string, isMet func() bool) {
	c.t.Helper()
	for timeout := time.After(testTimeout); ; {
		built, updated := c.view.BuildUpdate()
		text, err := built.Encode()
		require.NoError(c.t, err)
		var update client.CameraViewUpdate
		require.NoError(c.t, json.Unmarshal(text, &update))
		if c.applyUpdate(update); isMet() {
			return
		}
		select {
		case <-updated:
		case <-timeout:
			require.FailNow(c.t, "timeout while waiting until "+description, "%+v", c)
		}
	}
}

func (c *testConsole) applyUpdate(update client.CameraViewUpdate) {
	for _, id := range update.RemovedCameras {
		delete(c.cameras, id)
	}
	for _, camera := range update.Cameras {
		c.cameras[camera.ID] = camera
	}
	for _, id := range update.RemovedUnits {
		delete(c.units, id)
	}
	for _, unit := range update.Units {
		if unit.Name == "" {
			unit.Name = c.units[unit.Camera].Name
		}
		c.units[unit.Camera], c.unitCount = unit, c.unitCount+1
	}
	if update.Cells != nil {
		c.cells = update.Cells
	}
	if update.Groups != nil {
		c.groups = update.Groups
	}
	if update.Page != nil {
		c.page = *update.Page
	}
	c.isComplete, c.isPartial = c.isComplete || update.Complete, update.Partial
}

func (c *testConsole) waitForUnits(expected ...media.CameraID) {
	c.t.Helper()
	c.waitUntil(fmt.Sprint("the units are ", expected), func() bool { return slices.Equal(expected, slices.Sorted(maps.Keys(c.units))) })
}
