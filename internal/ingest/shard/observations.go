package shard

import (
	"cmp"
	"slices"

	"example.com/fieldcam/internal/shortage/controller"
)

// TakeObservations appends what the paths of each camera that is not idle have carried since the previous call. It reuses the Paths of the
// elements beyond the length of cameras.
func (s *Shard) TakeObservations(cameras []controller.Camera) []controller.Camera {
	for _, c := range s.activeCameras {
		if c.session == nil || c.session.isIdle {
			continue
		}
		cameras = slices.Grow(cameras, 1)
		paths := cameras[:len(cameras)+1][len(cameras)].Paths[:0]
		for m := range c.session.receiver.TakeMeasurements(s.now) {
			route := &c.session.routes[m.ID]
			paths = append(paths, controller.Path{Measurement: m, Edge: controller.NodeID(route.edge), Source: route.endpoint.RemoteAddress()})
		}
		if c.isConnected {
			cameras = append(cameras, controller.Camera{
				ID: c.id, Replica: controller.NodeID(cmp.Or(s.replicator.GetStoringNode(c.id), c.entry.Replica.Node)),
				Demand: s.config.Demand(c.id), Status: c.status.Agent, Paths: paths, Duration: s.now.Sub(s.observedAt),
			})
		}
	}
	s.observedAt = s.now
	return cameras
}
