// Package webrtcport has what the WHIP server of a gateway and the WHEP server of a node share: the port of all their
// WebRTC connections, and the exchange of an offer for an answer.
//
// It imports preauth and udpsocket. pion's goroutines read a Port until Close.
package webrtcport

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/pion/ice/v4"
	"github.com/pion/logging"
	"github.com/pion/webrtc/v4"

	"example.com/fieldcam/internal/preauth"
)

const (
	// ConnectTimeout covers ICE and DTLS on a weak cellular link.
	ConnectTimeout = 15 * time.Second
	// A connection fails after silenceTimeout. Each keepalive measures a round trip.
	silenceTimeout    = 5 * time.Second
	keepaliveInterval = 500 * time.Millisecond

	tcpWriteBufferBytes = 64 << 10
	tcpQueueLength      = 64
)

// Port is a UDP and a TCP port of one number.
type Port struct {
	// Settings makes a connection use the port. Change only a copy.
	Settings webrtc.SettingEngine
	udp      ice.UDPMux
	tcp      ice.TCPMux
}

// Open listens on each interface if the host of listen is unspecified. publicAddresses replace the local ones in candidates.
func Open(listen string, publicAddresses []string) (*Port, error) {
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
	udp, err := openUDPMux(address, isListenIP, silentLog.NewLogger("udp"))
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	p := &Port{udp: udp, Settings: webrtc.SettingEngine{LoggerFactory: silentLog}}
	p.tcp = ice.NewTCPMuxDefault(ice.TCPMuxParams{
		Listener: iceListener{preauth.NewListener(listener, preauth.MinBudgetBytes)}, Logger: silentLog.NewLogger("tcp"),
		ReadBufferSize: tcpQueueLength, WriteBufferSize: tcpWriteBufferBytes,
		// pion keeps state for each unknown user name this long. That of a session is known before its answer is sent.
		FirstStunBindTimeout: silenceTimeout, AliveDurationForConnFromStun: time.Millisecond,
	})
	s := &p.Settings
	s.SetICEUDPMux(p.udp)
	s.SetICETCPMux(p.tcp)
	s.SetNetworkTypes([]webrtc.NetworkType{webrtc.NetworkTypeUDP4, webrtc.NetworkTypeUDP6, webrtc.NetworkTypeTCP4, webrtc.NetworkTypeTCP6})
	s.SetIPFilter(isListenIP)
	s.SetIncludeLoopbackCandidate(true)
	s.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	s.DisableActiveTCP(true)
	s.SetICETimeouts(silenceTimeout, ConnectTimeout-silenceTimeout, keepaliveInterval)
	s.SetDTLSConnectContextMaker(func() (context.Context, func()) { return context.WithTimeout(context.Background(), ConnectTimeout) })
	s.SetDTLSInsecureSkipHelloVerify(true) // ICE has verified the address, and the cookie would cost a round trip.
	if len(publicAddresses) > 0 {
		rule := webrtc.ICEAddressRewriteRule{External: publicAddresses, AsCandidateType: webrtc.ICECandidateTypeHost, Mode: webrtc.ICEAddressRewriteReplace}
		if err := s.SetICEAddressRewriteRules(rule); err != nil {
			return nil, errors.Join(err, p.Close())
		}
	}
	return p, nil
}

// openUDPMux binds each selected address by itself, so that a reply leaves from the address that the peer used.
func openUDPMux(listen *net.TCPAddr, isSelected func(net.IP) bool, log logging.LeveledLogger) (ice.UDPMux, error) {
	addresses, err := net.InterfaceAddrs()
	if err != nil {
		return nil, err
	}
	if !listen.IP.IsUnspecified() { // No interface lists a loopback address other than its first.
		addresses = []net.Addr{&net.IPNet{IP: listen.IP}}
	}
	var muxes []ice.UDPMux
	for _, address := range addresses {
		if network, isIP := address.(*net.IPNet); isIP && isSelected(network.IP) {
			conn, err := openUDPPort(&net.UDPAddr{IP: network.IP, Port: listen.Port})
			if err != nil {
				return nil, errors.Join(err, ice.NewMultiUDPMuxDefault(muxes...).Close())
			}
			muxes = append(muxes, ice.NewUDPMuxDefault(ice.UDPMuxParams{UDPConn: conn, Logger: log}))
		}
	}
	if muxes == nil {
		return nil, errors.New("no network interface has an address other than loopback")
	}
	return ice.NewMultiUDPMuxDefault(muxes...), nil
}

// Close closes both ports.
func (p *Port) Close() error { return errors.Join(p.udp.Close(), p.tcp.Close()) }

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
