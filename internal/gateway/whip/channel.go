package whip

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/pion/webrtc/v4"

	"example.com/fieldcam/internal/media"
)

const (
	// channelLabel names the data channel on which a sender may give its position, and learns whether its video reaches the cluster.
	channelLabel        = "position"
	maxChannelCount     = 8
	minPositionInterval = 500 * time.Millisecond
	// statusInterval repeats an unchanged status, since the channel may be unreliable.
	statusInterval = time.Second
)

// statusSender belongs to the goroutine of session.watchPath.
type statusSender struct {
	sentAt       media.Instant
	wasConnected bool
}

func (s *session) openChannel(channel *webrtc.DataChannel) {
	if s.channelCount.Add(1) > maxChannelCount { // pion keeps each channel for the life of the connection.
		s.cancel(fmt.Errorf("the sender has opened more than %d data channels", maxChannelCount))
	} else if channel.Label() == channelLabel && s.channel.CompareAndSwap(nil, channel) {
		channel.OnMessage(func(message webrtc.DataChannelMessage) { s.receivePosition(message.Data) })
	}
}

func (s *session) sendDueStatus(sender *statusSender) {
	channel, now, isConnected := s.channel.Load(), media.Now(), s.camera.IsConnected()
	if channel == nil || channel.BufferedAmount() > maxMessageBytes || isConnected == sender.wasConnected && now.Sub(sender.sentAt) < statusInterval {
		return
	}
	if channel.SendText(fmt.Sprintf(`{"connected":%t}`, isConnected)) == nil {
		*sender = statusSender{now, isConnected}
	}
}

func (s *session) receivePosition(message []byte) {
	if position, err := parsePosition(message); err != nil || !s.positionLimiter.Allow() {
		s.counters.refusedPositions.Add(1)
	} else {
		s.camera.CapturePosition(position)
	}
}

// parsePosition decodes a message of the data channel: a media.Position in JSON, whose speed and heading are optional.
func parsePosition(message []byte) (media.Position, error) {
	const maxSpeed = 655
	position := media.Position{Latitude: 360, Longitude: 360}
	if err := json.Unmarshal(message, &position); err != nil {
		return position, err
	}
	isWithin := func(value, low, high float64) bool { return value >= low && value <= high }
	if !isWithin(position.Latitude, -90, 90) || !isWithin(position.Longitude, -180, 180) ||
		!isWithin(position.Speed, 0, maxSpeed) || !isWithin(position.Heading, 0, 360) {
		return position, fmt.Errorf("position %+v is incomplete or out of range", position)
	}
	return position, nil
}
