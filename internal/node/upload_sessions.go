package node

import (
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/upload"
)

func (n *node) applyDirectives([]media.CameraID) {}

func (n *node) isUploaded(media.CameraID, upload.Request) bool { return false }
