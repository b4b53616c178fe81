//go:build knownissues

package rtsp

import (
	"testing"
	"time"

	"github.com/bluenviron/gortsplib/v5"
	"github.com/bluenviron/gortsplib/v5/pkg/description"
	"github.com/pion/rtcp"
	"github.com/stretchr/testify/require"
)

func TestKnownIssueMarkCountsTheDelayOfASlowReader(t *testing.T) {
	const headStart = 3 * time.Second // It allows for a slow machine.
	s := startFeedServer(t)
	marks := make(chan string, 16)
	reader := &gortsplib.Client{Scheme: s.url.Scheme, Host: s.url.Host, Protocol: new(gortsplib.ProtocolTCP), ReadTimeout: time.Minute}
	require.NoError(t, reader.Start())
	defer reader.Close()
	session, _, err := reader.Describe(s.url)
	require.NoError(t, err)
	require.NoError(t, reader.SetupAll(session.BaseURL, session.Medias))
	isFirstMark := true
	reader.OnPacketRTCPAny(func(_ *description.Media, packet rtcp.Packet) {
		if source, ok := packet.(*rtcp.SourceDescription); ok && len(source.Chunks[0].Items) > 1 {
			marks <- source.Chunks[0].Items[1].Text
			if isFirstMark {
				isFirstMark = false
				s.publishKeyframe(1, -headStart)
				time.Sleep(headStart + 2*time.Second)
			}
		}
	})
	_, err = reader.Play(nil)
	require.NoError(t, err)
	require.Equal(t, "degraded", receiveValue(t, marks))
	require.NotEqual(t, "live", receiveValue(t, marks), "the picture was 2 s old when the reader got it")
}

func TestKnownIssueFeedWithoutARecentKeyframeIsRefused(t *testing.T) {
	s := startFeedServer(t) // Its only keyframe is a minute old.
	_, _, err := connectReader(t, s.url, gortsplib.TunnelNone).Describe(s.url)
	require.ErrorContains(t, err, "503")
}
