package whip

import (
	"errors"
	"fmt"

	"github.com/pion/interceptor"
	"github.com/pion/webrtc/v4"
)

const (
	videoClockRate, audioClockRate = 90_000, 48_000
	maxMessageBytes                = 1 << 10
)

// newPeerConnection returns a connection that receives one video codec and Opus, and reports losses and arrival times to the sender,
// which adapts its bitrate by them. It does not negotiate the orientation extension, so a phone rotates its pictures itself.
func newPeerConnection(settings webrtc.SettingEngine, parsed offer) (*webrtc.PeerConnection, error) {
	engine, interceptors := &webrtc.MediaEngine{}, &interceptor.Registry{}
	if err := errors.Join(registerCodecs(engine, parsed.video.mimeType), webrtc.ConfigureRTCPReports(interceptors), webrtc.ConfigureTWCCSender(engine, interceptors)); err != nil {
		return nil, err
	}
	settings.SetSRTPReplayProtectionWindow(reorderCapacity)
	settings.SetSCTPMaxMessageSize(maxMessageBytes)
	settings.SetSCTPMaxReceiveBufferSize(64 * maxMessageBytes)
	// The DTLS client's timer repairs a loss, and a browser's is far shorter than pion's 1 s. A shorter one here would break
	// ffmpeg: see journal/whip.md.
	if parsed.canStartDTLS {
		if err := settings.SetAnsweringDTLSRole(webrtc.DTLSRoleServer); err != nil {
			return nil, err
		}
	}
	api := webrtc.NewAPI(webrtc.WithSettingEngine(settings), webrtc.WithMediaEngine(engine), webrtc.WithInterceptorRegistry(interceptors))
	return api.NewPeerConnection(webrtc.Configuration{BundlePolicy: webrtc.BundlePolicyMaxBundle})
}

// registerCodecs registers the video with no format parameters, which pion takes as a match for every profile of an offer.
func registerCodecs(engine *webrtc.MediaEngine, videoMimeType string) error {
	const videoPayloadType = 96
	video := webrtc.RTPCodecCapability{MimeType: videoMimeType, ClockRate: videoClockRate, RTCPFeedback: []webrtc.RTCPFeedback{
		{Type: webrtc.TypeRTCPFBNACK}, {Type: webrtc.TypeRTCPFBNACK, Parameter: "pli"},
	}}
	repair := webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeRTX, ClockRate: videoClockRate, SDPFmtpLine: fmt.Sprint("apt=", videoPayloadType)}
	audio := webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeOpus, ClockRate: audioClockRate, Channels: 2}
	return errors.Join(
		engine.RegisterCodec(webrtc.RTPCodecParameters{RTPCodecCapability: video, PayloadType: videoPayloadType}, webrtc.RTPCodecTypeVideo),
		engine.RegisterCodec(webrtc.RTPCodecParameters{RTPCodecCapability: repair, PayloadType: videoPayloadType + 1}, webrtc.RTPCodecTypeVideo),
		engine.RegisterCodec(webrtc.RTPCodecParameters{RTPCodecCapability: audio, PayloadType: 111}, webrtc.RTPCodecTypeAudio),
	)
}
