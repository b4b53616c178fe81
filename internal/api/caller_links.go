package api

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"rsc.io/qr"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	createLinkAction = "caller.link"
	bindLinkAction   = "caller.consent"
	endLinkAction    = "caller.end"

	defaultLinkLifetime = 2 * time.Hour
	maxLinkLifetime     = 24 * time.Hour
	// maxHourlyLinks keeps one account from filling the registry.
	maxHourlyLinks = 600
	maxLabelLength = 60
)

// errUnchanged ends the update of a link without a commit.
var errUnchanged = errors.New("the link needs no change")

func (s *Server) createCallerLink(c *call, request client.CallerLinkRequest) (client.CallerLink, error) {
	if request.LifetimeSeconds < 0 || request.LifetimeSeconds > int(maxLinkLifetime.Seconds()) {
		return client.CallerLink{}, apierror.Errorf(apierror.Invalid, "lifetime_s is %d, expected 1 to %.0f", request.LifetimeSeconds, maxLinkLifetime.Seconds())
	}
	if length := utf8.RuneCountInString(request.Label); length > maxLabelLength {
		return client.CallerLink{}, apierror.Errorf(apierror.Invalid, "label has %d characters, more than the limit of %d", length, maxLabelLength)
	}
	baseURL, now := s.Gateways.GetEndpoints().HTTPS, s.getClusterTime()
	if baseURL == "" {
		return client.CallerLink{}, apierror.Errorf(apierror.Conflict, "a caller's link needs a gateway that serves HTTPS; ask an administrator to add one")
	}
	if s.countLinksSince(c.principal.Name, now.Add(-time.Hour)) >= maxHourlyLinks {
		return client.CallerLink{}, apierror.Errorf(apierror.Conflict, "%s has made its limit of %d links within the last hour", c.principal.Name, maxHourlyLinks)
	}
	group := fleet.CallerGroup
	if !c.principal.CoversGroup(group) && len(c.principal.Groups) > 0 {
		group = c.principal.Groups[0]
	}
	expiresAt := now.Add(cmp.Or(time.Duration(request.LifetimeSeconds)*time.Second, defaultLinkLifetime))
	camera, secret, err := s.Fleet.AddCallerCamera(c.ctx,
		fleet.NewCallerCamera{Label: request.Label, Group: cmp.Or(request.Group, group), CreatedBy: c.principal.Name, ExpiresAt: expiresAt}, c.principal)
	if err != nil {
		return client.CallerLink{}, err
	}
	c.auditChange(createLinkAction, &camera, "expires at "+expiresAt.String())
	url := fmt.Sprintf("%s/call/#%d-%s", baseURL, camera.ID, secret)
	code, err := encodeQRCode(url)
	return client.CallerLink{Camera: camera.ID, Name: camera.Name, Group: camera.Group, URL: url, ExpiresAt: expiresAt, QRCode: code}, err
}

// encodeQRCode returns a data URL of a PNG image of url.
func encodeQRCode(url string) (string, error) {
	code, err := qr.Encode(url, qr.M)
	if err != nil {
		return "", fmt.Errorf("encode a link of %d bytes as a QR code: %w", len(url), err)
	}
	return "data:image/png;base64," + base64.StdEncoding.EncodeToString(code.PNG()), nil
}

func (s *Server) countLinksSince(account string, start media.Timestamp) int {
	return len(slices.DeleteFunc(s.Fleet.ListGatewayCameras(), func(camera *fleet.Camera) bool {
		link := camera.GetCallerLink()
		return link == nil || link.CreatedBy != account || camera.CreatedAt < start
	}))
}

// endCallerLink is open to everyone who sees the camera, since a call is handed from one dispatcher to another.
func (s *Server) endCallerLink(c *call) (client.Camera, error) {
	camera, err := c.findPathCamera()
	if err != nil {
		return client.Camera{}, err
	}
	if camera.GetCallerLink() == nil {
		return client.Camera{}, apierror.Errorf(apierror.Conflict, "camera %q is not a caller's", camera.Name)
	}
	if err := s.endLink(c.ctx, camera.ID, c.principal, nil); err != nil {
		return client.Camera{}, err
	}
	if c.commitTime.Load() != 0 { // The link had not ended before.
		c.auditChange(endLinkAction, camera, "")
	}
	if err := s.withdrawPushSecret(c.ctx, camera.ID); err != nil {
		return client.Camera{}, err
	}
	return s.Directory.DescribeLocally(cmp.Or(s.Fleet.GetCamera(camera.ID), camera)), nil
}

// endLink records the end of a link, unless it has ended or mayEnd, which may be nil, returns false. withdrawPushSecret must follow.
func (s *Server) endLink(ctx context.Context, id media.CameraID, scope fleet.Scope, mayEnd func(*fleet.CallerLink) bool) error {
	_, err := s.Fleet.UpdateCallerLink(ctx, id, scope, func(link *fleet.CallerLink) error {
		if link.EndedAt != 0 || mayEnd != nil && !mayEnd(link) {
			return errUnchanged
		}
		link.EndedAt = s.getClusterTime()
		return nil
	})
	if err != nil && !errors.Is(err, errUnchanged) {
		return err
	}
	return s.Store.Sync(ctx)
}

// withdrawPushSecret stops the video of a link that has ended. Unlike a revocation, it lets gateways upload what they hold.
func (s *Server) withdrawPushSecret(ctx context.Context, id media.CameraID) error {
	if !s.Fleet.GetCamera(id).IsEndedCall() || !s.hasPushSecret(id) {
		return nil
	}
	return s.Ownership.WithdrawSecret(ctx, id)
}

func (s *Server) hasPushSecret(id media.CameraID) bool {
	record, exists := s.Ownership.Lookup(id)
	return exists && !record.Revoked && record.PublicKey != wire.NoSecretDigest
}
