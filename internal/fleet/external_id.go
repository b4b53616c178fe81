package fleet

import (
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"

	"example.com/fieldcam/client/apierror"
)

// validateExternalID validates another system's name for a camera, which may be empty. That system must get it back unchanged.
func validateExternalID(id string) error {
	switch length := utf8.RuneCountInString(id); {
	case length > maxNameLength:
		return apierror.Errorf(apierror.Invalid, "external_id has %d characters, more than the limit of %d", length, maxNameLength)
	case strings.ContainsFunc(id, isForbiddenCharacter):
		return apierror.Errorf(apierror.Invalid, "external_id %+q contains a control, invisible or undecodable character", id)
	case id != "" && !hasText(id):
		return apierror.Errorf(apierror.Invalid, "external_id %q has only white space", id)
	}
	return nil
}

// indexExternalID replaces old by camera in r.byExternalID. Either may be nil. It requires the write lock.
func (r *Registry) indexExternalID(old, camera *Camera) {
	if old != nil && old.ExternalID != "" {
		others := slices.DeleteFunc(r.byExternalID[old.ExternalID], func(other *Camera) bool { return other.ID == old.ID })
		if r.byExternalID[old.ExternalID] = others; len(others) == 0 {
			delete(r.byExternalID, old.ExternalID)
		}
	}
	if camera != nil && camera.ExternalID != "" {
		r.byExternalID[camera.ExternalID] = append(r.byExternalID[camera.ExternalID], camera)
	}
}

// FindByExternalID returns the camera with exactly that external ID, or nil. Only the merge after a restore stores several, of which the
// newest counts.
func (r *Registry) FindByExternalID(id string) *Camera {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if len(r.byExternalID[id]) == 0 {
		return nil
	}
	return r.byID[slices.MaxFunc(r.byExternalID[id], func(a, b *Camera) int { return cmp.Compare(a.ID, b.ID) }).ID]
}

// setExternalID gives camera, which is a copy, an external ID that no other has. An empty id removes it.
func (r *Registry) setExternalID(camera *Camera, id string, scope Scope) error {
	if err := validateExternalID(id); err != nil || id == camera.ExternalID {
		return err
	}
	if other := r.FindByExternalID(id); other != nil && scope.CoversGroup(other.Group) {
		return apierror.Errorf(apierror.Conflict, "external_id %q is already in use by camera %q", id, other.Name)
	} else if other != nil {
		return apierror.Errorf(apierror.Conflict, "external_id %q is already in use", id)
	}
	camera.ExternalID = id
	return nil
}
