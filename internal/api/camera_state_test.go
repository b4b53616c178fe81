package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/ingest"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
)

// overloadedCluster has camera N on node N, and lacks the statuses of node 2.
type overloadedCluster struct {
	Directory
	Ownership
}

func (overloadedCluster) LacksStatusesOf(node mesh.NodeID) bool { return node == 2 }

func (overloadedCluster) Lookup(camera media.CameraID) (*record.Record, bool) {
	return &record.Record{Pair: record.Pair{Owner: mesh.Member{Node: mesh.NodeID(camera)}}, EnrolledSpool: 1}, true
}

func TestCameraIsNotOfflineWhileItsOwnerSendsNoStatuses(t *testing.T) {
	server := Server{Config: Config{Directory: overloadedCluster{}, Ownership: overloadedCluster{}}}
	require.Equal(t, client.CameraOffline, server.describeCamera(&fleet.Camera{ID: 1}, ingest.CameraStatus{}).State)
	require.Equal(t, client.CameraUnknown, server.describeCamera(&fleet.Camera{ID: 2}, ingest.CameraStatus{}).State)
}

// replacedDevices has a provisional device for each camera, and an unsealed epoch for camera 2.
type replacedDevices struct{ Ownership }

func (replacedDevices) Lookup(camera media.CameraID) (*record.Record, bool) {
	return &record.Record{EnrolledSpool: 1, ProvisionalSpools: []media.SpoolID{2}, Unsealed: make([]record.Pair, camera-1)}, true
}

func TestOfflineCameraReportsThatItsProvisionalDeviceIsRefused(t *testing.T) {
	server := Server{Config: Config{Directory: overloadedCluster{}, Ownership: replacedDevices{}, HasQuorum: func() bool { return true }}}
	require.False(t, server.describeCamera(&fleet.Camera{ID: 1}, ingest.CameraStatus{}).AwaitingApproval)
	require.True(t, server.describeCamera(&fleet.Camera{ID: 2}, ingest.CameraStatus{}).AwaitingApproval)
}
