package api

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	// registrySyncTimeout bounds the wait for a camera that another node has just added.
	registrySyncTimeout = time.Second
	modemDown           = "down"
)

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
	if camera == nil || !c.principal.CoversCamera(id, camera.Group) {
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

func (s *Server) getCamera(c *call) (client.CameraDetail, error) {
	camera, err := c.findPathCamera()
	if err != nil {
		return client.CameraDetail{}, err
	}
	observed := s.Directory.Observe(c.ctx, camera.ID)
	if observed.IsPartial {
		c.markLocalAnswer()
	}
	status := &observed.Status
	detail := client.CameraDetail{
		Camera:            s.Directory.DescribeCamera(camera, &observed),
		Modems:            convertSlice(status.Agent.Modems, describeModem),
		BitrateTargetKbps: status.Agent.BitrateTargetKbps,
		BacklogFrames:     status.Agent.BacklogFrames,
		LostFrames:        status.Agent.LostFrames,
		RefusedFrames:     status.Agent.RefusedFrames,
	}
	detail.Settings = s.describeSettings(camera.ID, status.Agent.Details)
	if c.principal.Role.Includes(administrator) {
		detail.PullAddress = formatPullAddress(camera.Source)
	}
	if detail.State == client.CameraUnknown {
		detail.Modems = detail.Modems[:0]
	} else if !status.Connected {
		// The last report came over a modem that was up, which none is now.
		for index, modem := range detail.Modems {
			detail.Modems[index] = client.Modem{Name: modem.Name, State: modemDown}
		}
	}
	if uploads := status.Agent.Upload; uploads != nil {
		for index, budget := range uploads.Budgets[:min(len(uploads.Budgets), len(detail.Modems))] {
			detail.Modems[index].MonthBytes, detail.Modems[index].BudgetBytes = budget.UsedBytes, budget.LimitBytes
		}
	}
	if record, exists := s.Ownership.Lookup(camera.ID); exists {
		detail.Epoch, detail.OwnerNode, detail.ReplicaNode = record.Epoch, int(record.Owner.Node), int(record.Replica.Node)
		detail.StandbyNode = int(record.Standby.Node)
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
		Transport:    modem.Transport.String(),
	}
}
