package api

import (
	"cmp"
	"fmt"
	"math"
	"net/url"
	"regexp"
	"strconv"
	"strings"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const maxPullURLLength = 2048

var fingerprintPattern = regexp.MustCompile(`^fingerprint=([[:xdigit:]]{2}:?){32}$`)

func (s *Server) addGatewayCamera(c *call, request client.NewGatewayCamera) (client.CameraKey, error) {
	source, secret := fleet.Source{Kind: fleet.SourcePush}, wire.NewPushSecret()
	if request.URL != "" {
		source.Kind = fleet.SourcePull
	}
	if err := c.applySourceUpdate(&source, client.SourceUpdate{URL: request.URL, Position: request.Position, SourceDelay: request.SourceDelay}); err != nil {
		return client.CameraKey{}, err
	}
	pushURLs, err := s.buildPushURLs(source.Kind, secret)
	if err != nil {
		return client.CameraKey{}, err
	}
	entry := fleet.GatewayEntry{Name: request.Name, Group: request.Group, ExternalID: request.ExternalID, Source: source, SecretDigest: secret.ComputeDigest()}
	camera, err := s.Fleet.AddGatewayCamera(c.ctx, entry, c.principal)
	if err != nil {
		return client.CameraKey{}, err
	}
	c.auditChange("camera.add", &camera, describeSource(source))
	return client.CameraKey{ID: camera.ID, Name: camera.Name, Group: camera.Group, PushURLs: pushURLs}, nil
}

// buildPushURLs returns nil for a pulled camera, whose secret is discarded.
func (s *Server) buildPushURLs(kind fleet.SourceKind, secret wire.PushSecret) (*client.PushURLs, error) {
	switch kind {
	case fleet.SourcePull:
		return nil, nil
	case fleet.SourcePush:
		return s.Gateways.BuildPushURLs(secret)
	default:
		return nil, apierror.Errorf(apierror.Conflict, "a caller's camera has only its link; create a new link")
	}
}

// drawKey returns what a new key of camera shows to its user, and what the ownership record keeps of it.
func (s *Server) drawKey(camera *fleet.Camera) (shown client.CameraKey, stored wire.PublicKey, err error) {
	shown = client.CameraKey{ID: camera.ID, Name: camera.Name, Group: camera.Group}
	if camera.Source == nil {
		key := s.Fleet.NewStreamKey(camera.ID)
		shown.StreamKey = key.Encode()
		return shown, key.Private.Public(), nil
	}
	secret := wire.NewPushSecret()
	shown.PushURLs, err = s.buildPushURLs(camera.Source.Kind, secret)
	return shown, secret.ComputeDigest(), err
}

func (s *Server) updateSource(c *call, update client.SourceUpdate) (client.Camera, error) {
	camera, err := c.findPathCamera()
	if err != nil {
		return client.Camera{}, err
	}
	updated, err := s.Fleet.UpdateSource(c.ctx, camera.ID, c.principal, func(source *fleet.Source) error { return c.applySourceUpdate(source, update) })
	if err != nil {
		return client.Camera{}, err
	}
	c.auditChange("camera.update", &updated, describeSource(*updated.Source))
	return s.Directory.DescribeCamera(&updated, new(s.Directory.Observe(c.ctx, camera.ID))), nil
}

func (c *call) applySourceUpdate(source *fleet.Source, update client.SourceUpdate) error {
	switch position := update.Position; {
	case source.Kind == fleet.SourceCaller:
		return apierror.Errorf(apierror.Conflict, "the source of a caller's camera cannot be changed")
	case update.URL != "" && source.Kind != fleet.SourcePull:
		return apierror.Errorf(apierror.Conflict, "a camera that pushes has no url; add another camera to pull from it")
	case position != nil && update.RemovePosition:
		return apierror.Errorf(apierror.Invalid, "give only one of position and remove_position")
	case position != nil && (math.Abs(position.Latitude) > 90 || math.Abs(position.Longitude) > 180 || position.Heading < 0 || position.Heading >= 360):
		return apierror.Errorf(apierror.Invalid, "latitude %v, longitude %v or heading %v is outside -90 to 90, -180 to 180 and 0 to 359",
			position.Latitude, position.Longitude, position.Heading)
	case position != nil:
		source.Position = &media.Position{Latitude: position.Latitude, Longitude: position.Longitude, Heading: position.Heading}
	case update.RemovePosition:
		source.Position = nil
	}
	if update.URL != "" {
		// The gateway connects to this address from inside the operator's networks.
		if err := cmp.Or(c.requireAllGroups(), checkPullURL(update.URL)); err != nil {
			return err
		}
		source.URL = update.URL
	}
	if update.SourceDelay == "unknown" {
		source.Delay = 0
	} else if update.SourceDelay != "" && source.Delay.UnmarshalText([]byte(update.SourceDelay)) != nil {
		return apierror.Errorf(apierror.Invalid, `source_delay %.40q is neither "unknown" nor %s`, update.SourceDelay, media.SourceDelayForm)
	}
	return nil
}

// checkPullURL quotes nothing, since text may hold a password.
func checkPullURL(text string) error {
	location, err := url.Parse(text)
	switch {
	case len(text) > maxPullURLLength:
		return apierror.Errorf(apierror.Invalid, "url has %d bytes, more than the limit of %d", len(text), maxPullURLLength)
	// A part of a password that contains "/", "?" or "#" may parse as the host or the port.
	case err != nil || strings.Contains(location.RequestURI()+location.Fragment, "@"):
		return apierror.Errorf(apierror.Invalid, "url is malformed; percent-encode special characters in the password")
	case location.Scheme != "rtsp" && location.Scheme != "rtsps" || location.Hostname() == "":
		return apierror.Errorf(apierror.Invalid, "url is not like rtsp://user:password@10.1.2.3/stream; a gateway pulls only rtsp and rtsps")
	case location.Fragment != "" && (location.Scheme != "rtsps" || !fingerprintPattern.MatchString(location.Fragment)):
		return apierror.Errorf(apierror.Invalid, `only an rtsps url may have a fragment, which must be "fingerprint=" and 64 hexadecimal digits`)
	}
	if port, err := strconv.ParseUint(location.Port(), 10, 16); location.Port() != "" && (err != nil || port == 0) {
		return apierror.Errorf(apierror.Invalid, "the port of url is not between 1 and 65535")
	}
	return nil
}

// formatPullAddress returns the scheme and the host of source, or "". Some cameras take their password in the path.
func formatPullAddress(source *fleet.Source) string {
	if source == nil || source.URL == "" {
		return ""
	}
	location, _ := url.Parse(source.URL) // checkPullURL has parsed it.
	return location.Scheme + "://" + location.Host
}

func describeSource(source fleet.Source) string {
	text := strings.TrimSpace(fmt.Sprintf("gateway %s %s", source.Kind, formatPullAddress(&source)))
	if position := source.Position; position != nil {
		text += fmt.Sprintf(", at %v,%v", position.Latitude, position.Longitude)
	}
	if source.Delay != 0 {
		text += fmt.Sprintf(", source delay %v", source.Delay.Duration())
	}
	return text
}

func (s *Server) isGatewayCamera(id media.CameraID) bool {
	camera := s.Fleet.GetCamera(id)
	return camera != nil && camera.Source != nil
}
