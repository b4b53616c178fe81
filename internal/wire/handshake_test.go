package wire

import (
	"bytes"
	"crypto/rand"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

var (
	clusterKey = PrivateKey{1: 1}
	streamKey  = StreamKey{Camera: 214, Private: PrivateKey{1: 2}, Cluster: clusterKey.Public(), Addresses: []string{"node.example:7400"}}
	hello      = Hello{Spool: 1, Run: 2, Incarnation: 3, HighestEpoch: 4}
)

func startHandshake(t testing.TB) (*Initiator, *Handshake) {
	initiator, err := NewInitiator(streamKey, 5, 6, hello, rand.Reader)
	require.NoError(t, err)
	handshake, err := NewResponder(clusterKey, rand.Reader).ReadHello(initiator.AppendHello(nil, 0))
	require.NoError(t, err)
	return initiator, handshake
}

func newSessions(t testing.TB) (agent, owner *Session) {
	initiator, handshake := startHandshake(t)
	owner, err := handshake.Answer(Welcome{Epoch: 1})
	require.NoError(t, err)
	_, agent, err = initiator.ReadWelcome(handshake.AppendWelcome(nil, 0))
	require.NoError(t, err)
	return agent, owner
}

func flipBit(data []byte, index int) []byte {
	data = bytes.Clone(data)
	data[index] ^= 1
	return data
}

func TestHelloAuthenticatesTheCameraOnEveryPath(t *testing.T) {
	initiator, handshake := startHandshake(t)
	require.Equal(t, hello, handshake.Hello)
	require.Equal(t, streamKey.Private.Public(), handshake.PublicKey)
	datagram := initiator.AppendHello(nil, 2)
	require.True(t, handshake.Matches(datagram))
	require.True(t, VerifyHelloMAC(datagram, handshake.PublicKey))
	require.False(t, VerifyHelloMAC(datagram, NewPrivateKey().Public()))
	token, err := ParseHelloToken(datagram)
	require.NoError(t, err)
	require.Equal(t, Token(6), token)
}

func TestHelloIsBoundToClusterSessionCameraAndToken(t *testing.T) {
	initiator, _ := startHandshake(t)
	datagram := initiator.AppendHello(nil, 0)
	_, err := NewResponder(NewPrivateKey(), rand.Reader).ReadHello(datagram)
	require.ErrorIs(t, err, ErrAuthentication)
	for field, index := range map[string]int{"session": 3, "camera": 7, "token": HeaderSize} {
		_, err := NewResponder(clusterKey, rand.Reader).ReadHello(flipBit(datagram, index))
		require.ErrorIs(t, err, ErrAuthentication, field)
	}
}

func TestLargestWelcomeFitsAndSurvivesCorruptCopies(t *testing.T) {
	expected := Welcome{
		Epoch: media.MaxEpoch, Incarnation: math.MaxUint32, Provisional: true, LastLive: math.MaxUint64,
		Held:        slices.Repeat([]media.SequenceRange{{Start: 1 << 63, End: 1<<63 + 1}}, MaxRanges),
		Withheld:    slices.Repeat([]media.TimeRange{{Start: 1 << 62, End: math.MaxInt64}}, MaxRanges),
		ClusterTime: 1 << 62, TimeUncertainty: 1 << 62, OwnerNode: math.MaxUint16, OwnerProcess: math.MaxUint64,
		Format: math.MaxUint8, NodeCount: math.MaxUint8, AllowsLargePackets: true,
	}
	expected.SetResumeAfter(media.SeriesSequences{1<<62 - 1, 2<<62 - 1, 3<<62 - 1, math.MaxUint64})
	withAddress := expected
	withAddress.OwnerAddress = "an-address-that-does-not-fit.example:7400"
	initiator, handshake := startHandshake(t)
	_, err := handshake.Answer(withAddress)
	require.NoError(t, err)
	datagram := handshake.AppendWelcome(nil, 1)
	zeroEphemeral := slices.Concat(datagram[:HeaderSize], make([]byte, 64))
	for _, corrupt := range [][]byte{flipBit(datagram, 100), datagram[:50], zeroEphemeral} {
		_, _, err = initiator.ReadWelcome(corrupt)
		require.ErrorIs(t, err, ErrAuthentication)
	}
	welcome, session, err := initiator.ReadWelcome(datagram)
	require.NoError(t, err)
	require.Equal(t, expected, welcome)
	require.Equal(t, SessionID(5), session.ID())
}

func TestRefusalCreatesNoSession(t *testing.T) {
	initiator, handshake := startHandshake(t)
	owner, err := handshake.Answer(Welcome{Refusal: RefusalRevoked})
	require.NoError(t, err)
	require.Nil(t, owner)
	welcome, agent, err := initiator.ReadWelcome(handshake.AppendWelcome(nil, 0))
	require.NoError(t, err)
	require.Nil(t, agent)
	require.Equal(t, RefusalRevoked, welcome.Refusal)
}

func FuzzDatagram(f *testing.F) {
	initiator, _ := startHandshake(f)
	agent, _ := newSessions(f)
	_, unrelated := newSessions(f)
	data, err := agent.Encrypt(nil, Packet{Payload: []byte("data")})
	require.NoError(f, err)
	f.Add(data)
	f.Add(initiator.AppendHello(nil, 0))
	f.Add(AppendReset(nil, Header{Camera: 1}, ResetStaleToken, 9))
	responder := NewResponder(NewPrivateKey(), rand.Reader)
	f.Fuzz(func(t *testing.T, datagram []byte) {
		if reset, err := ParseReset(datagram); err == nil {
			require.Equal(t, datagram, AppendReset(nil, reset.Header, reset.Reason, reset.Token))
		}
		_, err := unrelated.Decrypt(nil, datagram)
		require.Error(t, err)
		_, err = responder.ReadHello(datagram)
		require.Error(t, err)
		_, _, err = initiator.ReadWelcome(datagram)
		require.Error(t, err)
	})
}

func FuzzMessages(f *testing.F) {
	f.Add(AgentStatus{SentAt: 5, Modems: []ModemStatus{{Name: "wwan0", Loss: 0.5}}, Pending: []media.TimeRange{{Start: 1, End: 2}}}.Encode())
	f.Add(Notice{ClusterTime: 7, Addresses: streamKey.Addresses}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if status, err := ParseAgentStatus(data); err == nil {
			reparsed, err := ParseAgentStatus(status.Encode())
			require.NoError(t, err)
			require.Equal(t, status.Encode(), reparsed.Encode())
		}
		if notice, err := ParseNotice(data); err == nil {
			reparsed, err := ParseNotice(notice.Encode())
			require.NoError(t, err)
			require.Equal(t, notice.Encode(), reparsed.Encode())
		}
	})
}
