package recording

import (
	"context"
	"slices"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// excerpt is what the last comparisons of inventories knew of one camera. Its slices must not be modified.
type excerpt struct {
	Readable      store.SpanSet   `cbor:"1,keyasint,omitempty"`
	Missing       store.SpanSet   `cbor:"2,keyasint,omitempty"`
	ExpiredBefore media.Timestamp `cbor:"3,keyasint,omitempty"`
	Estimates     store.Estimates `cbor:"4,keyasint,omitempty"`
	// isPartial is set if a subcluster that may know more has not answered.
	isPartial bool
}

func (e excerpt) hasFootage() bool { return len(e.Readable)+len(e.Missing) > 0 }

func (e excerpt) merge(other excerpt) excerpt {
	readable := slices.Clone(e.Readable).Add(other.Readable...)
	return excerpt{
		Readable: readable, Missing: slices.Clone(e.Missing).Add(other.Missing...).Remove(readable...),
		ExpiredBefore: max(e.ExpiredBefore, other.ExpiredBefore), Estimates: slices.Concat(e.Estimates, other.Estimates),
		isPartial: e.isPartial || other.isPartial,
	}
}

func (v *clusterView) getExcerpt(camera media.CameraID) excerpt {
	return excerpt{
		Readable: v.catalog.Readable[camera], Missing: v.catalog.Missing[camera],
		ExpiredBefore: v.catalog.ExpiredBefore[camera], Estimates: listEstimates(v.nodes, camera),
	}
}

func (s *Service) handleExcerpts(_ context.Context, cameras []media.CameraID) (map[media.CameraID]excerpt, error) {
	view, excerpts := s.latest.Load(), map[media.CameraID]excerpt{}
	for _, camera := range cameras {
		if found := view.getExcerpt(camera); found.hasFootage() || found.ExpiredBefore != 0 {
			excerpts[camera] = found
		}
	}
	return excerpts, nil
}

// fetchExcerpts returns a function, safe for concurrent use, that gives the excerpt of any of cameras. It sends one request to
// each other subcluster that may have footage of any.
func (s *Service) fetchExcerpts(ctx context.Context, cameras ...media.CameraID) func(media.CameraID) excerpt {
	view, locator, own := s.latest.Load(), s.newFootageLocator(), s.getSubcluster()
	requests := map[control.SubclusterID][]media.CameraID{}
	for _, camera := range cameras {
		for _, subcluster := range locator.listSubclusters(camera) {
			if subcluster != own {
				requests[subcluster] = append(requests[subcluster], camera)
			}
		}
	}
	responses, errs := s.endpoints.excerpts.callEach(ctx, requests)
	outside := map[media.CameraID]excerpt{}
	for _, response := range responses {
		for camera, found := range response {
			outside[camera] = outside[camera].merge(found)
		}
	}
	for subcluster := range errs {
		for _, camera := range requests[subcluster] {
			outside[camera] = outside[camera].merge(excerpt{isPartial: true})
		}
	}
	return func(camera media.CameraID) excerpt {
		if found, isListed := outside[camera]; isListed {
			return view.getExcerpt(camera).merge(found)
		}
		return view.getExcerpt(camera)
	}
}
