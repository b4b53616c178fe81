package source

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/conn"
	"github.com/bluenviron/gortsplib/v5/pkg/format/rtph264"
	"github.com/bluenviron/gortsplib/v5/pkg/format/rtph265"
	"github.com/bluenviron/gortsplib/v5/pkg/headers"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/nal"
)

const (
	videoSDP = "m=video 0 RTP/AVP 96\r\na=rtpmap:96 H264/90000\r\na=control:96\r\n"
	// sourceTestTimeout bounds a test that waits for frames on a loaded machine.
	sourceTestTimeout = 30 * time.Second
)

// mockCamera is an RTSP server that sends packets in real time after each PLAY. A track's control URL is its payload type.
type mockCamera struct {
	sdp     string
	packets []*rtp.Packet
	// audioClockRate, if set, is the rate of the timestamps of the packets that are not H.264.
	audioClockRate int64
	// senderReports has, by payload type, a report that follows each packet over TCP.
	senderReports map[uint8]rtcp.SenderReport
	isUDPOnly     bool
	// isMulticastOnly sends to a group on the loopback interface.
	isMulticastOnly bool
	// sendsEarlyRTCP sends an interleaved packet before each response to SETUP.
	sendsEarlyRTCP     bool
	closesAfterRefusal bool
	// sessionParameters follows the ID in the Session header.
	sessionParameters string
	responseDelay     time.Duration
	tlsConfig         *tls.Config
	// keyExchange, if set, enables SRTP.
	keyExchange *mockKeyExchange
	// refuse, if set, returns the response to a request that is not served, or nil.
	refuse func(*base.Request) *base.Response
}

// startServer returns the camera's address.
func (c mockCamera) startServer(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	datagrams, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	if c.tlsConfig != nil {
		listener = tls.NewListener(listener, c.tlsConfig)
	}
	var goroutines sync.WaitGroup
	t.Cleanup(func() {
		listener.Close()
		datagrams.Close()
		goroutines.Wait()
	})
	goroutines.Go(func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			goroutines.Go(func() { c.serveConnection(t, connection, datagrams) })
		}
	})
	return listener.Addr().String()
}

// serveConnection ignores write errors, since the client may leave at any time.
func (c mockCamera) serveConnection(t *testing.T, connection net.Conn, datagrams net.PacketConn) {
	defer connection.Close()
	if c.keyExchange != nil {
		c.keyExchange = new(*c.keyExchange)
	}
	session := conn.NewConn(bufio.NewReader(connection), connection)
	transports := map[string]headers.Transport{}
	for received, err := session.Read(); err == nil; received, err = session.Read() {
		request, isRequest := received.(*base.Request)
		if !isRequest {
			continue
		}
		time.Sleep(c.responseDelay)
		response := c.buildResponse(t, request, transports)
		response.Header["CSeq"] = request.Header["CSeq"]
		if c.sendsEarlyRTCP && request.Method == base.Setup {
			writeInterleaved(session, 1, []byte{0x80, 201, 0, 1, 0, 0, 0, 1})
		}
		if session.WriteResponse(response) != nil || c.closesAfterRefusal && response.StatusCode != base.StatusOK {
			return
		}
		if request.Method != base.Play || response.StatusCode != base.StatusOK {
			continue
		}
		c.sendPackets(t, session, datagrams, transports)
	}
}

