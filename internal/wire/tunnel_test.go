package wire

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzTunnelMessageSplitsIntoItsEntries(f *testing.F) {
	f.Add(AppendTunnelEntry(AppendTunnelEntry(nil, AppendRouteQuery(nil, 1, 2, 3)), nil))
	f.Add([]byte{0, 2, 1})
	f.Add([]byte{0})
	f.Fuzz(func(t *testing.T, message []byte) {
		var rebuilt []byte
		hasFailed := false
		for datagram, err := range SplitTunnelMessage(message) {
			require.False(t, hasFailed, "an entry follows an error")
			if hasFailed = err != nil; !hasFailed {
				rebuilt = AppendTunnelEntry(rebuilt, datagram)
			}
		}
		require.True(t, bytes.HasPrefix(message, rebuilt))
		require.Equal(t, hasFailed, len(rebuilt) < len(message))
	})
}

func TestRouteReplyIsNoLargerThanItsQuery(t *testing.T) {
	query := AppendRouteQuery(nil, 1, 2, 0xdeadbeef)
	header, err := ParseHeader(query)
	require.NoError(t, err)
	for _, expected := range []bool{true, false} {
		reply := AppendRouteReply(nil, header, expected)
		require.Len(t, reply, len(query))
		parsed, err := parseHeaderOfType(reply, TypeRouteReply)
		require.NoError(t, err)
		nonce, canServe := ParseRouteReply(parsed)
		require.EqualValues(t, 0xdeadbeef, nonce)
		require.Equal(t, expected, canServe)
	}
}
