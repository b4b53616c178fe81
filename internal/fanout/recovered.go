package fanout

import "example.com/fieldcam/internal/media"

// PublishRecovered is Publish for a frame that a member accepted in acceptedEpoch or before, on a node that owns the camera or is about
// to. It starts no epoch, so a promoted member's history is cached before SetMembers names this node to the subscribers.
func (h *Hub) PublishRecovered(acceptedEpoch media.Epoch, delivery media.Delivery) {
	s := h.lockStream(delivery.Camera)
	epoch := s.epoch
	s.mutex.Unlock()
	h.publishFrame(epoch, min(acceptedEpoch, epoch), &delivery)
}
