package api

import (
	"strings"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/preauth"
)

// gatewayRole marks a route that only an enrolled gateway may call. No account has it.
const gatewayRole auth.Role = "gateway"

// gatewayActorPrefix precedes a gateway's name in the audit log. An account's name cannot contain its colon.
const gatewayActorPrefix = "gateway:"

// authenticateGateway sets c.gateway.
func (c *call) authenticateGateway() (err error) {
	credential := strings.TrimPrefix(c.request.Header.Get("Authorization"), "Bearer ")
	if c.gateway, err = c.server.Gateways.Authenticate(c.ctx, credential); err == nil {
		preauth.FindRequestConn(c.request).LiftLimits()
	}
	return err
}

// auditGatewayChange is auditChange for a request of the gateway called name.
func (c *call) auditGatewayChange(action, name string) {
	event := c.newEvent(action, nil, name)
	event.Actor = gatewayActorPrefix + name
	c.recordChange(event)
}

func (s *Server) listGateways(c *call) (client.GatewayList, error) {
	return client.GatewayList{Gateways: s.Gateways.ListGateways(c.ctx)}, nil
}

// addGateway needs all groups, because a gateway can send the video of every gateway camera, and gets their passwords.
func (s *Server) addGateway(c *call, request client.NewGateway) (client.GatewayToken, error) {
	if err := c.requireAllGroups(); err != nil {
		return client.GatewayToken{}, err
	}
	token, err := s.Gateways.AddGateway(c.ctx, request.Name)
	if err == nil {
		c.auditChange("gateway.add", nil, token.Name)
	}
	return token, err
}

func (s *Server) revokeGateway(c *call) (client.RevokeResult, error) {
	if err := c.requireAllGroups(); err != nil {
		return client.RevokeResult{}, err
	}
	name := strings.ToLower(c.request.PathValue("gateway"))
	pending, err := s.Gateways.RevokeGateway(c.ctx, name)
	if err == nil {
		c.auditChange("gateway.revoke", nil, name)
	}
	return client.RevokeResult{Pending: append([]media.CameraID{}, pending...)}, err
}

func (s *Server) enrolGateway(c *call, enrolment client.GatewayEnrolment) (noContent, error) {
	isNew, err := s.Gateways.EnrolGateway(c.ctx, enrolment)
	if err == nil && isNew {
		c.auditGatewayChange("gateway.enrol", enrolment.Name)
	}
	return noContent{}, err
}

func (s *Server) reportGateway(c *call, report client.GatewayReport) (client.GatewayAssignment, error) {
	return s.Gateways.HandleReport(c.ctx, c.gateway, report)
}

func (s *Server) claimCamera(c *call, claim client.GatewayClaim) (noContent, error) {
	return noContent{}, s.Gateways.GrantClaim(c.ctx, c.gateway, claim)
}
