package fleet

import (
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"

	"example.com/fieldcam/client/apierror"
)

// parseExternalID validates another system's name for a camera, which may be empty. Only the white space around it is removed, because
// that system must get it back unchanged.
func parseExternalID(text string) (string, error) {
	id := strings.TrimSpace(text)
	switch length := utf8.RuneCountInString(id); {
	case length > maxNameLength:
		return "", apierror.Errorf(apierror.Invalid, "external_id has %d characters, more than the limit of %d", length, maxNameLength)
	case strings.ContainsFunc(id, isForbiddenCharacter):
		return "", apierror.Errorf(apierror.Invalid, "external_id %+q contains a control, invisible or undecodable character", id)
	}
	return id, nil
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

// setExternalID gives camera, which is a copy, an external ID that no other has. An empty text removes it.
func (r *Registry) setExternalID(camera *Camera, text string) error {
	id, err := parseExternalID(text)
	if err != nil || id == camera.ExternalID {
		return err
	}
	if r.FindByExternalID(id) != nil { // That camera may be outside the caller's groups, so it is not named.
		return apierror.Errorf(apierror.Conflict, "external_id %q is already in use", id)
	}
	camera.ExternalID = id
	return nil
}
