package directory

import (
	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
)

var endedState = uint8(findStateIndex(client.CameraEnded))

// adjustForEndedCall takes a caller off the map once the link has ended. The recording keeps the positions.
func adjustForEndedCall(camera *fleet.Camera, summary Summary) Summary {
	if camera.IsEndedCall() {
		summary.state, summary.Position, summary.PositionTime = endedState, media.Position{}, 0
	}
	return summary
}

// describeCaller does nothing if link is nil.
func describeCaller(description *client.Camera, link *fleet.CallerLink) {
	if link == nil {
		return
	}
	description.Caller = &client.CallerStatus{CreatedBy: link.CreatedBy, ExpiresAt: link.ExpiresAt, Bound: link.IsBound(), EndedAt: link.EndedAt}
	if link.EndedAt != 0 {
		description.State, description.AwaitingKey, description.SourceError = client.CameraEnded, false, ""
		description.PositionLastKnown = description.Position != nil
	}
}
