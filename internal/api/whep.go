package api

import (
	"cmp"
	"context"
	"io"
	"mime"
	"net/http"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/api/whep"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/webrtcport"
)

const (
	whepSessionPath = "/api/v1/whep-sessions/"
	// warningHeader says what a successful response leaves out.
	warningHeader = "Fieldcam-Warning"
)

func (s *Server) createWHEPSession(c *call) error {
	track := media.TrackVideo
	if readChoice(&c.query, "track", []string{media.TrackVideo.String(), media.TrackLowVideo.String()}) == media.TrackLowVideo.String() {
		track = media.TrackLowVideo
	}
	camera, err := c.findPathCamera()
	if err := cmp.Or(err, c.requireLiveAccess()); err != nil {
		return err
	}
	if s.WHEP == nil {
		return apierror.Errorf(apierror.Conflict, "this node has no WebRTC port; an administrator can set whep.listen")
	}
	if contentType, _, _ := mime.ParseMediaType(c.request.Header.Get("Content-Type")); contentType != webrtcport.ContentType {
		return apierror.Errorf(apierror.Invalid, "the Content-Type is %.40q, expected %s", contentType, webrtcport.ContentType)
	}
	// The session outlasts the request, and is supervised as a stream of its own.
	viewing := &call{server: s, ctx: context.Background(), source: c.source, principal: c.principal}
	lifetime, release, err := s.streams.addStream(viewing)
	if err != nil {
		return err
	}
	s.streams.addCamera(viewing, camera.ID)
	answer, err := s.WHEP.StartSession(c.ctx, whep.Request{
		Offer: c.body, Camera: camera.ID, Track: track, Access: s.newViewerAccess(viewing, "WHEP"), Owner: c.principal.Name, Lifetime: lifetime, OnEnd: release,
	})
	if err != nil {
		return err
	}
	if answer.Warning != "" {
		c.response.Header().Set(warningHeader, answer.Warning)
	}
	c.response.Header().Set("Location", whepSessionPath+answer.SessionID)
	c.response.WriteHeader(http.StatusCreated)
	_, err = io.WriteString(c.response, answer.SDP) // A session whose answer is lost times out.
	return err
}

func (s *Server) patchWHEPSession(c *call) (noContent, error) {
	if err := webrtcport.CheckPatch(c.request.Header); err != nil {
		return noContent{}, apierror.Errorf(apierror.Invalid, "%v", err)
	}
	// The candidates are discarded, so the request need not reach the session's node, as behind a load balancer.
	return noContent{}, nil
}

func (s *Server) deleteWHEPSession(c *call) (noContent, error) {
	if s.WHEP == nil || !s.WHEP.EndSession(c.request.PathValue("session"), c.principal.Name) {
		return noContent{}, apierror.Errorf(apierror.NotFound, "this node has no such WHEP session")
	}
	return noContent{}, nil
}
