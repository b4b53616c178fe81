package whip

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/pion/ice/v4"
	"github.com/pion/interceptor"
	"github.com/pion/logging"
	"github.com/pion/webrtc/v4"

	"example.com/fieldcam/internal/preauth"
)

const (
	// connectTimeout covers ICE and DTLS on a weak cellular link.
	connectTimeout = 15 * time.Second
	// A connection fails after silenceTimeout. Each keepalive measures a round trip.
	silenceTimeout    = 5 * time.Second
	keepaliveInterval = 500 * time.Millisecond

	videoClockRate, audioClockRate = 90_000, 48_000

	tcpWriteBufferBytes = 64 << 10
	tcpQueueLength      = 64
	maxMessageBytes     = 1 << 10
)

// transport has the UDP and TCP ports that all sessions share.
type transport struct {
	settings webrtc.SettingEngine
	udp      ice.UDPMux
	tcp      ice.TCPMux
}

// openTransport listens on each interface if the host of listen is unspecified. publicAddresses replace the local ones in candidates.
func openTransport(listen string, publicAddresses []netip.Addr) (*transport, error) {
	// pion logs each datagram of a stranger, which would let anyone fill the log.
	silentLog := &logging.DefaultLoggerFactory{DefaultLogLevel: logging.LogLevelDisabled}
	listener, err := net.Listen("tcp", listen)
	if err != nil {
		return nil, err
	}
	address := listener.Addr().(*net.TCPAddr)
	isListenIP := func(ip net.IP) bool {
		return ip.Equal(address.IP) || address.IP.IsUnspecified() && ip.IsGlobalUnicast()
	}
	udp, err := openUDPMux(address.Port, isListenIP, silentLog.NewLogger("udp"))
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	t := &transport{udp: udp, settings: webrtc.SettingEngine{LoggerFactory: silentLog}}
	t.tcp = ice.NewTCPMuxDefault(ice.TCPMuxParams{
		Listener: iceListener{preauth.NewListener(listener, preauth.MinBudgetBytes)}, Logger: silentLog.NewLogger("tcp"),
		ReadBufferSize: tcpQueueLength, WriteBufferSize: tcpWriteBufferBytes,
		// pion keeps state for each unknown user name this long. That of a session is known before its answer is sent.
		FirstStunBindTimeout: silenceTimeout, AliveDurationForConnFromStun: time.Millisecond,
	})
	s := &t.settings
	s.SetICEUDPMux(t.udp)
	s.SetICETCPMux(t.tcp)
	s.SetNetworkTypes([]webrtc.NetworkType{webrtc.NetworkTypeUDP4, webrtc.NetworkTypeUDP6, webrtc.NetworkTypeTCP4, webrtc.NetworkTypeTCP6})
	s.SetIPFilter(isListenIP)
	s.SetIncludeLoopbackCandidate(true)
	s.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	s.DisableActiveTCP(true)
	s.SetICETimeouts(silenceTimeout, connectTimeout-silenceTimeout, keepaliveInterval)
	s.SetDTLSConnectContextMaker(func() (context.Context, func()) { return context.WithTimeout(context.Background(), connectTimeout) })
	s.SetDTLSInsecureSkipHelloVerify(true) // ICE has verified the address, and the cookie would cost a round trip.
	s.SetSRTPReplayProtectionWindow(reorderCapacity)
	s.SetSCTPMaxMessageSize(maxMessageBytes)
	s.SetSCTPMaxReceiveBufferSize(64 * maxMessageBytes)
	if len(publicAddresses) > 0 {
		rule := webrtc.ICEAddressRewriteRule{AsCandidateType: webrtc.ICECandidateTypeHost, Mode: webrtc.ICEAddressRewriteReplace}
		for _, public := range publicAddresses {
			rule.External = append(rule.External, public.String())
		}
		if err := s.SetICEAddressRewriteRules(rule); err != nil {
			return nil, errors.Join(err, t.close())
		}
	}
	return t, nil
}

// openUDPMux binds each selected address by itself, so that a reply leaves from the address that the sender used.
func openUDPMux(port int, isSelected func(net.IP) bool, log logging.LeveledLogger) (ice.UDPMux, error) {
	addresses, err := net.InterfaceAddrs()
	if err != nil {
		return nil, err
	}
	var muxes []ice.UDPMux
	for _, address := range addresses {
		if network, isIP := address.(*net.IPNet); isIP && isSelected(network.IP) {
			conn, err := openUDPPort(&net.UDPAddr{IP: network.IP, Port: port})
			if err != nil {
				return nil, errors.Join(err, ice.NewMultiUDPMuxDefault(muxes...).Close())
			}
			muxes = append(muxes, ice.NewUDPMuxDefault(ice.UDPMuxParams{UDPConn: conn, Logger: log}))
		}
	}
	if muxes == nil {
		return nil, errors.New("no network interface has this address, or for an unspecified one any but loopback")
	}
	return ice.NewMultiUDPMuxDefault(muxes...), nil
}

func (t *transport) close() error { return errors.Join(t.udp.Close(), t.tcp.Close()) }

// newPeerConnection returns a connection that receives one video codec and Opus, and reports losses and arrival times to the sender,
// which adapts its bitrate by them. It does not negotiate the orientation extension, so a phone rotates its pictures itself.
func (t *transport) newPeerConnection(parsed offer) (*webrtc.PeerConnection, error) {
	engine, interceptors := &webrtc.MediaEngine{}, &interceptor.Registry{}
	if err := errors.Join(registerCodecs(engine, parsed.video.mimeType), webrtc.ConfigureRTCPReports(interceptors), webrtc.ConfigureTWCCSender(engine, interceptors)); err != nil {
		return nil, err
	}
	// The DTLS client's timer repairs a loss, and a browser's is far shorter than pion's 1 s. A shorter one here would break
	// ffmpeg: see journal/whip.md.
	settings := t.settings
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

// iceListener keeps each TCP connection under preauth's limits until ICE has authenticated it.
type iceListener struct{ net.Listener }

func (l iceListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return iceConn{preauth.FindConn(conn)}, nil
}

type iceConn struct{ *preauth.Conn }

// LocalAddr returns a *net.TCPAddr, as pion requires.
func (c iceConn) LocalAddr() net.Addr { return c.Conn.Conn.LocalAddr() }

// Write lifts the limits, since pion writes only after a binding request with a session's password.
func (c iceConn) Write(data []byte) (int, error) {
	c.LiftLimits()
	return c.Conn.Write(data)
}
