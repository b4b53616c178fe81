package api

import (
	"fmt"
	"slices"
	"strconv"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/upload"
)

const (
	requestFootageAction = "footage.request"
	cancelRequestAction  = "footage.request_cancel"
)

func (s *Server) requestFootage(c *call, period client.TimeRange) (client.FootageRequest, error) {
	if period.Start == 0 || period.End == 0 {
		return client.FootageRequest{}, apierror.Errorf(apierror.Invalid, "start and end are required")
	}
	c.query.checkPeriod(period)
	camera, err := c.findPathCamera()
	if err != nil {
		return client.FootageRequest{}, err
	}
	request, isNew, err := s.Upload.AddRequest(c.ctx, camera.ID,
		upload.Request{TimeRange: period, Origin: upload.OriginDirect, RequestedBy: c.principal.Name, IsLimited: c.requireRole(supervisor) != nil})
	if err != nil {
		return client.FootageRequest{}, err
	}
	if isNew {
		c.auditChange(requestFootageAction, camera, formatFootageRequest(request))
	}
	return s.describeFootageRequest(c.ctx, camera, request), nil
}

func formatFootageRequest(request upload.Request) string {
	return fmt.Sprintf("request %d, %s", request.ID, formatPeriod(request.TimeRange))
}

func (c *call) findPathRequest() (*fleet.Camera, upload.RequestID, error) {
	camera, err := c.findPathCamera()
	if err != nil {
		return nil, 0, err
	}
	text := c.request.PathValue("request")
	id, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return nil, 0, apierror.Errorf(apierror.Invalid, "request ID %q is not a positive 32-bit integer", text)
	}
	return camera, upload.RequestID(id), nil
}

func (s *Server) getFootageRequest(c *call) (client.FootageRequest, error) {
	camera, id, err := c.findPathRequest()
	if err != nil {
		return client.FootageRequest{}, err
	}
	request, err := s.Upload.GetRequest(c.ctx, camera.ID, id)
	if err != nil {
		return client.FootageRequest{}, err
	}
	return s.describeFootageRequest(c.ctx, camera, request), nil
}

func (s *Server) cancelFootageRequest(c *call) (noContent, error) {
	camera, id, err := c.findPathRequest()
	if err != nil {
		return noContent{}, err
	}
	request, err := s.Upload.CancelRequest(c.ctx, camera.ID, id, func(request upload.Request) error {
		if request.RequestedBy == c.principal.Name {
			return nil
		}
		return c.requireRole(supervisor)
	})
	return c.auditSuccess(err, cancelRequestAction, camera, formatFootageRequest(request)+", of "+request.RequestedBy)
}

// listFootageRequests returns open requests first, and each kind newest first.
func (s *Server) listFootageRequests(c *call) (list client.FootageRequestList, err error) {
	offset, limit := c.query.readPage()
	var cameras []*fleet.Camera
	if c.query.values.Has("camera") {
		cameras, err = c.findQueryCameras()
	} else {
		cameras, err = c.selectVisibleCameras(s.Upload.ListRequestedCameras()), c.query.err
	}
	if err != nil {
		return list, err
	}
	var entries []cameraRequest
	for _, camera := range cameras {
		for _, request := range s.Upload.ListRequests(camera.ID) {
			entries = append(entries, cameraRequest{camera, request})
		}
	}
	slices.SortFunc(entries, func(a, b cameraRequest) int { return upload.CompareRequests(a.Request, b.Request) })
	return client.FootageRequestList{Requests: s.describeRequestPage(c.ctx, selectPage(entries, offset, limit)), TotalCount: len(entries)}, nil
}

func (c *call) selectVisibleCameras(ids []media.CameraID) []*fleet.Camera {
	isHidden := func(camera *fleet.Camera) bool { return camera == nil || !c.principal.CoversGroup(camera.Group) }
	return slices.DeleteFunc(convertSlice(ids, c.server.Fleet.GetCamera), isHidden)
}
