package mesh

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func encodeHeartbeat(h Heartbeat) []byte {
	return append(appendHeartbeatHeader(nil, &h), encodeHeartbeatBody(&h)...)
}

func FuzzHeartbeatDecoderKeepsNothingOfEarlierInput(f *testing.F) {
	expected := Heartbeat{
		SentAt: 1, WallOffset: -2, EchoProcess: 1 << 63, EchoSentAt: 4, EchoReceivedAt: 5, PollDelay: 6, NeedsLink: true,
		Health: Health{Stalling: true}, Reaches: []NodeID{2, 3}, LatePeers: []NodeID{3}, StallTime: 7, Load: Load{FeedCount: 8},
	}
	sameBody := expected
	sameBody.SentAt, sameBody.NeedsLink = 9, false
	for _, seed := range [][]byte{nil, encodeHeartbeat(sameBody), encodeHeartbeat(Heartbeat{SlowPeers: []NodeID{4}}), make([]byte, 60)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, earlier []byte) {
		var decoder heartbeatDecoder
		_, _ = decoder.decodeHeartbeat(earlier)
		decoded, err := decoder.decodeHeartbeat(encodeHeartbeat(expected))
		require.NoError(t, err)
		require.Equal(t, expected, decoded)
	})
}
