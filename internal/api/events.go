package api

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/incident"
	"example.com/fieldcam/internal/media"
)

const maxListedEvents = 10_000

// commitEvents fails unless events, and all that this node recorded before them, reach a disk. It marks the
// response unless they also reach a second one, and can reach an index node.
func (c *call) commitEvents(events ...audit.Event) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(c.ctx), durabilityTimeout)
	defer cancel()
	if err := c.server.Audit.CommitEvents(ctx, events...); err != nil {
		return apierror.Errorf(apierror.Unavailable, "store the event: %v", err)
	}
	if !c.server.Audit.WaitForSecondCopy(ctx) {
		c.response.Header().Set(client.SingleCopyHeader, "true")
	}
	if !c.server.Index.ReachesIndexNode() {
		c.markLocalAnswer()
	}
	return nil
}

func (s *Server) listEvents(c *call) (client.EventList, error) {
	period := c.query.readPeriod()
	camera, err := c.findPathCamera()
	if err != nil {
		return client.EventList{}, err
	}
	query := audit.MarkerQuery{Cameras: []media.CameraID{camera.ID}, Period: period, Limit: maxListedEvents + 1}
	markers, coverage, err := s.Audit.FetchMarkers(c.ctx, audit.Confirmed, query)
	if err != nil {
		return client.EventList{}, err
	}
	if coverage.IsLocal {
		c.markLocalAnswer()
	}
	return client.EventList{
		Events:           convertSlice(selectPage(markers[0], 0, maxListedEvents), incident.DescribeMarker),
		Truncated:        len(markers[0]) > maxListedEvents,
		UnreachableNodes: s.listNodeNames(coverage.Unreachable),
	}, nil
}

// findMarkers returns the markers of camera whose numbers are in [firstNumber, lastNumber].
func (s *Server) findMarkers(
	ctx context.Context, freshness audit.Freshness, camera media.CameraID, firstNumber, lastNumber uint64,
) ([]audit.Marker, audit.Coverage, error) {
	query := audit.MarkerQuery{Cameras: []media.CameraID{camera}, FirstNumber: firstNumber, LastNumber: lastNumber}
	markers, coverage, err := s.Audit.FetchMarkers(ctx, freshness, query)
	return slices.Concat(markers...), coverage, err
}

func (s *Server) acknowledgeAlert(c *call) (noContent, error) {
	if strings.HasPrefix(c.principal.Name, "token:") && !c.principal.Role.Includes(supervisor) {
		return noContent{}, apierror.Errorf(apierror.Forbidden,
			"%s is an API token with the %s role; acknowledging an alert needs a user or a supervisor token", c.principal.Name, c.principal.Role)
	}
	camera, err := c.findPathCamera()
	if err != nil {
		return noContent{}, err
	}
	alert, err := s.findAlert(c.ctx, camera, c.request.PathValue("event"))
	if err != nil {
		return noContent{}, err
	}
	if alert.Acknowledged != nil {
		return noContent{}, c.commitEvents()
	}
	event := c.newEvent(audit.ActionAcknowledge, camera, alert.Added.Detail)
	event.Marker = alert.Added.Marker
	return noContent{}, c.commitEvents(event)
}

// findAlert waits at most keyLookupTimeout for an alert that is open here, so that a hung node barely delays an acknowledgement.
func (s *Server) findAlert(ctx context.Context, camera *fleet.Camera, id string) (audit.Marker, error) {
	number, _ := strconv.ParseUint(id, 16, 64) // An invalid ID is not found.
	lookup, cancel := context.WithTimeout(ctx, keyLookupTimeout)
	defer cancel()
	// The subscription may not yet show the acknowledgement of a request that is being repeated.
	markers, coverage, err := s.findMarkers(lookup, audit.BestEffort, camera.ID, number, number)
	if len(markers) == 0 {
		if open := s.Audit.FindOpenAlert(camera.ID, number); open != nil {
			return audit.Marker{Added: *open}, nil
		}
		markers, coverage, err = s.findMarkers(ctx, audit.Recorded, camera.ID, number, number)
	}
	if err != nil {
		return audit.Marker{}, err
	}
	if len(markers) == 0 && s.mayLackEvents(coverage) {
		return audit.Marker{}, apierror.Errorf(apierror.Unavailable, "this node does not know alert %q of camera %q, and has no answer from %s",
			id, camera.Name, strings.Join(s.listNodeNames(coverage.Unreachable), ", "))
	}
	if len(markers) == 0 || markers[0].Added.Action != audit.ActionAlert {
		return audit.Marker{}, apierror.Errorf(apierror.NotFound, "camera %q has no alert %q", camera.Name, id)
	}
	return markers[0], nil
}

// mayLackEvents reports whether an answer with coverage may lack an event that was confirmed without a mark. Such an
// event is on two nodes, which are in two failure domains if the cluster has two.
func (s *Server) mayLackEvents(coverage audit.Coverage) bool {
	nodes := s.Nodes.List()
	absent := control.FilterNodes(nodes, func(node control.NodeInfo) bool { return slices.Contains(coverage.Unreachable, node.ID) })
	if len(absent) > 0 && (coverage.IsLocal || s.lacksQuorum()) {
		return true
	}
	return len(control.ListDomains(absent)) > 1 || (len(absent) > 1 && len(control.ListDomains(nodes)) == 1)
}
