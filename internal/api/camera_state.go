package api

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/ingest"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	// noVideoTimeout is the time without a video frame after which a connected camera is no_video.
	noVideoTimeout = 5 * time.Second
	// maxCurrentFixAge is the age beyond which a position is only the last known one. The console has the same limit.
	maxCurrentFixAge = 15 * time.Second
	// registrySyncTimeout bounds the wait for a camera that another node has just added.
	registrySyncTimeout = time.Second
	modemDown           = "down"
)

var cameraStates = []client.CameraState{
	client.CameraLive, client.CameraWeakLink, client.CameraRateLimited, client.CameraNoVideo,
	client.CameraUnknown, client.CameraOffline, client.CameraNeverConnected, client.CameraRevoked,
}

// findCamera returns a camera of the caller's groups.
func (c *call) findCamera(id media.CameraID) (*fleet.Camera, error) {
	camera := c.server.Fleet.GetCamera(id)
	if camera == nil {
		ctx, cancel := context.WithTimeout(c.ctx, registrySyncTimeout)
		defer cancel()
		if err := c.server.Store.Sync(ctx); err != nil {
			return nil, fmt.Errorf("camera %d is unknown to this node: %w", id, err)
		}
		camera = c.server.Fleet.GetCamera(id)
	}
	if camera == nil || !c.principal.CoversGroup(camera.Group) {
		c.deniedCamera = camera
		return nil, fleet.NewNotFoundError(id)
	}
	c.server.streams.addCamera(c, id)
	return camera, nil
}

// findCameras returns the distinct cameras of a list that must not be empty, in order.
func (c *call) findCameras(ids []media.CameraID) ([]*fleet.Camera, error) {
	if len(ids) == 0 {
		return nil, apierror.Errorf(apierror.Invalid, "the request names no camera")
	}
	var cameras []*fleet.Camera
	seen := map[media.CameraID]bool{}
	for _, id := range ids {
		camera, err := c.findCamera(id)
		if err != nil {
			return nil, err
		}
		if !seen[id] {
			seen[id] = true
			cameras = append(cameras, camera)
		}
	}
	return cameras, nil
}

// findPathCamera returns the camera that the path names, unless a query parameter was invalid.
func (c *call) findPathCamera() (*fleet.Camera, error) {
	if c.query.err != nil {
		return nil, c.query.err
	}
	id, err := parseCameraID(c.request.PathValue("id"))
	if err != nil {
		return nil, err
	}
	return c.findCamera(id)
}

func parseCameraID(text string) (media.CameraID, error) {
	id, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, apierror.Errorf(apierror.Invalid, "camera ID %q is not a positive 32-bit integer", text)
	}
	return media.CameraID(id), nil
}

func getCameraID(camera *fleet.Camera) media.CameraID { return camera.ID }

// describeCameras returns the state of each of cameras that is in a covered group.
func (s *Server) describeCameras(ctx context.Context, cameras []*fleet.Camera, coversGroup func(string) bool) iter.Seq[client.Camera] {
	statuses := s.Directory.Statuses(ctx)
	return func(yield func(client.Camera) bool) {
		for _, camera := range cameras {
			if coversGroup(camera.Group) && !yield(s.describeCamera(camera, statuses[camera.ID])) {
				return
			}
		}
	}
}

// describeCamera joins the registry, the ownership record and the owner's session status.
func (s *Server) describeCamera(camera *fleet.Camera, status ingest.CameraStatus) client.Camera {
	description := client.Camera{
		ID: camera.ID, Name: camera.Name, Group: camera.Group, State: client.CameraNeverConnected,
		Provisional: status.Provisional, LastContact: status.LastContact, LastVideo: status.LastVideo,
		BacklogBytes: max(int64(status.Agent.BacklogBytes), status.OrphanedBytes), BacklogOrphanedOn: status.OrphanedOn,
		SpoolFull: status.Agent.SpoolFull,
	}
	if status.PositionTime != 0 {
		description.Position, description.PositionTime = new(status.Position), status.PositionTime
		description.PositionLastKnown = !status.Connected || s.getClusterTime().Sub(status.PositionTime) > maxCurrentFixAge
	}
	if details := status.Agent.Details; details != nil {
		description.AgentVersion, description.AudioError = details.Version, details.AudioError
		description.SourceError, description.LowSourceError = details.SourceError, details.LowSourceError
	}
	if status.Connected {
		description.RateLimitKbps = status.Agent.RateLimitKbps
		description.LowRate = status.Agent.LowRate
	}
	record, exists := s.Ownership.Lookup(camera.ID)
	if !exists {
		if s.Recording.HasKnownFootage(camera.ID) {
			description.State = client.CameraOffline
		}
		return description
	}
	description.Withheld = record.Withheld
	for _, spool := range record.ProvisionalSpools {
		description.ProvisionalDevices = append(description.ProvisionalDevices, formatDevice(spool))
	}
	switch {
	case record.Revoked:
		description.State = client.CameraRevoked
	case record.EnrolledSpool == 0 && record.KeyGeneration > 1 && (status.LastContact != 0 ||
		!record.Revision.HasLaterLineageThan(record.KeyRevision) && s.Recording.HasKnownFootage(camera.ID)):
		description.State = client.CameraOffline
		description.AwaitingKey = true
	case status.Connected && (s.HasQuorum() || s.isRunning(record.Owner) && s.isRunning(record.Replica)):
		description.State = classifyConnected(status)
	case !status.Connected && s.Directory.LacksStatusesOf(record.Owner.Node):
		description.State = client.CameraUnknown
	case record.EnrolledSpool != 0 || status.LastContact != 0 || s.Recording.HasKnownFootage(camera.ID):
		description.State = client.CameraOffline
		description.AwaitingApproval = len(record.ProvisionalSpools) > 0 && record.AdmitsOnlyEnrolledSpool(s.HasQuorum())
	}
	return description
}

