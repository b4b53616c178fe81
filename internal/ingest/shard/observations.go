package shard

import (
	"slices"

	"example.com/fieldcam/internal/media"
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
			replica, standby, demand := c.entry.Replica.Node, c.entry.Standby.Node, s.config.Demand(c.id)
			if standby != 0 && s.replicator.GetStoringNode(c.id) == standby {
				replica, standby = standby, replica
			}
			if !demand.Has(media.DemandWatched) {
				standby = 0
			}
			cameras = append(cameras, controller.Camera{
				ID: c.id, Replica: controller.NodeID(replica), Standby: controller.NodeID(standby),
				Demand: demand, Status: c.status.Agent, Paths: paths, Duration: s.now.Sub(s.observedAt),
			})
		}
	}
	s.observedAt = s.now
	return cameras
}
