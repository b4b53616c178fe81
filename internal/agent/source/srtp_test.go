package source

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"testing"

	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/headers"
	"github.com/pion/srtp/v3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

// mockKeyExchange is the SRTP state of a mockCamera.
type mockKeyExchange struct {
	// usesClientKey makes the camera ask for the client's key, as Axis cameras do.
	usesClientKey bool
	context       *srtp.Context
}

func (k *mockKeyExchange) answerSetup(t *testing.T, request *base.Request, response *base.Response) {
	message := parseKeyMessage(request.Header)
	var err error
	if key := findMasterKey(message); !k.usesClientKey {
		copy(key.KeyData, bytes.Repeat([]byte{7}, len(key.KeyData)))
		response.Header["KeyMgmt"], err = headers.KeyMgmt{URL: request.URL.String(), MikeyMessage: message}.Marshal()
		assert.NoError(t, err)
	} else if len(key.SPI) == 0 {
		response.StatusCode, response.StatusMessage = base.StatusKeyManagementFailure, "Key management failure"
	}
	k.context, err = newSRTPContext(message)
	assert.NoError(t, err)
}

func TestLostSRTPPacketDoesNotHoldTheFollowingPictures(t *testing.T) {
	t.Parallel()
	frames, pictures := encodeSlicedFrames(t)
	// The sequence numbers wrap before the loss, so the placeholder needs the next rollover counter.
	origin := pictures[10][0].SequenceNumber
	pictures[19] = pictures[19][1:]
	packets := slices.Concat(pictures[:22]...)
	for _, packet := range packets {
		packet.SequenceNumber -= origin
	}
	public, private, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, public, private)
	require.NoError(t, err)
	for name, usesClientKey := range map[string]bool{"camera's key": false, "client's key": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			camera := mockCamera{
				sdp:     "m=video 0 RTP/SAVP 96\r\na=rtpmap:96 H264/90000\r\na=control:96\r\n",
				packets: packets, isUDPOnly: true, keyExchange: &mockKeyExchange{usesClientKey: usesClientKey},
				tlsConfig: &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: private}}},
			}
			location := fmt.Sprintf("rtsps://%s/stream#fingerprint=%x", camera.startServer(t), sha256.Sum256(certificate))
			received, err := receiveUntil(t, location, func(received []Frame, err error) bool { return len(received) == 22 || err != nil })
			require.NoError(t, err)
			require.Equal(t, listPayloads(slices.Concat(frames[:19], frames[20:22]), media.TrackVideo), listPayloads(received, media.TrackVideo))
		})
	}
}
