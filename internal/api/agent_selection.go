package api

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/management"
	"example.com/fieldcam/internal/media"
)

const (
	// agentManager is the role that may read from and change agents.
	agentManager = administrator

	cameraListPath = "/api/v1/cameras"
	// maxObservedAgents is the number of named cameras above which one list is faster than a lookup of each.
	maxObservedAgents = 16
	// recentContactAge is how long an offline camera is still called, which takes some seconds to fail.
	recentContactAge = time.Minute
)

var errGatewayCamera = apierror.Errorf(apierror.Conflict, "the camera streams through a gateway, and has no agent to manage")

// selectedAgent is a camera of a client.AgentSelection.
type selectedAgent struct {
	*fleet.Camera
	Description client.Camera
}

// checkManageable returns why the agent can never be managed as it is. An offline one passes.
func (a *selectedAgent) checkManageable() error {
	switch {
	case a.Description.Management == client.ManagementGateway:
		return errGatewayCamera
	case a.Description.State == client.CameraRevoked:
		return management.ErrRevoked
	case a.Description.Management == client.ManagementUnsupported:
		return management.ErrUnsupported
	}
	return nil
}

// checkReachable is checkManageable for a request that needs an answer now. A camera that has just disconnected may be in a takeover.
func (a *selectedAgent) checkReachable(now media.Timestamp) error {
	if err := a.checkManageable(); err != nil {
		return err
	}
	if a.Description.State == client.CameraOffline && now.Sub(a.Description.LastContact) > recentContactAge {
		return management.ErrOffline
	}
	return nil
}

// selectAgents returns the cameras of selection that are in the caller's groups: named ones in their order, and others by name.
// A filter may match none. It runs on any node.
func (c *call) selectAgents(selection client.AgentSelection) ([]selectedAgent, error) {
	query := queryParser{values: url.Values{}}
	for name, value := range selection.Filter {
		// An empty value, such as that of an unset shell variable, would select the whole fleet.
		if query.values.Set(name, value); strings.TrimSpace(value) == "" {
			query.reportProblem("the filter %q has no value", name)
		} else if (name == "spool_full" || name == "needs_approval") && strings.TrimSpace(value) == "false" {
			query.reportProblem("the filter %s=false excludes no camera; leave it out", name)
		}
	}
	switch hasCameras, hasFilter := len(selection.Cameras) > 0, len(selection.Filter) > 0; {
	case query.err != nil:
		return nil, query.err
	case hasCameras && !hasFilter && !selection.All:
		return c.describeNamedAgents(selection.Cameras)
	case hasCameras || hasFilter == selection.All:
		return nil, apierror.Errorf(apierror.Invalid, `select the cameras with exactly one of "cameras", "filter" and "all"`)
	}
	if err := query.checkNames(listFilterParameters()); err != nil {
		return nil, err
	}
	descriptions, err := c.fetchCameraList(query)
	agents := make([]selectedAgent, 0, len(descriptions))
	for _, description := range descriptions {
		if camera := c.server.Fleet.GetCamera(description.ID); camera != nil && c.principal.CoversGroup(camera.Group) {
			agents = append(agents, selectedAgent{camera, description})
		}
	}
	return agents, err
}

func (c *call) describeNamedAgents(ids []media.CameraID) ([]selectedAgent, error) {
	cameras, err := c.findCameras(ids)
	listed := map[media.CameraID]client.Camera{}
	if len(cameras) > maxObservedAgents {
		var descriptions []client.Camera
		descriptions, err = c.fetchCameraList(queryParser{values: url.Values{}})
		for _, description := range descriptions {
			listed[description.ID] = description
		}
	}
	if err != nil {
		return nil, err
	}
	return convertSlice(cameras, func(camera *fleet.Camera) selectedAgent {
		description, isListed := listed[camera.ID]
		if !isListed {
			description = c.server.Directory.DescribeCamera(camera, new(c.server.Directory.Observe(c.ctx, camera.ID)))
		}
		return selectedAgent{camera, description}
	}), nil
}

// fetchCameraList runs the camera list as the caller, so that a selection is what that list shows.
func (c *call) fetchCameraList(query queryParser) ([]client.Camera, error) {
	request, err := http.NewRequestWithContext(c.ctx, http.MethodGet, cameraListPath+"?"+query.values.Encode(), nil)
	if err != nil {
		return nil, err
	}
	copyHeaders(request.Header, c.request.Header, []string{"Authorization"})
	response := &bufferedResponse{header: http.Header{}}
	listing := &call{
		server: c.server, ctx: c.ctx, request: request, response: &responseWriter{ResponseWriter: response}, query: query,
		source: c.source, principal: c.principal,
	}
	if err := c.server.serveCameraList().handle(listing); err != nil {
		return nil, err
	}
	if listing.response.status != http.StatusOK {
		failure := apierror.Errorf(apierror.Unavailable, "the index node answered with status %d", listing.response.status)
		_ = json.Unmarshal(response.Bytes(), failure) // The status alone decides.
		return nil, failure
	}
	var list client.CameraList
	if err := json.Unmarshal(response.Bytes(), &list); err != nil {
		return nil, fmt.Errorf("read the camera list of the index node: %w", err)
	}
	if list.Partial {
		return nil, apierror.Errorf(apierror.Unavailable, "this node reaches no index node, so it cannot tell which cameras match")
	}
	return list.Cameras, nil
}

// bufferedResponse is an http.ResponseWriter that keeps the body.
type bufferedResponse struct {
	bytes.Buffer
	header http.Header
}

func (r *bufferedResponse) Header() http.Header { return r.header }
func (r *bufferedResponse) WriteHeader(int)     {}

// SetWriteDeadline is for http.ResponseController.
func (r *bufferedResponse) SetWriteDeadline(time.Time) error { return nil }
