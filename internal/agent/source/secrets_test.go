package source

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

// collectReports returns all text that a source gives up to its first failure, in lower case.
func collectReports(t *testing.T, location string) string {
	ctx, cancel := context.WithTimeout(t.Context(), sourceTestTimeout)
	defer cancel()
	var output strings.Builder
	logger := slog.New(slog.NewTextHandler(&output, nil))
	err := Run(ctx, Config{Location: location, Now: media.Now, Logger: logger, OnError: func(err error) {
		logger.Info("status", "error", err)
		cancel()
	}})
	require.NotErrorIs(t, err, context.DeadlineExceeded)
	return strings.ToLower(fmt.Sprint(err, output.String()))
}

func TestMistypedLocationDoesNotRevealItsSecret(t *testing.T) {
	for _, location := range []string{
		"admin:secret@127.0.0.1/main",
		"admin:secret@127.0.0.1/main.mp4",
		"rtsp:/admin:secret@127.0.0.1/main",
		"rtsp//admin:secret@127.0.0.1/main",
		" rtsp://admin:secret@127.0.0.1/main",
		"admin:secret@rtsp://127.0.0.1/main",
		"127.0.0.1/user=admin&password=secret",
		"127.0.0.1/live/secret",
		"//127.0.0.1/live/secret",
		"srt://127.0.0.1:1?passphrase=long-enough&secret=1",
		"srt://127.0.0.1:1?mode=listener;password=secret",
		"srt://127.0.0.1:1?latency=200?streamid=secret",
		"rtsps://127.0.0.1:1/#fingerprint=secret",
	} {
		assert.NotContains(t, collectReports(t, location), "secret")
	}
}

func TestCameraReplyDoesNotRevealASecret(t *testing.T) {
	reply := func(method base.Method, response base.Response) mockCamera {
		return mockCamera{sdp: videoSDP, refuse: func(request *base.Request) *base.Response {
			if request.Method != method {
				return nil
			}
			copied := response
			copied.Header = base.Header{}
			maps.Copy(copied.Header, response.Header)
			return &copied
		}}
	}
	for expected, camera := range map[string]mockCamera{
		"404 (not found)": reply(base.Describe, base.Response{StatusCode: 404, StatusMessage: "no /password=secret1"}),
		"password": reply(base.Describe,
			base.Response{StatusCode: 401, StatusMessage: "secret2 is wrong", Header: base.Header{"WWW-Authenticate": {`Basic realm="camera"`}}}),
		"transport": reply(base.Setup, base.Response{StatusCode: 200, Header: base.Header{"Transport": {"RTP/AVP;mode=secret1"}}}),
		"scheme":    reply(base.Describe, base.Response{StatusCode: 302, Header: base.Header{"Location": {"secret3://127.0.0.1"}}}),
		"content-base": reply(base.Describe,
			base.Response{StatusCode: 200, Header: base.Header{"Content-Base": {"%secret1"}}, Body: []byte(sdpHeader + videoSDP)}),
		"h.264": {sdp: strings.ReplaceAll(videoSDP, "H264", "secret2") + "m=audio 0 RTP/AVP 97\r\na=rtpmap:97 PCMA/secret1\r\n"},
	} {
		reports := collectReports(t, "rtsp://admin:secret2@"+camera.startServer(t)+"/password=secret1")
		assert.Contains(t, reports, expected)
		assert.NotContains(t, reports, "secret")
	}
}

func TestRedirectLoopEnds(t *testing.T) {
	var requestCount atomic.Int32
	camera := mockCamera{refuse: func(request *base.Request) *base.Response {
		if request.Method != base.Describe || requestCount.Add(1) > 100 {
			return nil
		}
		return &base.Response{StatusCode: base.StatusFound, Header: base.Header{"Location": {request.URL.String()}}}
	}}
	assert.ErrorContains(t, receiveError(t, "rtsp://"+camera.startServer(t)+"/stream"), "redirect")
}
