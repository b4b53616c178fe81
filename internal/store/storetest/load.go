package storetest

import (
	"context"
	"encoding/binary"
	"time"

	"example.com/fieldcam/internal/media"
)

// A full-rate camera sends 1.5 Mbit/s in GOPs of 2 s.
const (
	FullRateFramesPerSecond = 30
	FullRateFrameBytes      = 6250
)

// NewFullRateFrame returns a frame of a full-rate camera. Its payload is zeros, except that a keyframe
// has the NAL headers of an SPS, a PPS and a slice.
func NewFullRateFrame(camera media.CameraID, index int) media.Frame {
	stream := NewStream(camera)
	frame := media.Frame{
		Camera: camera, Sequence: media.NewSequence(stream.Incarnation, uint32(index)), Payload: make([]byte, FullRateFrameBytes),
		CaptureTime: stream.Start.Add(time.Duration(index) * time.Second / FullRateFramesPerSecond),
	}
	if index%(2*FullRateFramesPerSecond) == 0 {
		frame.Flags = media.FlagKeyframe
		WriteKeyframeHeaders(frame.Payload)
	}
	return frame
}

// WriteKeyframeHeaders overwrites the start of payload so that it splits into an SPS, a PPS and a slice.
func WriteKeyframeHeaders(payload []byte) {
	prefix := []byte{0, 0, 0, 4, 0x67, 66, 0, 30, 0, 0, 0, 1, 0x68}
	binary.BigEndian.PutUint32(payload[copy(payload, prefix):], uint32(len(payload)-len(prefix)-4))
}

// GenerateLoad passes frames of cameras 1 to cameraCount to consume in real time, from firstIndex on,
// until ctx ends.
func GenerateLoad(ctx context.Context, cameraCount, firstIndex int, consume func(media.Frame)) {
	start := time.Now()
	for count := 0; ctx.Err() == nil; count++ {
		time.Sleep(time.Duration(count)*time.Second/FullRateFramesPerSecond - time.Since(start))
		for camera := range media.CameraID(cameraCount) {
			consume(NewFullRateFrame(camera+1, firstIndex+count))
		}
	}
}
