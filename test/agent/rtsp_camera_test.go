package agent_test

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/bluenviron/gortsplib/v5"
	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/description"
	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/bluenviron/gortsplib/v5/pkg/liberrors"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/agent/source"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/nal"
)

// rtspCamera loops a clip as an IP camera would: with a password and an audio track, with parameter
// sets only in its SDP, and with RTP timestamps that wrap after two seconds.
type rtspCamera struct {
	server  *gortsplib.Server
	stream  *gortsplib.ServerStream
	isReady chan struct{}
	// players receives each session that starts to play.
	players     chan *gortsplib.ServerSession
	loudspeaker cameraLoudspeaker
}

const rtspCredentials = "admin:p%40ssword"

// startRTSPCamera omits the last packet of the clip's frames with the given indexes.
func startRTSPCamera(t *testing.T, address, clip string, damagedIndexes ...int) *rtspCamera {
	return startRTSPCameraWithBackchannel(t, address, clip, nil, damagedIndexes)
}

// startRTSPCameraWithBackchannel offers an ONVIF backchannel with the given formats, if there is any.
func startRTSPCameraWithBackchannel(t *testing.T, address, clip string, formats []format.Format, damagedIndexes []int) *rtspCamera {
	c := &rtspCamera{isReady: make(chan struct{}), players: make(chan *gortsplib.ServerSession, 100)}
	c.server = &gortsplib.Server{Handler: c, RTSPAddress: address}
	require.NoError(t, c.server.Start())
	video := &format.H264{PayloadTyp: 96, PacketizationMode: 1}
	c.stream = &gortsplib.ServerStream{Server: c.server, Desc: &description.Session{Medias: []*description.Media{
		{Type: description.MediaTypeAudio, Formats: []format.Format{&format.G711{MULaw: true, SampleRate: 8000, ChannelCount: 1}}},
		{Type: description.MediaTypeVideo, Formats: []format.Format{video}},
	}}}
	if formats != nil {
		c.stream.Desc.Medias = append(c.stream.Desc.Medias, &description.Media{Type: description.MediaTypeAudio, IsBackChannel: true, Formats: formats})
	}
	encoder, err := video.CreateEncoder()
	require.NoError(t, err)
	start := media.Now()
	frameCount := 0
	sendFrame := func(frame source.Frame) error {
		units, err := nal.SplitLengthPrefixed(frame.Payload, nal.LengthSize)
		if err == nil && video.SPS == nil {
			video.SPS, video.PPS = units[0], units[1]
			err = c.stream.Initialize()
			close(c.isReady)
		}
		if err != nil {
			return err
		}
		if frame.Keyframe {
			units = units[2:]
		}
		packets, err := encoder.Encode(units)
		if slices.Contains(damagedIndexes, frameCount%clipFrameCount) {
			packets = packets[:len(packets)-1]
		}
		frameCount++
		for _, packet := range packets {
			packet.Timestamp = uint32(int64(math.Round((frame.Captured.Sub(start) + frame.PresentationOffset - 2*time.Second).Seconds() * 90_000)))
			err = errors.Join(err, c.stream.WritePacketRTP(c.stream.Desc.Medias[1], packet))
		}
		return err
	}
	var goroutine sync.WaitGroup
	goroutine.Go(func() {
		err := source.Run(t.Context(), source.Config{Location: clip, Loop: true, NoAudio: true, Now: media.Now, Emit: sendFrame, Logger: slog.New(slog.DiscardHandler)})
		assert.ErrorIs(t, err, context.Canceled)
	})
	t.Cleanup(func() {
		goroutine.Wait()
		c.stream.Close()
		c.server.Close()
	})
	<-c.isReady
	return c
}

func (c *rtspCamera) OnDescribe(request *gortsplib.ServerHandlerOnDescribeCtx) (*base.Response, *gortsplib.ServerStream, error) {
	if !request.Conn.VerifyCredentials(request.Request, "admin", "p@ssword") {
		return &base.Response{StatusCode: base.StatusUnauthorized}, nil, liberrors.ErrServerAuth{}
	}
	return c.OnSetup(nil)
}

func (c *rtspCamera) OnSetup(*gortsplib.ServerHandlerOnSetupCtx) (*base.Response, *gortsplib.ServerStream, error) {
	<-c.isReady
	return &base.Response{StatusCode: base.StatusOK}, c.stream, nil
}

func (c *rtspCamera) OnPlay(request *gortsplib.ServerHandlerOnPlayCtx) (*base.Response, error) {
	c.loudspeaker.addSession(request.Session)
	c.players <- request.Session
	return &base.Response{StatusCode: base.StatusOK}, nil
}
