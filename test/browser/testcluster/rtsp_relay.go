package main

import (
	"sync"

	"github.com/bluenviron/gortsplib/v5"
	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/description"
	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/pion/rtp"
)

// rtspRelay serves each stream that ffmpeg publishes under the same path, as an IP camera would.
type rtspRelay struct {
	server gortsplib.Server

	mutex   sync.Mutex
	streams map[string]*gortsplib.ServerStream
}

var _ gortsplib.ServerHandlerOnPlay = (*rtspRelay)(nil)

// startRTSPRelay returns the base URL of a relay that lasts as long as the process.
func startRTSPRelay() (string, error) {
	r := &rtspRelay{streams: map[string]*gortsplib.ServerStream{}}
	r.server.Handler, r.server.RTSPAddress = r, "127.0.0.1:0"
	if err := r.server.Start(); err != nil {
		return "", err
	}
	return "rtsp://" + r.server.NetListener().Addr().String(), nil
}

func (r *rtspRelay) findStream(path string) (*base.Response, *gortsplib.ServerStream, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if stream := r.streams[path]; stream != nil {
		return &base.Response{StatusCode: base.StatusOK}, stream, nil
	}
	return &base.Response{StatusCode: base.StatusNotFound}, nil, nil
}

func (r *rtspRelay) OnAnnounce(request *gortsplib.ServerHandlerOnAnnounceCtx) (*base.Response, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.streams[request.Path] = &gortsplib.ServerStream{Server: &r.server, Desc: request.Description}
	return &base.Response{StatusCode: base.StatusOK}, r.streams[request.Path].Initialize()
}

func (r *rtspRelay) OnDescribe(request *gortsplib.ServerHandlerOnDescribeCtx) (*base.Response, *gortsplib.ServerStream, error) {
	return r.findStream(request.Path)
}

func (r *rtspRelay) OnSetup(request *gortsplib.ServerHandlerOnSetupCtx) (*base.Response, *gortsplib.ServerStream, error) {
	if request.Session.State() == gortsplib.ServerSessionStatePreRecord {
		return &base.Response{StatusCode: base.StatusOK}, nil, nil
	}
	return r.findStream(request.Path)
}

func (r *rtspRelay) OnPlay(*gortsplib.ServerHandlerOnPlayCtx) (*base.Response, error) {
	return &base.Response{StatusCode: base.StatusOK}, nil
}

func (r *rtspRelay) OnRecord(request *gortsplib.ServerHandlerOnRecordCtx) (*base.Response, error) {
	response, stream, err := r.findStream(request.Path)
	request.Session.OnPacketRTPAny(func(track *description.Media, _ format.Format, packet *rtp.Packet) {
		// A packet with no time yet would make the relay's own first sender report wrong.
		if capturedAt, isKnown := request.Session.PacketNTP(track, packet); isKnown {
			_ = stream.WritePacketRTPWithNTP(track, packet, capturedAt) // The test finds a lost packet in the recording.
		}
	})
	return response, err
}
