package bondlab

import (
	"container/heap"
	"errors"
	"net/netip"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/shortage/controller"
	"example.com/fieldcam/internal/sim/link"
	"example.com/fieldcam/internal/wire"
)

// site puts all cameras' uplink datagrams in time order for its link. A path delay below stepDuration becomes up to that.
type site struct {
	link        link.Site
	arriving    datagramHeap
	passedUntil media.Instant
}

func (s *site) passDatagrams(end media.Instant) {
	for s.passedUntil = end; len(s.arriving) > 0 && s.arriving[0].arrivesAt < end; {
		message := heap.Pop(&s.arriving).(*datagram)
		size := len(message.Payload) + wire.PacketOverhead + link.HeaderSize
		if delivery, isAccepted := s.link.PassPacket(message.arrivesAt, int(message.Path), size); isAccepted {
			message.arrivesAt = delivery
			message.network.scheduleRead(message)
		}
	}
}

func (s *site) addTotals(total *link.Usage) {
	usage := s.link.MeasureUsage(s.passedUntil)
	total.ServedBytes += usage.ServedBytes
	total.CapacityBytes += usage.CapacityBytes
}

func toNodeID(index int) controller.NodeID { return controller.NodeID(index + 1) }

// updateControllers runs the controllers that are due. As on real nodes, each has its own phase.
func (c *cluster) updateControllers(now media.Instant) (err error) {
	for node, own := range c.controllers {
		if now < c.updateTimes[node] {
			continue
		}
		c.updateTimes[node] = c.updateTimes[node].Add(controller.Interval)
		cameras, feeds := c.observeCameras(now, node)
		effects := own.Update(now, 0, 0, cameras, feeds)
		for index, limit := range effects.Limits {
			c.cameras[index].owner.receiver.SendMessage(wire.Notice{RateLimit: &limit}.Encode())
		}
		for _, message := range effects.Messages {
			for _, peer := range c.controllers {
				if peer != own {
					err = errors.Join(err, peer.HandleMessage(now, toNodeID(node), message))
				}
			}
		}
		c.cameras[0].result.LimitedSeconds += float64(own.CountLimitedCameras()) * controller.Interval.Seconds()
	}
	return err
}

// observeCameras puts each camera's viewers on its owner. Each path index is one carrier.
func (c *cluster) observeCameras(now media.Instant, node int) (cameras []controller.Camera, feeds []controller.Feed) {
	for index, camera := range c.cameras {
		o, id := &camera.owner, media.CameraID(index)
		if o.receiver == nil || o.node != node || now >= o.epochEnd {
			continue
		}
		observed := controller.Camera{
			ID: id, Replica: toNodeID((node + 1) % len(c.budgets)), Demand: camera.viewer.findDemand(now), Status: o.status, Duration: controller.Interval,
		}
		for m := range o.receiver.TakeMeasurements(now + ownerClockOffset) {
			source := netip.AddrFrom4([4]byte{10, byte(m.ID) << 4})
			observed.Paths = append(observed.Paths, controller.Path{Measurement: m, Edge: toNodeID(o.addresses[m.ID].edge), Source: source})
		}
		if len(observed.Paths) == 0 {
			camera.viewer.delay = media.DelayMeter{}
			continue
		}
		feed := controller.Feed{Camera: id, ViewerCount: camera.viewer.countFeeds(now), IsWatched: observed.Demand != 0}
		feed.Delay, feed.HasDelay = camera.viewer.delay.TakeDelay(now)
		cameras, feeds = append(cameras, observed), append(feeds, feed)
	}
	return cameras, feeds
}
