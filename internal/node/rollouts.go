package node

import (
	"context"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/directory"
	"example.com/fieldcam/internal/management"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/release"
	"example.com/fieldcam/internal/rollout"
	"example.com/fieldcam/internal/wire"
)

func (n *node) buildRollouts(auditLog *audit.Log) *rollout.Service {
	service := rollout.New(rollout.Config{
		Store: n.cluster.Store(), Mesh: n.mesh, Self: n.mesh.Self().Node, ListNodes: n.cluster.Nodes().List,
		StateDirectory: n.settings.StateDirectory, HasFreeBytes: n.cluster.HasFreeBytes,
		Observe: n.observeUpgrade, IsAuthoritative: n.directory.IsComplete, OnChange: n.management.MarkChanged,
		RecordEvent: func(action, detail string) {
			auditLog.RecordWithBackpressure(audit.Event{Time: n.readClusterTime(), Node: n.settings.Name, Actor: "the cluster", Action: action, Detail: detail})
		},
		Now: n.readClusterTime, Logger: n.logger,
	})
	n.management.SetDesiredState(wire.TopicUpgrade, management.DesiredState{GetRevision: service.GetRevision, GetDocument: service.GetOffer})
	n.management.ServeFiles(release.FilePrefix, func(_ context.Context, camera media.CameraID, name string) (management.File, error) {
		file, size, version, err := service.OpenFile(camera, name)
		if err != nil {
			return management.File{}, err
		}
		return management.File{Content: file, Size: size, Version: version, Close: func() { file.Close() }}, nil
	})
	n.addCleanup(service.Close)
	n.addComponent("rollouts", service.Run)
	return service
}

func (n *node) observeUpgrade(id media.CameraID) rollout.Observation {
	camera := n.fleet.GetCamera(id)
	if camera == nil {
		return rollout.Observation{Obstacle: "the camera was deleted"}
	}
	details := n.directory.GetAgentDetails(id)
	state, _ := n.directory.GetConnection(id)
	observed := rollout.Observation{Name: camera.Name, IsConnected: state.IsConnected()}
	if details != nil {
		observed.Version, observed.Progress = release.Version(details.Version), release.ParseProgress(details.GetReport(wire.TopicUpgrade).Data)
	}
	if state == client.CameraRevoked {
		observed.Obstacle = "the camera's key is revoked"
	} else if kind := directory.ClassifyManagement(camera, details); kind != "" && kind != client.ManagementSupported {
		observed.Obstacle = "the agent cannot be managed"
	}
	return observed
}
