package api

import (
	"example.com/fieldcam/internal/api/live"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
)

// auditViewing is auditAccess for an action that lasts until end is called.
func (c *call) auditViewing(action string, camera *fleet.Camera, detail string) (end func()) {
	return c.server.Audit.StartViewing(c.newEvent(action, camera, detail))
}

// serveViewer serves a live socket, whose callbacks all run on the calling goroutine.
func (s *Server) serveViewer(c *call) error {
	endsByCamera := map[media.CameraID][]func(){}
	s.Live.Serve(c.response, c.request, live.Access{
		Authorize: func(id media.CameraID) error {
			principal, err := s.auth.Refresh(c.principal)
			if err != nil {
				return err
			}
			return s.checkCameraAccess(principal, id)
		},
		OnView: func(id media.CameraID) {
			endsByCamera[id] = append(endsByCamera[id], c.auditViewing("footage.view", s.Fleet.GetCamera(id), ""))
		},
		OnViewEnd: func(id media.CameraID) {
			endsByCamera[id][0]()
			if endsByCamera[id] = endsByCamera[id][1:]; len(endsByCamera[id]) == 0 {
				delete(endsByCamera, id)
			}
		},
	})
	return nil
}
