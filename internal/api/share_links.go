package api

import (
	"fmt"
	"slices"
	"strings"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
)

const (
	createShareAction = "share.create"
	revokeShareAction = "share.revoke"

	sharePageDirectory = "share"
)

func (s *Server) createShareLink(c *call, request client.NewShareLink) (client.ShareLink, error) {
	cameras, err := c.findCameras(request.Cameras)
	if err != nil {
		return client.ShareLink{}, err
	}
	link, secret, err := s.auth.CreateShareLink(c.ctx, c.principal, auth.ShareTerms{
		Title: strings.TrimSpace(request.Title), Cameras: convertSlice(cameras, getCameraID), Period: request.Period,
		OmitsLive: request.OmitLive, HasAudio: request.Audio, ExpiresAt: request.ExpiresAt,
	}, request.Passcode)
	if err != nil {
		return client.ShareLink{}, err
	}
	c.auditShareLink(createShareAction, &link)
	description := s.describeShareLink(c.principal, &link)
	// Browsers send a fragment to no server or proxy.
	description.URL = fmt.Sprintf("%s/%s/#%s", s.getPublicURL(c), sharePageDirectory, secret)
	description.QRCode, err = encodeQRCode(description.URL)
	return description, err
}

// getPublicURL returns this node's api.public_url. The request's own host may be one that only the caller reaches.
func (s *Server) getPublicURL(c *call) string {
	nodes := s.Nodes.List()
	if index := slices.IndexFunc(nodes, func(node control.NodeInfo) bool { return node.Name == s.Settings.Name }); index >= 0 {
		return strings.TrimSuffix(nodes[index].APIURL, "/")
	}
	return getBaseURL(c.request)
}

func (s *Server) listShareLinks(c *call) (client.ShareLinkList, error) {
	camera := media.CameraID(c.query.readInteger("camera", 1<<32-1))
	if c.query.err == nil && camera != 0 {
		_, c.query.err = c.findCamera(camera)
	}
	list := client.ShareLinkList{Links: []client.ShareLink{}}
	for _, link := range s.auth.ListShareLinks() {
		if (camera == 0 || slices.Contains(link.Cameras, camera)) && c.canManageLink(&link) {
			list.Links = append(list.Links, s.describeShareLink(c.principal, &link))
		}
	}
	return list, c.query.err
}

// canManageLink lets the supervisor of any one of a link's cameras see and revoke it.
func (c *call) canManageLink(link *auth.ShareLink) bool {
	return c.requireAllGroups() == nil || link.FormatCreator() == c.principal.Name ||
		slices.ContainsFunc(link.Cameras, func(id media.CameraID) bool { return c.server.checkCameraAccess(c.principal, id) == nil })
}

func (s *Server) revokeShareLink(c *call) (client.ShareLink, error) {
	link, isChanged, err := s.auth.RevokeShareLink(c.ctx, c.principal, c.request.PathValue("link"), c.canManageLink)
	if err != nil {
		return client.ShareLink{}, err
	}
	if isChanged {
		c.auditShareLink(revokeShareAction, &link)
	}
	return s.describeShareLink(c.principal, &link), nil
}

func (c *call) auditShareLink(action string, link *auth.ShareLink) {
	for _, id := range link.Cameras {
		c.auditChange(action, c.server.Fleet.GetCamera(id), formatShareLink(link))
	}
}

// formatShareLink returns the details of an audit event.
func formatShareLink(link *auth.ShareLink) string {
	terms := []string{strings.TrimSuffix(fmt.Sprintf("link %s %q", link.ID, link.Title), ` ""`)}
	if !link.OmitsLive {
		terms = append(terms, "live")
	}
	if link.Period.End != 0 {
		terms = append(terms, "recording "+formatPeriod(link.Period))
	}
	if link.HasAudio {
		terms = append(terms, "sound")
	}
	if link.Passcode != nil {
		terms = append(terms, "passcode")
	}
	return strings.Join(terms, ", ") + ", until " + link.ExpiresAt.String()
}

func describeShareTerms(link *auth.ShareLink) client.ShareTerms {
	return client.ShareTerms{
		Title: link.Title, Cameras: link.Cameras, Period: link.Period, OmitLive: link.OmitsLive, Audio: link.HasAudio, ExpiresAt: link.ExpiresAt,
	}
}

// describeShareLink leaves out the cameras that principal may not see.
func (s *Server) describeShareLink(principal auth.Principal, link *auth.ShareLink) client.ShareLink {
	state, _ := s.auth.GetShareState(link)
	description := client.ShareLink{
		ID: link.ID, ShareTerms: describeShareTerms(link), State: client.ShareState(state), HasPasscode: link.Passcode != nil,
		CreatedBy: link.FormatCreator(), CreatedAt: link.CreatedAt, RevokedBy: link.RevokedBy, RevokedAt: link.RevokedAt,
	}
	description.Cameras, description.CameraNames = []media.CameraID{}, []string{}
	for _, id := range link.Cameras {
		if camera := s.Fleet.GetCamera(id); camera != nil && principal.CoversGroup(camera.Group) {
			description.Cameras, description.CameraNames = append(description.Cameras, id), append(description.CameraNames, camera.Name)
		}
	}
	return description
}

// selectSharedCameras returns the cameras of view, which may be nil, that a link shows and principal may see. It never returns nil.
func (s *Server) selectSharedCameras(principal auth.Principal, view *client.CameraView) []media.CameraID {
	shared := []media.CameraID{}
	if view == nil {
		return shared
	}
	for _, id := range view.Cameras {
		if camera := s.Fleet.GetCamera(id); camera != nil && principal.CoversGroup(camera.Group) && s.auth.IsShared(id, camera.Group) {
			shared = append(shared, id)
		}
	}
	return shared
}
