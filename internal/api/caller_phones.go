package api

import (
	"context"
	"errors"
	"strings"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/fleet"
)

const (
	// callerActor stands for the holder of a link in the audit log. No account has a space in its name.
	callerActor = "the caller"
	// minPhoneTokenLength keeps a page from choosing a token that another could guess.
	minPhoneTokenLength = 20
)

var allGroupsScope = auth.Grant{Groups: []string{auth.AllGroups}}

// relayPhoneRequest answers a caller's phone. A phone that holds the link already needs no quorum.
func (s *Server) relayPhoneRequest(c *call, request client.PhoneRequest) (client.PhoneResponse, error) {
	idText, secret, _ := strings.Cut(request.Link, "-")
	camera, err := s.findLinkCamera(c.ctx, idText)
	if link := camera.GetCallerLink(); link == nil || !link.HasSecret(secret) || len(request.Phone) < minPhoneTokenLength {
		return client.PhoneResponse{State: client.LinkInvalid}, err
	}
	if s.classifyLink(camera, request.Phone) == client.LinkOpen {
		if err := s.applyPhoneAction(c, camera, request); err != nil {
			return client.PhoneResponse{}, err
		}
		if camera = s.Fleet.GetCamera(camera.ID); camera == nil {
			return client.PhoneResponse{State: client.LinkInvalid}, nil
		}
	}
	response, link := client.PhoneResponse{State: s.classifyLink(camera, request.Phone)}, camera.GetCallerLink()
	if response.State == client.LinkOpen && request.Action == client.PhoneClaim && link.IsBound() {
		response.PushSecret = string(link.DerivePushSecret(secret))
	}
	return response, nil
}

// findLinkCamera returns nil if there is none. Another node may just have added it.
func (s *Server) findLinkCamera(ctx context.Context, idText string) (*fleet.Camera, error) {
	id, err := parseCameraID(idText)
	if err != nil {
		return nil, nil
	}
	if s.Fleet.GetCamera(id) == nil {
		ctx, cancel := context.WithTimeout(ctx, registrySyncTimeout)
		defer cancel()
		if err := s.Store.Sync(ctx); err != nil {
			return nil, err
		}
	}
	return s.Fleet.GetCamera(id), nil
}

func (s *Server) classifyLink(camera *fleet.Camera, phone string) client.LinkState {
	switch link := camera.GetCallerLink(); {
	case link.HasExpired(s.getClusterTime()):
		return client.LinkExpired
	case link.EndedAt != 0 || s.isRevoked(camera):
		return client.LinkEnded
	case !link.AdmitsPhone(phone):
		return client.LinkTaken
	default:
		return client.LinkOpen
	}
}

func (s *Server) isRevoked(camera *fleet.Camera) bool {
	record, exists := s.Ownership.Lookup(camera.ID)
	return exists && record.Revoked
}

// applyPhoneAction returns once this node's registry has the outcome.
func (s *Server) applyPhoneAction(c *call, camera *fleet.Camera, request client.PhoneRequest) error {
	withEvent := func(action string) context.Context {
		event := s.newEvent(action, camera, "through gateway "+c.gateway.Name)
		event.Actor, event.Source = callerActor, request.Address
		return s.withAuditEvent(c.ctx, event)
	}
	switch request.Action {
	case client.PhoneRead:
		return nil
	case client.PhoneClaim:
		if camera.GetCallerLink().IsBound() {
			return nil
		}
		_, err := s.Fleet.UpdateCallerLink(withEvent(bindLinkAction), camera.ID, allGroupsScope, func(link *fleet.CallerLink) error {
			if link.IsBound() || !link.IsOpen(s.getClusterTime()) {
				return errUnchanged
			}
			link.BindPhone(request.Phone)
			return nil
		})
		if err != nil && !errors.Is(err, errUnchanged) {
			return err
		}
		return s.Store.Sync(c.ctx)
	case client.PhoneEnd:
		admitsPhone := func(link *fleet.CallerLink) bool { return link.AdmitsPhone(request.Phone) }
		if err := s.endLink(withEvent(endLinkAction), camera.ID, allGroupsScope, admitsPhone); err != nil {
			return err
		}
		return s.withdrawPushSecret(c.ctx, camera.ID)
	default:
		return apierror.Errorf(apierror.Invalid, `action is %.20q, expected "read", "claim" or "end"`, request.Action)
	}
}
