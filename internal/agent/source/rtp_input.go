package source

import (
	"context"
	"time"

	"github.com/pion/rtp"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/video"
)

// RTPPacket is a packet of video or Opus from a server that has restored their order and knows the sender's clock.
type RTPPacket struct {
	*rtp.Packet
	// Track is media.TrackVideo or media.TrackAudio.
	Track media.Track
	// Captured is on the clock of media.Now. The timeline takes it for the arrival time, so that a queue before the server
	// makes frames old, and does not look like a pause or a slow clock.
	Captured media.Instant
}

// RTPInputConfig configures NewRTPInput.
type RTPInputConfig struct {
	// Name holds no secret.
	Name    string
	Codec   media.VideoCodec
	Packets <-chan RTPPacket
	// Sender ends with the connection. Its cause is the input's error.
	Sender context.Context
	// StartTimeout is the time that the connection may need before its first packet.
	StartTimeout time.Duration
	// OnPicture is called for each picture from the first keyframe on.
	OnPicture func(isKeyframe, isDamaged bool)
}

// NewRTPInput returns the input of a WebRTC connection.
func NewRTPInput(config RTPInputConfig) *Input {
	return &Input{name: config.Name, read: func(ctx context.Context, s *stream) error {
		reader := rtpReader{stream: s, video: newRTPVideo(s, config.Codec)}
		reader.video.pictures.onPicture = func(picture video.Picture) { config.OnPicture(picture.IsKeyframe, picture.IsDamaged) }
		defer reader.video.endInput()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		s.latency = config.StartTimeout
		return s.readWithWatchdog(ctx, cancel, func() error {
			for {
				select {
				case packet := <-config.Packets:
					reader.addPacket(packet)
				case <-config.Sender.Done():
					for range len(config.Packets) {
						reader.addPacket(<-config.Packets)
					}
					return context.Cause(config.Sender)
				case <-ctx.Done():
					return ctx.Err()
				}
			}
		})
	}}
}

type rtpReader struct {
	stream *stream
	video  *rtpVideo
	// arrivals has the latest arrival time of each track.
	arrivals      [media.TrackCount]media.Instant
	audioTicks    int64
	audioSequence rtpSequence
}

func (r *rtpReader) addPacket(packet RTPPacket) {
	s, arrived := r.stream, &r.arrivals[packet.Track]
	if captured := s.config.Now().Add(packet.Captured.Sub(media.Now())); *arrived == 0 || captured > *arrived {
		*arrived = captured
	}
	if s.arrived = arrived; packet.Track == media.TrackVideo {
		r.video.addPacket(packet.Packet)
		return
	}
	s.audio.followsLoss = r.audioSequence.detectLoss(packet.Packet) || s.audio.followsLoss
	r.audioTicks = unwrapTimestamp(r.audioTicks, packet.Packet)
	// A decoder of two channels also decodes the packets of one.
	format, _ := newAudioFormat(media.CodecOpus, 2, opusSampleRate)
	s.writeOffsetAudio(buildPackets(format, packet.Payload), convertTicks(r.audioTicks, opusSampleRate), nil)
}