func (c mockCamera) sendPackets(t *testing.T, session *conn.Conn, datagrams net.PacketConn, transports map[string]headers.Transport) {
	start := time.Now()
	for _, packet := range c.packets {
		time.Sleep(time.Until(start.Add(c.getSendTime(packet))))
		encoded, err := packet.Marshal()
		assert.NoError(t, err)
		if c.keyExchange != nil {
			encoded, err = c.keyExchange.context.EncryptRTP(nil, encoded, nil)
			assert.NoError(t, err)
		}
		if transport := transports[fmt.Sprint(packet.PayloadType)]; transport.InterleavedIDs != nil {
			writeInterleaved(session, transport.InterleavedIDs[0], encoded)
			if report, hasReport := c.senderReports[packet.PayloadType]; hasReport {
				report.SSRC = packet.SSRC
				encoded, err = report.Marshal()
				assert.NoError(t, err)
				writeInterleaved(session, transport.InterleavedIDs[1], encoded)
			}
		} else if transport.ClientPorts != nil {
			_, _ = datagrams.WriteTo(encoded, &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: transport.ClientPorts[0]})
		} else if transport.Ports != nil {
			_, _ = datagrams.WriteTo(encoded, &net.UDPAddr{IP: net.ParseIP(*transport.Destination2), Port: transport.Ports[0]})
		}
	}
}

func (c mockCamera) getSendTime(packet *rtp.Packet) time.Duration {
	if c.audioClockRate != 0 && packet.PayloadType != 96 {
		return convertTicks(int64(packet.Timestamp), c.audioClockRate)
	}
	return convertTicks(int64(packet.Timestamp), videoClockRate)
}

func writeInterleaved(session *conn.Conn, channel int, payload []byte) {
	frame := base.InterleavedFrame{Channel: channel, Payload: payload}
	_ = session.WriteInterleavedFrame(&frame, make([]byte, frame.MarshalSize()))
}

func (c mockCamera) buildResponse(t *testing.T, request *base.Request, transports map[string]headers.Transport) *base.Response {
	if c.refuse != nil {
		if response := c.refuse(request); response != nil {
			return response
		}
	}
	response := &base.Response{StatusCode: base.StatusOK, Header: base.Header{}}
	switch request.Method {
	case base.Describe:
		response.Header["Content-Type"] = base.HeaderValue{"application/sdp"}
		response.Body = []byte("v=0\r\no=- 0 0 IN IP4 127.0.0.1\r\ns=camera\r\nt=0 0\r\n" + c.sdp)
	case base.Setup:
		var transport headers.Transport
		assert.NoError(t, transport.Unmarshal(request.Header["Transport"]))
		if c.isUDPOnly && transport.Protocol == headers.TransportProtocolTCP ||
			c.isMulticastOnly && *transport.Delivery != headers.TransportDeliveryMulticast {
			response.StatusCode = base.StatusUnsupportedTransport
			break
		}
		if c.isMulticastOnly {
			group := fmt.Sprintf("239.255.%d.%d", os.Getpid()>>8&0xff, os.Getpid()&0xff)
			transport.Destination2, transport.Ports = &group, &[2]int{5004, 5005}
		}
		transports[strings.TrimPrefix(request.URL.Path, "/stream/")] = transport
		response.Header["Transport"], response.Header["Session"] = transport.Marshal(), base.HeaderValue{"1" + c.sessionParameters}
		if c.keyExchange != nil {
			c.keyExchange.answerSetup(t, request, response)
		}
	}
	return response
}

// readClipFrames returns the frames of a file, read in virtual time.
func readClipFrames(t *testing.T, path string) (frames []Frame) {
	synctest.Test(t, func(t *testing.T) {
		var err error
		frames, _, err = collectFrames(t, Config{Location: path}, 0)
		require.NoError(t, err)
	})
	return frames
}

