package gateway_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/pion/ice/v4"
	"github.com/pion/webrtc/v4"
	webrtcmedia "github.com/pion/webrtc/v4/pkg/media"

	"example.com/fieldcam/internal/wait"
)

// whipSilenceTimeout is that of the caller's page.
const whipSilenceTimeout = 2 * time.Second

// dialWHIP returns the function that sends a picture. The connection closes with ctx.
func dialWHIP(ctx context.Context, location *url.URL) (writePicture func(time.Duration, [][]byte) error, _ error) {
	var settings webrtc.SettingEngine
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetIPFilter(net.IP.IsLoopback)
	settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	settings.SetNetworkTypes([]webrtc.NetworkType{webrtc.NetworkTypeUDP4})
	settings.SetICETimeouts(whipSilenceTimeout, 2*whipSilenceTimeout, whipSilenceTimeout/4)
	connection, err := webrtc.NewAPI(webrtc.WithSettingEngine(settings)).NewPeerConnection(webrtc.Configuration{})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { connection.Close() })
	track, _ := webrtc.NewTrackLocalStaticSample(webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeH264}, "video", "benchmark") // It has no option that could fail.
	sender, err := connection.AddTrack(track)
	if err != nil {
		return nil, err
	}
	go func() { // Reading makes pion answer NACKs. It ends with the connection.
		for buffer := make([]byte, 1500); ctx.Err() == nil; {
			if _, _, err := sender.Read(buffer); err != nil {
				return
			}
		}
	}()
	if err := exchangeOffer(connection, location); err != nil {
		return nil, err
	}
	for connection.ConnectionState() <= webrtc.PeerConnectionStateConnecting {
		if err := wait.Sleep(ctx, 10*time.Millisecond); err != nil {
			return nil, err
		}
	}
	return func(_ time.Duration, units [][]byte) error {
		if state := connection.ConnectionState(); state != webrtc.PeerConnectionStateConnected {
			return fmt.Errorf("the connection is %v", state)
		}
		startCode := []byte{0, 0, 1}
		return track.WriteSample(webrtcmedia.Sample{Data: append(startCode, bytes.Join(units, startCode)...), Duration: time.Second / frameRate})
	}, nil
}

func exchangeOffer(connection *webrtc.PeerConnection, location *url.URL) error {
	offer, err := connection.CreateOffer(nil)
	if err := errors.Join(err, connection.SetLocalDescription(offer)); err != nil {
		return err
	}
	transport := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}
	response, err := (&http.Client{Transport: transport}).Post(location.String(), "application/sdp", strings.NewReader(offer.SDP))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	return errors.Join(err, connection.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: string(answer)}))
}
