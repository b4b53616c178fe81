package webrtcport

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAnswerListsUDPOverIPv4First(t *testing.T) {
	const videoSection, candidate = "m=video 9 UDP/TLS/RTP/SAVPF 106\r\n", "a=candidate:1 1 udp 2130706431 127.0.0.1 9 typ host\r\n"
	const tcp, ipv6 = "a=candidate:2 1 tcp 1 127.0.0.1 9 typ host tcptype passive\r\n", "a=candidate:3 1 udp 1 ::1 9 typ host\r\n"
	assert.Equal(t, videoSection+candidate+ipv6+tcp+"a=end-of-candidates\r\n", sortCandidates(videoSection+tcp+ipv6+candidate+"a=end-of-candidates\r\n"))
}
