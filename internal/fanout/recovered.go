package fanout

import "example.com/fieldcam/internal/media"

// PublishRecovered is Publish for a frame that a member accepted before epoch, which this node owns. It does not start that
// epoch, so a promoted member's history is cached before SetMembers names this node to the subscribers.
func (h *Hub) PublishRecovered(epoch media.Epoch, delivery media.Delivery) {
	s := h.lockStream(delivery.Camera)
	epoch = min(epoch, s.epoch)
	s.mutex.Unlock()
	h.Publish(epoch, delivery)
}
