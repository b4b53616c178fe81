package source

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"strings"

	"github.com/bluenviron/gortsplib/v5"
	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/liberrors"
	"github.com/pion/rtp"

	"example.com/fieldcam/internal/agent/speech"
	"example.com/fieldcam/internal/media"
)

// backchannelQueueSize is gortsplib's queue of packets. It is a power of two, and holds a speech.Queue that is written at once.
const backchannelQueueSize = 128

// ErrNoBackchannel means that a camera offers no track for speech.
var ErrNoBackchannel = errors.New("the camera offers no ONVIF backchannel")

// IsRTSP reports whether location is an RTSP URL.
func IsRTSP(location string) bool {
	scheme, _, _ := strings.Cut(strings.ToLower(location), "://")
	return scheme == "rtsp" || scheme == "rtsps"
}

// Backchannel plays speech on a camera, as section 5.3 of the ONVIF Streaming Specification describes. It has an RTSP session of
// its own, so that no fault of it ends that of the video.
type Backchannel struct {
	session *rtspSession
	format  backchannelFormat
	header  rtp.Header
	// nextAt is when the latest packet ends, or zero.
	nextAt media.Instant
}

// OpenBackchannel connects to the RTSP camera at location. checkAddress is as in Config. The errors hold no secret. The end of ctx
// closes the result.
func OpenBackchannel(ctx context.Context, location string, checkAddress func(netip.Addr) error) (_ *Backchannel, err error) {
	parsed, err := parseURL(location)
	if err != nil {
		return nil, err
	}
	camera, err := parseRTSPCamera(parsed)
	if err != nil {
		return nil, err
	}
	s := &stream{config: Config{CheckAddress: checkAddress, NoAudio: true}}
	b := &Backchannel{session: newRTSPSession(camera, gortsplib.ProtocolTCP, s)}
	b.session.udp.control.deliveryTimeout = media.MaxSpeechAge
	client := &b.session.client
	client.RequestBackChannels, client.WriteQueueSize, client.WriteTimeout = true, backchannelQueueSize, media.MaxSpeechAge
	client.OnDecodeError, client.OnPacketsLost = func(error) {}, func(uint64) {}
	prepareRequest := client.OnRequest
	client.OnRequest = func(request *base.Request) {
		delete(request.Header, "Range") // GStreamer would seek, which fails with a backchannel.
		prepareRequest(request)
	}
	if err := client.Start(); err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, client.Close)
	if err := b.startSession(camera.address); err != nil {
		client.Close()
		return nil, err
	}
	return b, nil
}

func (b *Backchannel) startSession(address *base.URL) error {
	r := b.session
	session, _, err := r.describeCamera(address)
	if status, _ := errors.AsType[liberrors.ErrClientBadStatusCode](err); status.Code == base.StatusOptionNotSupported {
		return ErrNoBackchannel
	} else if err != nil {
		return fmt.Errorf("the camera did not describe its backchannel: %w", r.filter.explainError(err))
	}
	if b.format, err = selectBackchannelFormat(session, r.filter); err != nil {
		return err
	}
	// A server that is built on GStreamer may discard the speech of a session that leaves out a track. The packets are ignored.
	for _, track := range session.Medias {
		if !track.IsBackChannel {
			_ = r.setUpTrack(session, track) // Other cameras need only the backchannel.
		}
	}
	if err := r.setUpTrack(session, b.format.track); err != nil {
		return fmt.Errorf("the camera did not set up its backchannel: %w", err)
	}
	var drawn [6]byte
	_, _ = rand.Read(drawn[:]) // It never fails.
	b.header = rtp.Header{Version: 2, PayloadType: b.format.PayloadType(), SequenceNumber: binary.BigEndian.Uint16(drawn[:]), Timestamp: binary.BigEndian.Uint32(drawn[2:])}
	if err := sendAuthorized(func() (*base.Response, error) { return r.client.Play(nil) }); err != nil {
		return fmt.Errorf("the camera did not start its backchannel: %w", r.filter.explainError(err))
	}
	return nil
}

// WritePacket sends packet, which is due now.
func (b *Backchannel) WritePacket(now media.Instant, packet speech.Packet) error {
	// A pause advances the timestamp, and sets the marker of a talkspurt (RFC 3551, 4.1).
	if pause := now.Sub(b.nextAt); b.nextAt == 0 || pause > media.MaxSpeechPacketDuration {
		if b.header.Marker = true; b.nextAt != 0 {
			b.header.Timestamp += convertToTicks(pause, b.format.ClockRate())
		}
		b.nextAt = now
	}
	b.nextAt = b.nextAt.Add(packet.Duration)
	return b.writePayloads(b.format.encode(&packet))
}

// Flush sends the sound that an encoder still holds, which would otherwise start the next talk.
func (b *Backchannel) Flush() error { return b.writePayloads(b.format.encode(nil)) }

func (b *Backchannel) writePayloads(payloads []speechPayload) error {
	for _, payload := range payloads {
		if len(payload.data) > 0 {
			b.header.Marker = b.header.Marker || payload.hasMarker
			if err := b.session.client.WritePacketRTP(b.format.track, &rtp.Packet{Header: b.header, Payload: payload.data}); err != nil {
				return b.session.filter.explainError(err)
			}
			b.header.SequenceNumber, b.header.Marker = b.header.SequenceNumber+1, false
		}
		b.header.Timestamp += payload.tickCount
	}
	return nil
}

// WaitUntilClosed returns why the session has ended.
func (b *Backchannel) WaitUntilClosed() error {
	return b.session.filter.explainError(b.session.client.Wait())
}