// isRunning reports whether member is this process or a reachable one. Without a quorum, a camera that
// has lost one of its two members stays in contact with the other, but none of its video is shown or saved.
func (s *Server) isRunning(member mesh.Member) bool {
	isReachable := func(peer mesh.PeerState) bool { return peer.Member == member && peer.Reachable }
	return member == s.Mesh.Self() || slices.ContainsFunc(s.Mesh.Peers(), isReachable)
}

// classifyConnected tells why a connected camera's main video is missing, if it is.
func classifyConnected(status ingest.CameraStatus) client.CameraState {
	switch {
	case status.LastContact.Sub(status.LastVideo) < noVideoTimeout && !status.Agent.LowRate:
		return client.CameraLive
	case !isCapturing(status):
		return client.CameraNoVideo
	case status.Agent.RateLimitKbps > 0:
		return client.CameraRateLimited
	default:
		return client.CameraWeakLink
	}
}

func isCapturing(status ingest.CameraStatus) bool {
	if details := status.Agent.Details; details != nil {
		// The reported age is rounded down and a report old, so it lags the age of the video by up to 2 s.
		return details.SourceError == "" && time.Duration(status.Agent.CaptureAgeSeconds)*time.Second < noVideoTimeout/2
	}
	// An agent of the first release reports only its backlog, which then reaches from the past to the present.
	threshold := status.AgentReportedAt.Add(-noVideoTimeout)
	spansThreshold := func(backlog media.TimeRange) bool { return backlog.Start <= threshold && threshold < backlog.End }
	return slices.ContainsFunc(status.Agent.Pending, spansThreshold)
}

// formatDevice names a spool. Operators know it as the device that holds it.
func formatDevice(spool media.SpoolID) string { return fmt.Sprintf("%016x", uint64(spool)) }

func (s *Server) getCamera(c *call) (client.CameraDetail, error) {
	camera, err := c.findPathCamera()
	if err != nil {
		return client.CameraDetail{}, err
	}
	status := s.Directory.Statuses(c.ctx)[camera.ID]
	detail := client.CameraDetail{
		Camera:            s.describeCamera(camera, status),
		Modems:            convertSlice(status.Agent.Modems, describeModem),
		BitrateTargetKbps: status.Agent.BitrateTargetKbps,
		BacklogFrames:     status.Agent.BacklogFrames,
		LostFrames:        status.Agent.LostFrames,
		RefusedFrames:     status.Agent.RefusedFrames,
	}
	if detail.State == client.CameraUnknown {
		detail.Modems = detail.Modems[:0]
	} else if !status.Connected {
		// The last report came over a modem that was up, which none is now.
		for index, modem := range detail.Modems {
			detail.Modems[index] = client.Modem{Name: modem.Name, State: modemDown}
		}
	}
	if record, exists := s.Ownership.Lookup(camera.ID); exists {
		detail.Epoch, detail.OwnerNode, detail.ReplicaNode = record.Epoch, int(record.Owner.Node), int(record.Replica.Node)
	}
	return detail, nil
}

func describeModem(modem wire.ModemStatus) client.Modem {
	return client.Modem{
		Name:         modem.Name,
		State:        modem.State,
		RateKbps:     modem.RateKbps,
		EstimateKbps: modem.EstimateKbps,
		RTTMs:        modem.RTTMs,
		Loss:         modem.Loss,
	}
}
