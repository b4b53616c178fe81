package demo

import (
	"context"
	"sync"
	"time"

	"github.com/bluenviron/gortsplib/v5"
	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/description"
	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/bluenviron/gortsplib/v5/pkg/liberrors"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/nal"
	"example.com/fieldcam/internal/wait"
)

// The credentials of an RTSPCamera.
const (
	rtspUser     = "admin"
	RTSPPassword = "street-camera-password"
)

// RTSPCamera is an IP camera that repeats a clip over RTSP, on every path.
type RTSPCamera struct {
	// URL has the camera's credentials.
	URL string

	server    *gortsplib.Server
	stream    *gortsplib.ServerStream
	cancel    context.CancelFunc
	goroutine sync.WaitGroup
}

// StartRTSPCamera serves video, which is like Fleet.MainVideo. Nil means the demo's clip.
func StartRTSPCamera(address string, video []byte) (*RTSPCamera, error) {
	if video == nil {
		video = mainStream
	}
	c := &RTSPCamera{URL: "rtsp://" + rtspUser + ":" + RTSPPassword + "@" + address + "/stream"}
	handler := &rtspHandler{camera: c, isReady: make(chan struct{})}
	c.server = &gortsplib.Server{Handler: handler, RTSPAddress: address}
	if err := c.server.Start(); err != nil {
		return nil, err
	}
	videoFormat := &format.H264{PayloadTyp: 96, PacketizationMode: 1}
	track := &description.Media{Type: description.MediaTypeVideo, Formats: []format.Format{videoFormat}}
	c.stream = &gortsplib.ServerStream{Server: c.server, Desc: &description.Session{Medias: []*description.Media{track}}}
	encoder, err := videoFormat.CreateEncoder()
	if err == nil {
		err = c.stream.Initialize()
	}
	if close(handler.isReady); err != nil {
		c.server.Close()
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	c.cancel = cancel
	c.goroutine.Go(func() {
		frames, start := splitVideo(video, media.TrackVideo), time.Now()
		for index := 0; wait.Sleep(ctx, time.Until(start.Add(time.Duration(index)*time.Second/mainFrameRate))) == nil; index++ {
			packets, _ := encoder.Encode(nal.SplitPayload(frames[index%len(frames)].Payload)) // Mode 1 takes units of any size.
			for _, packet := range packets {
				packet.Timestamp = uint32(index * videoFormat.ClockRate() / mainFrameRate)
				_ = c.stream.WritePacketRTP(track, packet) // Only a reader's full queue fails.
			}
		}
	})
	return c, nil
}

// Close ends every session.
func (c *RTSPCamera) Close() {
	c.cancel()
	c.goroutine.Wait()
	c.stream.Close()
	c.server.Close()
}

type rtspHandler struct {
	camera  *RTSPCamera
	isReady chan struct{}
}

func (h *rtspHandler) OnDescribe(request *gortsplib.ServerHandlerOnDescribeCtx) (*base.Response, *gortsplib.ServerStream, error) {
	if !request.Conn.VerifyCredentials(request.Request, rtspUser, RTSPPassword) {
		return &base.Response{StatusCode: base.StatusUnauthorized}, nil, liberrors.ErrServerAuth{}
	}
	return h.OnSetup(nil)
}

func (h *rtspHandler) OnSetup(*gortsplib.ServerHandlerOnSetupCtx) (*base.Response, *gortsplib.ServerStream, error) {
	<-h.isReady
	return &base.Response{StatusCode: base.StatusOK}, h.camera.stream, nil
}

func (*rtspHandler) OnPlay(*gortsplib.ServerHandlerOnPlayCtx) (*base.Response, error) {
	return &base.Response{StatusCode: base.StatusOK}, nil
}
