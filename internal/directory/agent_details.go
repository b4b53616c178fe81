package directory

import (
	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// GetAgentDetails returns the latest details that this node has of the camera's agent, or nil. An index node has those of all
// cameras, also of offline ones. The caller must not modify them.
func (d *Directory) GetAgentDetails(camera media.CameraID) *wire.AgentDetails {
	return d.observeTable(camera, false).Status.Agent.Details
}

// ClassifyManagement returns client.Camera.Management. details may be nil.
func ClassifyManagement(camera *fleet.Camera, details *wire.AgentDetails) client.Management {
	switch {
	case camera.Source != nil:
		return client.ManagementGateway
	case details == nil:
		return ""
	case details.IsManageable:
		return client.ManagementSupported
	default:
		return client.ManagementUnsupported
	}
}
