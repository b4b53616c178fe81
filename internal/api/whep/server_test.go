package whep

import (
	"context"
	"encoding/binary"
	"log/slog"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/pion/ice/v4"
	"github.com/pion/interceptor"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/webrtc/v4"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/api/live"
	"example.com/fieldcam/internal/cluster/mesh/meshtest"
	"example.com/fieldcam/internal/fanout"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/loopback"
	"example.com/fieldcam/internal/wait"
	"example.com/fieldcam/internal/webrtcport"
)

const (
	testTimeout = 30 * time.Second
	gopLength   = 10
	// These are the headers of the only NAL unit of a picture.
	keyframeHeader, deltaHeader = 0x65, 0x41
)

// startServer serves one session of camera 1.
func startServer(t *testing.T) *Server {
	logger := slog.New(slog.DiscardHandler)
	hub, err := fanout.New(fanout.Config{Mesh: meshtest.New(t, 1).Meshes[0], CacheBytes: 1 << 20, Logger: logger})
	require.NoError(t, err)
	var ports loopback.PortAllocator
	t.Cleanup(ports.ReleasePorts)
	port, err := webrtcport.Open(ports.DrawPort(netip.MustParseAddr("127.0.0.1")).String(), nil)
	require.NoError(t, err)
	server := New(Config{Port: port, Hub: hub, MaxSessionCount: 1, Logger: logger})
	var camera errgroup.Group
	camera.Go(func() error {
		for counter := uint32(0); wait.Sleep(t.Context(), 10*time.Millisecond) == nil; counter++ {
			frame := media.Frame{
				Camera: 1, Sequence: media.NewSequence(media.NewIncarnation(1, 0), counter), CaptureTime: media.NewTimestamp(time.Now()),
				Payload: append(binary.BigEndian.AppendUint32(nil, 2), deltaHeader, 0x88),
			}
			if counter%gopLength == 0 {
				frame.Flags, frame.Payload[4] = media.FlagKeyframe, keyframeHeader
			}
			hub.Publish(1, media.Delivery{Frame: frame, Live: true, EarliestCapture: media.Now()})
		}
		return server.Close()
	})
	t.Cleanup(func() { require.NoError(t, camera.Wait()) })
	return server
}

// newPlayer returns a connection that sends no feedback by itself, and the request for its offer.
func newPlayer(t *testing.T) (*webrtc.PeerConnection, Request) {
	var settings webrtc.SettingEngine
	settings.SetIPFilter(net.IP.IsLoopback)
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	settings.DisableSRTPReplayProtection(true) // The test asks again for a packet that has arrived.
	player, err := webrtc.NewAPI(webrtc.WithSettingEngine(settings), webrtc.WithInterceptorRegistry(&interceptor.Registry{})).NewPeerConnection(webrtc.Configuration{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, player.GracefulClose()) })
	_, err = player.AddTransceiverFromKind(webrtc.RTPCodecTypeVideo, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionRecvonly})
	require.NoError(t, err)
	offer, err := player.CreateOffer(nil)
	require.NoError(t, err)
	require.NoError(t, player.SetLocalDescription(offer))
	access := live.Access{Authorize: func(media.CameraID) error { return nil }, OnView: func(media.CameraID) {}, OnViewEnd: func(media.CameraID) {}}
	return player, Request{Offer: []byte(offer.SDP), Camera: 1, Access: access, Owner: "owner", Lifetime: t.Context(), OnEnd: func() {}}
}

func TestSessionResendsPacketsAndSendsOnlyKeyframesDuringHeavyLoss(t *testing.T) {
	server := startServer(t)
	player, request := newPlayer(t)
	tracks := make(chan *webrtc.TrackRemote, 1)
	player.OnTrack(func(track *webrtc.TrackRemote, _ *webrtc.RTPReceiver) { tracks <- track })
	answer, err := server.StartSession(t.Context(), request)
	require.NoError(t, err)
	require.NoError(t, player.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: answer.SDP}))
	require.Eventually(t, func() bool { return len(tracks) > 0 }, testTimeout, time.Millisecond)
	track := <-tracks
	require.NoError(t, track.SetReadDeadline(time.Now().Add(testTimeout)))
	readPacket := func() *rtp.Packet {
		packet, _, err := track.ReadRTP()
		require.NoError(t, err)
		return packet
	}
	// sendUntil repeats feedback after each packet, until isDone accepts one.
	sendUntil := func(feedback rtcp.Packet, isDone func(*rtp.Packet) bool) {
		for !isDone(readPacket()) {
			require.NoError(t, player.WriteRTCP([]rtcp.Packet{feedback}))
		}
	}
	first := readPacket()
	sendUntil(&rtcp.TransportLayerNack{MediaSSRC: first.SSRC, Nacks: []rtcp.NackPair{{PacketID: first.SequenceNumber}}},
		func(packet *rtp.Packet) bool { return packet.SequenceNumber == first.SequenceNumber })

	reportLoss := func(fraction uint8) rtcp.Packet {
		return &rtcp.ReceiverReport{Reports: []rtcp.ReceptionReport{{SSRC: first.SSRC, FractionLost: fraction}}}
	}
	keyframeCount := 0
	sendUntil(reportLoss(maxFractionLost), func(packet *rtp.Packet) bool {
		if packet.Payload[0] != keyframeHeader {
			keyframeCount = 0
		} else if packet.SequenceNumber != first.SequenceNumber {
			keyframeCount++
		}
		return keyframeCount == 5
	})
	sendUntil(reportLoss(0), func(packet *rtp.Packet) bool { return packet.Payload[0] == deltaHeader })
}

func TestFullServerRefusesUntilTheOwnerEndsItsSession(t *testing.T) {
	server := startServer(t)
	_, request := newPlayer(t)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	answer, err := server.StartSession(ctx, request)
	require.NoError(t, err)
	_, err = server.StartSession(ctx, request)
	require.True(t, apierror.HasCode(err, apierror.Unavailable), "%v", err)
	require.False(t, server.EndSession(answer.SessionID, "other"))
	require.True(t, server.EndSession(answer.SessionID, request.Owner))
	require.Eventually(t, func() bool {
		_, err := server.StartSession(ctx, request)
		return err == nil
	}, testTimeout, time.Millisecond)
}
