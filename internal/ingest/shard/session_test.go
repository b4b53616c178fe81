package shard

import (
	"crypto/rand"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

func TestCaptureTimeWithoutATextFormIsRefused(t *testing.T) {
	s := &session{camera: &camera{}}
	for _, captureTime := range []media.Timestamp{math.MinInt64, 1 << 61, math.MaxInt64} {
		require.Equal(t, media.RefusedInvalidTime, s.prepareFrame(&media.Delivery{Frame: media.Frame{CaptureTime: captureTime}}))
	}
	require.Zero(t, s.prepareFrame(&media.Delivery{}))
}

// The memory budgets count only a frame's payload.
func TestDecryptedFrameReleasesItsCiphertext(t *testing.T) {
	clusterKey, plaintext := wire.NewPrivateKey(), make([]byte, 5000)
	cipher, err := wire.NewSpoolCipher(testCamera, clusterKey.Public(), rand.Reader)
	require.NoError(t, err)
	wrappedKey := cipher.WrappedKey()
	encrypted := media.Frame{Flags: media.FlagEncrypted, Payload: cipher.Encrypt(wrappedKey[:], 0, plaintext)}
	encrypted.SetBuffer(media.NewBuffer(encrypted.Payload))

	s := &session{decrypter: wire.BacklogDecrypter{Camera: testCamera, ClusterKey: clusterKey}}
	delivery := media.Delivery{Frame: encrypted}
	require.Zero(t, s.prepareFrame(&delivery))
	require.Equal(t, plaintext, delivery.Payload)
	require.Panics(t, encrypted.RetainPayload)
}

func TestFutureFrameDoesNotHideLaterVideo(t *testing.T) {
	now := time.Now()
	var status CameraStatus
	for _, captured := range []time.Time{now.AddDate(400, 0, 0), now} {
		status.observeFrame(media.NewTimestamp(now), &media.Frame{CaptureTime: media.NewTimestamp(captured)})
	}
	require.Equal(t, media.NewTimestamp(now), status.LastVideo)
}

func TestReportedBacklogsOfAWholeFleetFitAnInt64(t *testing.T) {
	status, err := wire.ParseAgentStatus(wire.AgentStatus{BacklogBytes: math.MaxUint64}.Encode())
	require.NoError(t, err)
	require.Positive(t, status.BacklogBytes)
	require.Less(t, status.BacklogBytes, uint64(math.MaxInt64/100_000))
}

func TestAgentDetailsLastAsLongAsTheirRun(t *testing.T) {
	details := &wire.AgentDetails{Run: 1, Version: "1.2.3"}
	status := CameraStatus{Run: 1}
	status.observeAgent(1, wire.AgentStatus{Details: details})
	status.observeAgent(2, wire.AgentStatus{})
	require.Equal(t, details, status.Agent.Details)
	status.Run = 2
	status.observeAgent(3, wire.AgentStatus{})
	require.Nil(t, status.Agent.Details, "after a restart")
}