// packetizeVideo returns the RTP packets of each frame, with each NAL unit in packets of its own.
func packetizeVideo(t *testing.T, frames []Frame, marksSlices bool) (pictures [][]*rtp.Packet) {
	encoder := rtph264.Encoder{PayloadType: 96, PacketizationMode: 1, PayloadMaxSize: 100}
	h265Encoder := rtph265.Encoder{PayloadType: 96, PayloadMaxSize: 100}
	require.NoError(t, errors.Join(encoder.Init(), h265Encoder.Init()))
	encoders := [...]func([][]byte) ([]*rtp.Packet, error){media.CodecH264: encoder.Encode, media.CodecH265: h265Encoder.Encode}
	var sequenceNumber uint16
	for index, frame := range frames {
		units, err := nal.SplitLengthPrefixed(frame.Payload, nal.LengthSize)
		require.NoError(t, err)
		var packets []*rtp.Packet
		for _, unit := range units {
			encoded, err := encoders[frame.Codec]([][]byte{unit})
			require.NoError(t, err)
			packets = append(packets, encoded...)
		}
		for packetIndex, packet := range packets {
			packet.SSRC, packet.SequenceNumber = 1, sequenceNumber
			sequenceNumber++
			packet.Timestamp = uint32(index * videoClockRate / 25)
			packet.Marker = packet.Marker && (marksSlices || packetIndex == len(packets)-1)
		}
		pictures = append(pictures, packets)
	}
	return pictures
}

// receiveUntil runs a network source until isDone accepts its frames and its latest error.
func receiveUntil(t *testing.T, location string, isDone func([]Frame, error) bool) (frames []Frame, sourceError error) {
	ctx, cancel := context.WithTimeout(t.Context(), sourceTestTimeout)
	defer cancel()
	var mutex sync.Mutex
	applyUpdate := func(update func()) {
		mutex.Lock()
		defer mutex.Unlock()
		if ctx.Err() == nil {
			if update(); isDone(frames, sourceError) {
				cancel()
			}
		}
	}
	err := Run(ctx, Config{
		Location: location,
		Now:      media.Now,
		Logger:   slog.New(slog.DiscardHandler),
		OnError:  func(err error) { applyUpdate(func() { sourceError = err }) },
		Emit: func(frame Frame) error {
			applyUpdate(func() { frames = append(frames, frame) })
			return nil
		},
	})
	require.ErrorIs(t, err, context.Canceled, "after %d frames, with the source error %v", len(frames), sourceError)
	return frames, sourceError
}

// receiveOnVirtualClock reads a source over TCP until isDone accepts its undated frames, and returns them dated. The clock
// advances by testInterval at each picture, so the result does not depend on scheduling.
func receiveOnVirtualClock(t *testing.T, config Config, isDone func([]Frame) bool) (dated []Frame) {
	ctx, cancel := context.WithTimeout(t.Context(), sourceTestTimeout)
	defer cancel()
	var now media.Instant
	config.Now, config.Logger = func() media.Instant { return now }, slog.New(slog.DiscardHandler)
	config.Emit = func(frame Frame) error { dated = append(dated, frame); return nil }
	resolved, err := resolveLocation(config)
	require.NoError(t, err)
	var tracks synchronizer
	var undated []Frame
	s := newStream(config, func(frame *timedFrame) {
		if ctx.Err() != nil {
			return
		}
		if tracks.addFrame(frame); frame.Track == media.TrackVideo {
			now = now.Add(testInterval)
		}
		if undated = append(undated, frame.Frame); isDone(undated) {
			cancel()
		}
	})
	err = resolved.read(ctx, s)
	s.flushAudio()
	require.ErrorIs(t, ctx.Err(), context.Canceled, "the source ended with %v", err)
	now = now.Add(time.Hour)
	require.NoError(t, tracks.emitRemainingFrames(nil, config))
	return dated
}

func receiveFrames(t *testing.T, location string, count int) []Frame {
	frames, _ := receiveUntil(t, location, func(frames []Frame, _ error) bool { return len(frames) == count })
	return frames
}

func receiveError(t *testing.T, location string) error {
	_, err := receiveUntil(t, location, func(_ []Frame, err error) bool { return err != nil })
	return err
}

func listPayloads(frames []Frame, track media.Track) (payloads [][]byte) {
	for _, frame := range frames {
		if frame.Track == track && !frame.Damaged {
			payloads = append(payloads, frame.Payload)
		}
	}
	return payloads
}
