package wire

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSessionAcceptsOnlyTheFirstIntactCopy(t *testing.T) {
	agent, owner := newSessions(t)
	expected := Packet{Path: 2, Number: 10, Payload: make([]byte, MaxPlaintextSize)}
	datagram, err := agent.Encrypt(nil, expected)
	require.NoError(t, err)
	require.Len(t, datagram, MaxDatagramSize)
	for index := range datagram {
		_, err := owner.Decrypt(nil, flipBit(datagram, index))
		require.Error(t, err, "byte %d", index)
	}
	_, err = agent.Decrypt(nil, datagram)
	require.ErrorIs(t, err, ErrAuthentication, "reflected datagram")
	packet, err := owner.Decrypt(nil, datagram)
	require.NoError(t, err)
	require.Equal(t, expected, packet)
	require.True(t, owner.IsNewest(packet))
	_, err = owner.Decrypt(nil, datagram)
	require.ErrorIs(t, err, ErrReplayed)
}

func TestSessionNeverReusesANonce(t *testing.T) {
	agent, _ := newSessions(t)
	require.False(t, agent.NeedsRekey())
	_, err := agent.Encrypt(nil, Packet{Number: rekeyPacketNumber})
	require.NoError(t, err)
	require.True(t, agent.NeedsRekey())
	_, err = agent.Encrypt(nil, Packet{Number: rekeyPacketNumber})
	require.ErrorContains(t, err, "does not rise")
}

func TestReplayWindowMatchesSet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var window replayWindow
	seen, highest := map[int]bool{}, 0
	for range 50_000 {
		number := max(0, highest+20-random.IntN(600))
		if random.IntN(1000) == 0 {
			number += 1000
		}
		require.Equal(t, !seen[number] && number > highest-replayWindowSize, window.accept(PacketNumber(number)), "number %d", number)
		seen[number], highest = true, max(highest, number)
	}
}
