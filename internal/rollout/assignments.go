package rollout

import (
	"maps"

	"github.com/cespare/xxhash/v2"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/release"
)

// assignment is what one rollout means for the cameras of its stages so far.
type assignment struct {
	rolloutID string
	// document is the encoded release.Offer, or nil unless the rollout is running. revision is its hash, or 0.
	document []byte
	revision uint64
	// headers is indexed by the names that agents download.
	headers map[string]release.Header
}

// assignments gives each camera the latest rollout that has admitted it and has not ended. It is immutable.
type assignments struct {
	byCamera map[media.CameraID]*assignment
}

// findOffer returns nil unless a running rollout has camera.
func (a *assignments) findOffer(camera media.CameraID) *assignment {
	if found := a.byCamera[camera]; found != nil && found.revision != 0 {
		return found
	}
	return nil
}

func (a *assignments) getRevision(camera media.CameraID) uint64 {
	if found := a.byCamera[camera]; found != nil {
		return found.revision
	}
	return 0
}

func buildAssignment(row control.Row[record], files []storedFile) *assignment {
	result, rollout := &assignment{rolloutID: row.Name, headers: map[string]release.Header{}}, &row.Value
	if rollout.State != client.RolloutRunning {
		return result
	}
	offer := release.Offer{Version: rollout.Version, Attempt: rollout.Attempt, AllowsMetered: rollout.AllowsMetered, TrialSeconds: uint32(rollout.TrialSeconds)}
	for _, file := range files {
		offer.Headers = append(offer.Headers, file.Header)
		header := file.parseHeader()
		result.headers[release.FormatFileName(rollout.Version, header.Platform)] = header
	}
	result.document = offer.Encode()
	result.revision = xxhash.Sum64(result.document) | 1
	return result
}

// updateAssignments follows each change of the tables, and returns the cameras whose offer has changed.
func (s *Service) updateAssignments() (changed []media.CameraID) {
	next := &assignments{byCamera: map[media.CameraID]*assignment{}}
	for _, row := range s.listRows() {
		if !row.Value.hasEnded() {
			files, _ := s.releases.Get(string(row.Value.Version))
			built := buildAssignment(row, files.Value)
			for _, camera := range row.Value.listAdmitted() {
				next.byCamera[camera] = built
			}
		}
	}
	previous := s.assignments.Swap(next)
	all := maps.Clone(next.byCamera)
	maps.Copy(all, previous.byCamera)
	for camera := range all {
		if previous.getRevision(camera) != next.getRevision(camera) {
			changed = append(changed, camera)
		}
	}
	return changed
}

// GetRevision returns the revision of the camera's offer, or 0 if it has none. It takes no lock.
func (s *Service) GetRevision(camera media.CameraID) uint64 {
	return s.assignments.Load().getRevision(camera)
}

// GetOffer returns the camera's encoded release.Offer with its revision.
func (s *Service) GetOffer(camera media.CameraID) (revision uint64, document []byte) {
	if found := s.assignments.Load().findOffer(camera); found != nil {
		return found.revision, found.document
	}
	return 0, nil
}
