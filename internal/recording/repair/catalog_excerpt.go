package repair

import (
	"context"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
)

func (v *View) getExcerpt(camera media.CameraID) footage.Excerpt {
	return footage.Excerpt{
		Readable: v.Catalog.Readable[camera], Missing: v.Catalog.Missing[camera],
		ExpiredBefore: v.Catalog.ExpiredBefore[camera], Estimates: listEstimates(v.Nodes, camera),
	}
}

func (s *Service) handleExcerpts(_ context.Context, cameras []media.CameraID) (map[media.CameraID]footage.Excerpt, error) {
	view, excerpts := s.GetView(), map[media.CameraID]footage.Excerpt{}
	for _, camera := range cameras {
		if found := view.getExcerpt(camera); found.HasFootage() || found.ExpiredBefore != 0 {
			excerpts[camera] = found
		}
	}
	return excerpts, nil
}

// FetchExcerpts returns a function, safe for concurrent use, that gives the excerpt of any of cameras. It sends one request to
// each other subcluster that may have footage of any.
func (s *Service) FetchExcerpts(ctx context.Context, cameras ...media.CameraID) func(media.CameraID) footage.Excerpt {
	view, locator, own := s.GetView(), s.NewFootageLocator(), s.peers.GetSubcluster()
	requests := map[control.SubclusterID][]media.CameraID{}
	for _, camera := range cameras {
		for _, subcluster := range locator.ListSubclusters(camera) {
			if subcluster != own {
				requests[subcluster] = append(requests[subcluster], camera)
			}
		}
	}
	responses, errs := s.endpoints.excerpts.CallEach(ctx, requests)
	outside := map[media.CameraID]footage.Excerpt{}
	for _, response := range responses {
		for camera, found := range response {
			outside[camera] = outside[camera].Merge(found)
		}
	}
	for subcluster := range errs {
		for _, camera := range requests[subcluster] {
			outside[camera] = outside[camera].Merge(footage.Excerpt{IsPartial: true})
		}
	}
	return func(camera media.CameraID) footage.Excerpt {
		if found, isListed := outside[camera]; isListed {
			return view.getExcerpt(camera).Merge(found)
		}
		return view.getExcerpt(camera)
	}
}
