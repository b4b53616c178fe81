package directory

import "example.com/fieldcam/internal/media"

// cameraIndex has a set of cameras for each key, so that a change of one node or process visits only its cameras.
type cameraIndex[Key comparable] map[Key]map[media.CameraID]struct{}

func (c cameraIndex[Key]) addCamera(key Key, camera media.CameraID) {
	if c[key] == nil {
		c[key] = map[media.CameraID]struct{}{}
	}
	c[key][camera] = struct{}{}
}

func (c cameraIndex[Key]) removeCamera(key Key, camera media.CameraID) {
	if delete(c[key], camera); len(c[key]) == 0 {
		delete(c, key)
	}
}
