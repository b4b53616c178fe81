package source

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/bluenviron/gortsplib/v5"
	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/description"
	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/bluenviron/gortsplib/v5/pkg/liberrors"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/g711"
	"github.com/pion/rtp"

	"example.com/fieldcam/internal/agent/speech"
	"example.com/fieldcam/internal/media"
)

// backchannelQueueSize is gortsplib's queue of packets, a power of two.
const backchannelQueueSize = 8

// ErrNoBackchannel means that a camera offers no track for speech.
var ErrNoBackchannel = errors.New("the camera offers no ONVIF backchannel")

// IsRTSP reports whether location is an RTSP URL.
func IsRTSP(location string) bool {
	scheme, _, _ := strings.Cut(strings.ToLower(location), "://")
	return scheme == "rtsp" || scheme == "rtsps"
}

// Backchannel plays speech on a camera, as section 5.3 of the ONVIF Streaming Specification describes. It has an RTSP session of
// its own, so that it cannot disturb the video.
type Backchannel struct {
	session *rtspSession
	track   *description.Media
	format  format.Format
	// decoder is nil if the camera takes Opus.
	decoder *speech.Decoder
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
		return r.filter.explainError(err)
	}
	if err := b.selectFormat(session); err != nil {
		return err
	}
	if err := r.setUpTrack(session, b.track); err != nil {
		return fmt.Errorf("set up the backchannel: %w", err)
	}
	var drawn [6]byte
	_, _ = rand.Read(drawn[:]) // It never fails.
	b.header = rtp.Header{Version: 2, PayloadType: b.format.PayloadType(), SequenceNumber: binary.BigEndian.Uint16(drawn[:]), Timestamp: binary.BigEndian.Uint32(drawn[2:])}
	return r.filter.explainError(sendAuthorized(func() (*base.Response, error) { return r.client.Play(nil) }))
}

// selectFormat takes the first format of a backchannel that needs no encoder but that of G.711.
func (b *Backchannel) selectFormat(session *description.Session) (err error) {
	var others []string
	for _, b.track = range session.Medias {
		if b.track.Type != description.MediaTypeAudio || !b.track.IsBackChannel {
			continue
		}
		for _, b.format = range b.track.Formats {
			switch offered := b.format.(type) {
			case *format.Opus:
				return nil
			case *format.G711:
				if b.decoder, err = speech.NewDecoder(offered.SampleRate); err == nil && offered.ChannelCount == 1 {
					return nil
				}
			}
			b.decoder, others = nil, append(others, b.session.filter.filterText(b.format.RTPMap()))
		}
	}
	if len(others) == 0 {
		return ErrNoBackchannel
	}
	return fmt.Errorf("the camera's backchannel takes only %s; set its audio output to G.711", strings.Join(others[:min(len(others), 3)], ", "))
}

// WritePacket sends packet, which is due now.
func (b *Backchannel) WritePacket(now media.Instant, packet speech.Packet) error {
	convertToTicks := func(duration time.Duration) uint32 {
		return uint32(duration * time.Duration(b.format.ClockRate()) / time.Second)
	}
	// A pause advances the timestamp, and sets the marker of a talkspurt (RFC 3551, 4.1).
	if pause := now.Sub(b.nextAt); b.nextAt == 0 || pause > media.MaxSpeechPacketDuration {
		if b.header.Marker = true; b.nextAt != 0 {
			b.header.Timestamp += convertToTicks(pause)
		}
		b.nextAt = now
	}
	b.nextAt = b.nextAt.Add(packet.Duration)
	if b.decoder == nil {
		return b.writePayload(packet.Data, convertToTicks(packet.Duration))
	}
	samples, _ := binary.Append(nil, binary.BigEndian, b.decoder.DecodePacket(packet)) // The samples have a fixed size.
	encode := g711.Alaw(samples).Marshal
	if b.format.(*format.G711).MULaw {
		encode = g711.Mulaw(samples).Marshal
	}
	encoded, err := encode()
	for payload := range slices.Chunk(encoded, int(convertToTicks(20*time.Millisecond))) {
		err = errors.Join(err, b.writePayload(payload, uint32(len(payload))))
	}
	return err
}

// writePayload only advances the timestamp if payload is empty.
func (b *Backchannel) writePayload(payload []byte, tickCount uint32) (err error) {
	if len(payload) > 0 {
		err = b.session.client.WritePacketRTP(b.track, &rtp.Packet{Header: b.header, Payload: payload})
		b.header.SequenceNumber, b.header.Marker = b.header.SequenceNumber+1, false
	}
	b.header.Timestamp += tickCount
	return b.session.filter.explainError(err)
}

// WaitUntilClosed returns why the session has ended.
func (b *Backchannel) WaitUntilClosed() error {
	return b.session.filter.explainError(b.session.client.Wait())
}
