package node

import (
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/upload"
	"example.com/fieldcam/internal/wire"
)

// A notice must have room for every range of a directive.
const _ = uint(wire.MaxRequests - upload.MaxRequestedRanges)

func (n *node) getUploadDirective(camera media.CameraID) wire.UploadDirective {
	directive := n.upload.GetDirective(camera)
	converted := wire.UploadDirective{
		Policy: wire.UploadPolicy{IsOnDemand: directive.OnDemand, UploadWithin: directive.UploadWithin, ModemBudgetBytes: directive.ModemBudgetBytes},
	}
	for _, request := range directive.Requests {
		converted.Requests = append(converted.Requests, wire.FootageRequest{ID: request.ID, Start: request.Start, End: request.End})
	}
	return converted
}

func (n *node) applyDirectives(cameras []media.CameraID) { n.ingest.ReviewCameras(cameras) }

func (n *node) isUploaded(camera media.CameraID, request upload.Request) bool {
	return n.ingest.IsUploaded(camera, request.ID)
}
