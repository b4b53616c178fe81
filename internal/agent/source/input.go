package source

import (
	"context"
	"net"
	"sync"
	"time"

	srt "github.com/datarhei/gosrt"

	"example.com/fieldcam/internal/agent/source/rtmp"
	"example.com/fieldcam/internal/media"
)

// Input is one connection that a server outside this package has accepted and authenticated. Run reads it once.
type Input struct {
	// name holds no secret.
	name string
	read readFunc
}

// NewRTMPInput returns the input of a session that has asked to publish. Run accepts the session, and closes connection.
func NewRTMPInput(connection net.Conn, session *rtmp.Session) *Input {
	return &Input{name: "rtmp://" + connection.RemoteAddr().String(), read: func(ctx context.Context, s *stream) error {
		return s.readWithWatchdog(ctx, func() { connection.Close() }, func() error { return readRTMP(session, s) })
	}}
}

// SRTInputs makes the inputs of one listener's connections. It must be the listener's srt.Config.Logger, through which
// each input reads what is buffered when its encoder ends the connection.
type SRTInputs struct {
	srt.Logger
	// hooks has the *srtCloseHook of each socket ID that is being read.
	hooks sync.Map
}

// NewSRTInputs returns an SRTInputs that logs nothing.
func NewSRTInputs() *SRTInputs { return &SRTInputs{Logger: srt.NewLogger(nil)} }

// Print implements srt.Logger.
func (inputs *SRTInputs) Print(topic string, socketID uint32, skip int, message func() string) {
	if hook, exists := inputs.hooks.Load(socketID); exists {
		hook.(*srtCloseHook).Print(topic, socketID, skip, message)
	}
}

// NewInput returns the input of connection, which Run closes.
func (inputs *SRTInputs) NewInput(connection srt.Conn) *Input {
	return &Input{name: "srt://" + connection.RemoteAddr().String(), read: func(ctx context.Context, s *stream) error {
		hook := newSRTCloseHook()
		inputs.hooks.Store(connection.SocketId(), hook)
		defer inputs.hooks.Delete(connection.SocketId())
		c := hook.watchConnection(ctx, connection, s.config.Now)
		c.now = subtractRoundTrip(s.config.Now, func() time.Duration {
			return time.Duration(c.getStatistics().Instantaneous.MsRTT * float64(time.Millisecond))
		})
		return c.readStream(ctx, s)
	}}
}

// roundTripSettlingTime is when SRT's estimate of the round trip no longer depends on its initial value.
const roundTripSettlingTime = time.Second

// subtractRoundTrip returns a clock that dates a packet no later than it was sent. SRT delivers it the latency after the time
// at which it would have arrived on the path of the handshake, which is shorter than the round trip.
func subtractRoundTrip(now func() media.Instant, getRoundTrip func() time.Duration) func() media.Instant {
	settledAt, roundTrip := now().Add(roundTripSettlingTime), time.Duration(0)
	return func() media.Instant {
		current := now()
		if current >= settledAt {
			settledAt, roundTrip = media.Never, getRoundTrip()
		}
		return current.Add(-roundTrip)
	}
}
