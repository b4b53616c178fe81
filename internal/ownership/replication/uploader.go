package replication

import (
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// GrantUpload is GrantSession for a session that submits no live frame. Its incarnation therefore does not supersede that of
// the live session.
func (r *Replicator) GrantUpload(camera media.CameraID, hello wire.Hello) (Grant, error) {
	s := r.getServedStream(camera)
	if s == nil {
		return Grant{}, ErrRetry
	}
	lastGranted := s.lastGranted
	grant, err := r.GrantSession(camera, hello)
	s.lastGranted, grant.Provisional, grant.Demand = lastGranted, false, 0
	return grant, err
}
