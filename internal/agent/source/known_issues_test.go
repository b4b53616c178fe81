//go:build knownissues

package source

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/bluenviron/gortsplib/v5"
	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/description"
	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

func TestKnownIssueSixteenPacketsMissingFromAPPictureAreNotMarked(t *testing.T) {
	_, clip := encodeClip(t, "clip.ts", "-vf scale=320:240,noise=alls=50:allf=t -c:v libx264 -bf 0 -qp 20")
	packets := listVideoPackets(clip)
	starts := slices.DeleteFunc(slices.Clone(packets), func(index int) bool { return !(*tsPacket)(clip[index*tsPacketSize:]).startsPayloadUnit() })
	first := slices.Index(packets, starts[5]) + 2
	require.Less(t, packets[first+16], starts[6]-1)
	received := demuxUnnumbered(t, slices.Concat(clip[:packets[first]*tsPacketSize], clip[packets[first+16]*tsPacketSize:]))
	require.True(t, received[5].Damaged)
}

func TestKnownIssueHiddenAudioLossThatEndsBeforeTheNextVideoPacketIsNotMarked(t *testing.T) {
	require.Equal(t, []bool{true}, listStepEnds(demuxHiddenAudioLoss(t, ffmpegAudioPID), media.TrackAudio))
}

func TestKnownIssueDelayBeforeTheAgentIsNotMeasured(t *testing.T) {
	const delay = 3 * time.Second
	last := deliverFrames(t, timedFrame{}, 100, time.Minute, func(nominal time.Duration) time.Duration { return nominal + delay })[99]
	require.LessOrEqual(t, last.Captured.Sub(0)-last.ExtraAge, 99*testInterval)
}

func TestKnownIssueWrongAACSampleRateIsNotReportedToTheCluster(t *testing.T) {
	const interval = 64 * time.Millisecond
	var frames []*timedFrame
	var reported error
	var now time.Duration
	s := newTestStream(&frames)
	s.frameCount, s.config.Now, s.config.OnError = 1, func() media.Instant { return media.Instant(now) }, func(err error) { reported = err }
	packet := media.AudioPacket{Codec: media.CodecAAC, ChannelCount: 1, SampleRate: 8000, Config: []byte{0x15, 0x88}, Data: []byte{1}}
	for ; now < 8*time.Second; now += interval {
		s.writeAudio([]media.AudioPacket{packet}, now)
	}
	require.Equal(t, 16000, s.audio.estimator.rate.sampleRate)
	require.ErrorContains(t, reported, "sample rate")
}

// srtpCamera serves one stream over UDP only.
type srtpCamera struct {
	stream *gortsplib.ServerStream
	played context.CancelFunc
}

func (c *srtpCamera) OnDescribe(*gortsplib.ServerHandlerOnDescribeCtx) (*base.Response, *gortsplib.ServerStream, error) {
	return &base.Response{StatusCode: base.StatusOK}, c.stream, nil
}

func (c *srtpCamera) OnSetup(request *gortsplib.ServerHandlerOnSetupCtx) (*base.Response, *gortsplib.ServerStream, error) {
	if request.Transport.Protocol != gortsplib.ProtocolUDP {
		return &base.Response{StatusCode: base.StatusUnsupportedTransport}, nil, nil
	}
	return &base.Response{StatusCode: base.StatusOK}, c.stream, nil
}

func (c *srtpCamera) OnPlay(*gortsplib.ServerHandlerOnPlayCtx) (*base.Response, error) {
	time.AfterFunc(500*time.Millisecond, c.played)
	return &base.Response{StatusCode: base.StatusOK}, nil
}

func TestKnownIssueLostSRTPPacketHoldsTheFollowingPictures(t *testing.T) {
	_, pictures := encodeSlicedFrames(t)
	pictures[19] = pictures[19][1:]
	public, private, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, public, private)
	require.NoError(t, err)
	free, err := net.ResolveUDPAddr("udp", findFreeUDPAddress(t))
	require.NoError(t, err)
	formatAddress := func(offset int) string { return fmt.Sprint("127.0.0.1:", free.Port&^1+offset) }
	playing, played := context.WithCancel(t.Context())
	defer played()
	camera := &srtpCamera{played: played}
	server := &gortsplib.Server{
		Handler: camera, RTSPAddress: formatAddress(0), UDPRTPAddress: formatAddress(0), UDPRTCPAddress: formatAddress(1),
		TLSConfig: &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: private}}},
	}
	require.NoError(t, server.Start())
	defer server.Close()
	track := &description.Media{Type: description.MediaTypeVideo, Formats: []format.Format{&format.H264{PayloadTyp: 96, PacketizationMode: 1}}}
	camera.stream = &gortsplib.ServerStream{Server: server, Desc: &description.Session{Medias: []*description.Media{track}}}
	require.NoError(t, camera.stream.Initialize())
	defer camera.stream.Close()
	go func() {
		<-playing.Done()
		for _, picture := range pictures[:22] {
			for _, packet := range picture {
				_ = camera.stream.WritePacketRTP(track, packet) // The test may have ended.
			}
			time.Sleep(testInterval)
		}
	}()
	location := fmt.Sprintf("rtsps://%s/stream#fingerprint=%x", formatAddress(0), sha256.Sum256(certificate))
	received, err := receiveUntil(t, location, func(received []Frame, err error) bool { return len(received) == 22 || err != nil })
	require.Equal(t, 22, len(received), "the source error is %v", err)
}
