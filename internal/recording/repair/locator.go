package repair

import (
	"slices"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
)

// Locator finds the subclusters to ask about cameras, for one state of the node table.
type Locator struct {
	findCamera func(media.CameraID) (footage.Camera, bool)
	All        []control.SubclusterID
	// TrustsRecords is false without a quorum, when a camera may have moved since its record was last seen.
	TrustsRecords bool
}

// NewFootageLocator returns a Locator for the present node table.
func (s *Service) NewFootageLocator() Locator {
	all := s.peers.ListSubclusters()
	return Locator{s.config.FindCamera, all, len(all) > 1 && s.peers.HasQuorum()}
}

// ListSubclusters returns, in ascending order, those that may have footage of camera. The result must not be modified.
func (l Locator) ListSubclusters(camera media.CameraID) []control.SubclusterID {
	if !l.TrustsRecords {
		return l.All
	}
	registration, _ := l.findCamera(camera)
	if registration.Record == nil || registration.Record.HasUnknownFootage {
		return l.All
	}
	// The nodes of a subcluster that is gone were removed after their footage was copied, or with a confirmation of its loss.
	return slices.DeleteFunc(registration.Record.ListFootageSubclusters(), func(id control.SubclusterID) bool { return !slices.Contains(l.All, id) })
}

// AwaitsRebuild reports whether a restore has left it open which subclusters have footage of the camera.
func (l Locator) AwaitsRebuild(registration footage.Camera) bool {
	return len(l.All) > 1 && registration.Record != nil && registration.Record.HasUnknownFootage
}
