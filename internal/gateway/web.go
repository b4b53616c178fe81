package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/fieldcam/internal/agent/source"
	"example.com/fieldcam/internal/gateway/call"
	"example.com/fieldcam/internal/gateway/push"
	"example.com/fieldcam/internal/gateway/whip"
)

// startWeb serves WHIP and the caller's page on the public HTTPS port, unless it is closed.
func (g *gateway) startWeb(servers *serverGroup, tlsConfig *tls.Config) error {
	if g.settings.HTTPSListen == "" {
		return nil
	}
	mux := http.NewServeMux()
	if g.settings.WebRTCListen != "" {
		server, err := g.openWHIP()
		if err != nil {
			return fmt.Errorf("webrtc_listen: %w", err)
		}
		servers.Go(func() error {
			<-servers.ctx.Done()
			return server.Close()
		})
		g.registerWHIPMetrics(server)
		mux.Handle(whip.Path, server)
		mux.Handle(whip.Path+"/", server)
		mux.Handle(call.Path, call.NewHandler(call.Config{Agency: g.settings.Agency, Relay: g.cluster.RelayPhoneRequest}))
	}
	return g.startHTTP(servers, "https_listen", g.settings.HTTPSListen, tlsConfig, mux)
}

func (g *gateway) openWHIP() (*whip.Server, error) {
	const protocol = "whip"
	config := whip.Config{
		Listen: g.settings.WebRTCListen, Accept: g.acceptPush,
		PublicAddresses: g.settings.WebRTCAddresses,
		RunPush: func(ctx context.Context, accepted push.Session, client net.Addr, input *source.Input) {
			g.runPush(ctx, accepted, protocol, client, input)
		},
		OnRefusal: func(client net.Addr, err error) { g.refusePush(protocol, client, err) },
	}
	return whip.New(config)
}

func (g *gateway) registerWHIPMetrics(server *whip.Server) {
	factory := promauto.With(g.metrics.registry)
	addCounter := func(name, help string, read func(whip.Statistics) uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: "fieldcam_gateway_webrtc_" + name, Help: help},
			func() float64 { return float64(read(server.GetStatistics())) })
	}
	addCounter("requested_packets_total", "Requests for a retransmission.", func(s whip.Statistics) uint64 { return s.RequestedPackets })
	addCounter("lost_packets_total", "Packets that no retransmission delivered in time.", func(s whip.Statistics) uint64 { return s.LostPackets })
	addCounter("keyframe_requests_total", "Requests for a keyframe.", func(s whip.Statistics) uint64 { return s.KeyframeRequests })
	addCounter("refused_positions_total", "Positions that were malformed or too frequent.", func(s whip.Statistics) uint64 { return s.RefusedPositions })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "fieldcam_gateway_webrtc_sessions", Help: "Open WebRTC connections."},
		func() float64 { return float64(server.GetStatistics().SessionCount) })
}
