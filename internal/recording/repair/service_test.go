package repair

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/archive"
	"example.com/fieldcam/internal/archive/driver"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/control/controltest"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/cluster/mesh/meshtest"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/peercall"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/store"
)

// testFootage is the retention.Footage of a cluster without keyframes.
type testFootage struct {
	*Service
	*driver.Driver
}

func (*testFootage) FindKeyframeBound(_ context.Context, _ media.CameraID, start media.Timestamp) (media.Timestamp, bool) {
	return start, true
}

// newTestServices returns services that answer each other and run no rounds by themselves. Their stores commit only on request. The
// tests of package recording run whole clusters.
func newTestServices(t testing.TB, nodeCount int) (services []*Service) {
	infos, state, logger := make([]control.NodeInfo, nodeCount), controltest.NewStore(), slog.New(slog.DiscardHandler)
	for index := range infos {
		infos[index].ID, infos[index].Name = control.NodeID(index+1), fmt.Sprint("node", index)
		state.PutNode(infos[index])
	}
	findCamera := func(media.CameraID) (footage.Camera, bool) { return footage.Camera{Group: "odd"}, true }
	for _, m := range meshtest.NewWithNodes(t, infos).Meshes {
		local, err := store.Open(store.Config{FS: vfs.NewMem(), Directories: []string{"/data"}, CommitInterval: time.Hour, Logger: logger})
		require.NoError(t, err)
		var group sync.WaitGroup
		group.Go(func() { _ = local.Run(t.Context()) })
		nodes, parts := control.NewNodeTable(state, logger, nil), &testFootage{}
		peers := peercall.NewCaller(m, nodes)
		rules := retention.New(retention.Config{
			Store: local, Control: state, Peers: peers, Footage: parts, FindCamera: findCamera, Logger: logger,
			ReadClocks: func() retention.ClockReading {
				now, _ := m.ClusterTime()
				return retention.ClockReading{Instant: media.Now(), ClusterTime: now}
			},
			ReadUptime:     func() (string, time.Duration) { return "", 0 },
			ListIndexNodes: func() []mesh.NodeID { return nil },
		})
		archived := archive.New(archive.Config{Control: state, Store: local, Logger: logger})
		parts.Driver = driver.New(driver.Config{Settings: driver.Settings{Archive: archived}, Control: state, Nodes: nodes, Peers: peers, Retention: rules})
		parts.Service = New(Config{
			Store: local, Mesh: m, Control: state, Nodes: nodes, Peers: peers, Retention: rules, Archive: parts.Driver, FindCamera: findCamera, Logger: logger,
		})
		parts.Service.RegisterEndpoints()
		rules.RegisterEndpoints()
		t.Cleanup(func() {
			group.Wait()
			archived.Close()
			require.NoError(t, local.Close())
		})
		services = append(services, parts.Service)
	}
	return services
}
