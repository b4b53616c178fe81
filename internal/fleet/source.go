package fleet

import (
	"context"
	"maps"
	"slices"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// SourceKind says how a gateway gets a camera's video.
type SourceKind string

// The kinds of gateway cameras.
const (
	SourcePush   SourceKind = "push"
	SourcePull   SourceKind = "pull"
	SourceCaller SourceKind = "caller"
)

// Source describes a camera that has no agent of its own. It is immutable once it has been shared.
type Source struct {
	Kind SourceKind `json:"kind"`
	// URL is the RTSP location of a SourcePull camera. It may hold a password, so only gateways get it.
	URL string `json:"url,omitempty"`
	// Position is set for a fixed camera.
	Position *media.Position `json:"position,omitempty"`
	// Delay is an administrator's bound of the time from capture to the gateway, or zero if there is none.
	Delay media.SourceDelay `json:"delay,omitzero"`
	// Link is set for a SourceCaller camera.
	Link *CallerLink `json:"link,omitempty"`
}

// GatewayEntry is one requested gateway camera.
type GatewayEntry struct {
	// An empty Group is DefaultGroup.
	Name, Group, ExternalID string
	Source                  Source
	// SecretDigest is wire.PushSecret.ComputeDigest. A SourcePull camera has that of a discarded secret.
	SecretDigest wire.PublicKey
}

// AddGatewayCamera registers a camera that gateways serve. A name in use is an apierror.Conflict.
func (r *Registry) AddGatewayCamera(ctx context.Context, entry GatewayEntry, scope Scope) (Camera, error) {
	return r.addGatewayCamera(ctx, scope, func(media.CameraID) GatewayEntry { return entry })
}

// addGatewayCamera calls buildEntry for each attempt, with the ID that the camera would get.
func (r *Registry) addGatewayCamera(ctx context.Context, scope Scope, buildEntry func(media.CameraID) GatewayEntry) (camera Camera, err error) {
	err = r.runTransaction(ctx, func(t *transaction) error {
		id := t.allocateID()
		entry := buildEntry(id)
		change, err := r.planEntry(Entry{Name: entry.Name, Group: entry.Group, ExternalID: entry.ExternalID}, map[string]int{}, ImportOptions{Scope: scope})
		other := r.FindCamera(entry.Name)
		switch {
		case r.GetCamera(id) != nil: // A concurrent change has taken id, and with it any name that was derived from id.
			return control.ErrConflict
		case other != nil:
			return apierror.Errorf(apierror.Conflict, "name %q is already in use", other.Name)
		case err != nil:
			return err
		}
		if r.countCameras() >= MaxCameraCount {
			return apierror.Errorf(apierror.TooLarge, "the registry holds its limit of %d cameras", MaxCameraCount)
		}
		camera = change.Camera
		camera.ID, camera.CreatedAt, camera.Source = id, r.config.Now(), &entry.Source
		return t.commitOps(ctx, camera.newPutOp(), r.config.NewRecordOp(id, entry.SecretDigest))
	})
	return camera, err
}

// UpdateSource applies modify to a copy of a gateway camera's source, and stores that.
func (r *Registry) UpdateSource(ctx context.Context, id media.CameraID, scope Scope, modify func(*Source) error) (updated Camera, err error) {
	err = r.runTransaction(ctx, func(t *transaction) error {
		camera := r.GetCamera(id)
		if camera == nil || !scope.CoversGroup(camera.Group) {
			return NewNotFoundError(id)
		}
		if camera.Source == nil {
			return apierror.Errorf(apierror.Conflict, "camera %q has its own agent, whose configuration names its source", camera.Name)
		}
		updated = *camera
		updated.Source = new(*camera.Source)
		if err := modify(updated.Source); err != nil {
			return err
		}
		return t.commitOps(ctx, updated.newPutOp())
	})
	return updated, err
}

// ListGatewayCameras returns a new slice of the cameras that have a Source, in no order.
func (r *Registry) ListGatewayCameras() []*Camera {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return slices.AppendSeq(make([]*Camera, 0, len(r.gatewayCameras)), maps.Values(r.gatewayCameras))
}
