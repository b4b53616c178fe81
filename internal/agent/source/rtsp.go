package source

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/bluenviron/gortsplib/v5"
	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/description"
	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/bluenviron/gortsplib/v5/pkg/format/rtph264"
	"github.com/bluenviron/gortsplib/v5/pkg/liberrors"
	codec "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/pion/rtp"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/h264"
)

func newRTSPReader(location *url.URL) (readFunc, error) {
	address, err := base.ParseURL(location.String())
	if err != nil {
		return nil, err
	}
	return func(ctx context.Context, s *stream) error {
		ctx, stop := s.watchFrames(ctx)
		defer stop()
		err := readRTSP(ctx, address, s)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if status, ok := errors.AsType[liberrors.ErrClientBadStatusCode](err); ok && status.Code == base.StatusUnauthorized {
			return fmt.Errorf("the camera refused the user name or password; give them as rtsp://USER:PASSWORD@HOST/PATH: %w", err)
		}
		return err
	}, nil
}

// readRTSP plays the H.264 track at address over TCP, which loses no packets.
func readRTSP(ctx context.Context, address *base.URL, s *stream) error {
	client := gortsplib.Client{
		Scheme: address.Scheme, Host: address.Host, Protocol: new(gortsplib.ProtocolTCP),
		ReadTimeout: readTimeout, WriteTimeout: readTimeout,
		OnDecodeError: s.reportDamage,
		OnPacketsLost: func(count uint64) { s.reportDamage(fmt.Errorf("the camera dropped %d RTP packets", count)) },
	}
	if err := client.Start(); err != nil {
		return err
	}
	defer client.Close()
	defer context.AfterFunc(ctx, client.Close)()
	session, _, err := client.Describe(address)
	if err != nil {
		return err
	}
	track, videoFormat, err := selectRTSPVideo(session, s)
	if err != nil {
		return err
	}
	assembler := rtpAssembler{stream: s}
	assembler.extractor.Initialize()
	if assembler.decoder, err = videoFormat.CreateDecoder(); err != nil {
		return err
	}
	s.normalizer.Normalize([][]byte{videoFormat.SPS, videoFormat.PPS})
	if _, err := client.Setup(session.BaseURL, track, 0, 0); err != nil {
		return err
	}
	client.OnPacketRTP(track, videoFormat, func(packet *rtp.Packet) { assembler.addPacket(ctx, packet) })
	if _, err := client.Play(nil); err != nil {
		return err
	}
	return client.Wait()
}

func selectRTSPVideo(session *description.Session, s *stream) (*description.Media, *format.H264, error) {
	err := errNoVideo
	for _, track := range session.Medias {
		// The description's parser guarantees one format.
		name, _, _ := strings.Cut(track.Formats[0].RTPMap(), "/")
		switch {
		case track.Type == description.MediaTypeAudio:
			s.reportAudio(name)
		case name == "H265":
			err = CodecError{nameH265}
		case track.Type == description.MediaTypeVideo:
			err = CodecError{name}
		}
	}
	var videoFormat *format.H264
	if track := session.FindFormat(&videoFormat); track != nil {
		return track, videoFormat, nil
	}
	return nil, nil, err
}

// rtpAssembler joins RTP packets into access units and derives their decoding timestamps.
type rtpAssembler struct {
	stream    *stream
	decoder   *rtph264.Decoder
	extractor codec.DTSExtractor

	units     [][]byte
	unitBytes int
	// presentationTicks is the unwrapped RTP timestamp of units.
	presentationTicks int64
	decodeTicks       int64
}

func (a *rtpAssembler) addPacket(ctx context.Context, packet *rtp.Packet) {
	// Some cameras never set the marker, so a new timestamp also ends an access unit.
	if step := int32(packet.Timestamp - uint32(a.presentationTicks)); step != 0 {
		a.flushAccessUnit(ctx)
		a.presentationTicks += int64(step)
	}
	units, err := a.extractUnits(*packet)
	if err != nil && !errors.Is(err, rtph264.ErrMorePacketsNeeded) && !errors.Is(err, rtph264.ErrNonStartingPacketAndNoPrevious) {
		a.stream.reportDamage(err)
	}
	a.units, a.unitBytes = append(a.units, units...), a.unitBytes+len(packet.Payload)
	if packet.Marker || a.unitBytes > media.MaxPayloadSize {
		a.flushAccessUnit(ctx)
	}
}

// extractUnits returns the NAL units that packet completes. The decoder refuses more than 50 in an
// access unit, so it gets no aggregation packet, and a marker that makes it return each unit at once.
func (a *rtpAssembler) extractUnits(packet rtp.Packet) ([][]byte, error) {
	if len(packet.Payload) > 0 && codec.NALUType(packet.Payload[0]&0x1f) == codec.NALUTypeSTAPA {
		if units, err := h264.SplitLengthPrefixed(packet.Payload[1:], 2); err == nil {
			return units, nil
		}
	}
	packet.Marker = true
	return a.decoder.Decode(&packet)
}

func (a *rtpAssembler) flushAccessUnit(ctx context.Context) {
	payload, isKeyframe := a.stream.buildPayload(a.units)
	if a.units, a.unitBytes = nil, 0; payload == nil {
		return
	}
	decodeTime := a.deriveDecodeTime(payload)
	offset := convertTicks(a.presentationTicks, videoClockRate) - decodeTime
	// The only error is the end of ctx, which also closes the client.
	_ = a.stream.writeFrame(ctx, Frame{PresentationOffset: offset, Keyframe: isKeyframe, Payload: payload}, decodeTime)
}

// deriveDecodeTime computes the decoding timestamp, which RTP does not carry, from the picture order
// count. Where the extractor cannot follow a stream, pictures keep their presentation times and
// decoding times only rise, until the next IDR picture.
func (a *rtpAssembler) deriveDecodeTime(payload []byte) time.Duration {
	units, _ := h264.SplitLengthPrefixed(payload, h264.LengthSize) // the normalizer wrote the lengths
	ticks, err := a.extractor.Extract(units, a.presentationTicks)
	if err != nil {
		a.extractor = codec.DTSExtractor{}
		a.extractor.Initialize()
		ticks = a.presentationTicks
	}
	if behind := a.decodeTicks - ticks; a.stream.frameCount > 0 && behind >= 0 && behind < videoClockRate {
		ticks = a.decodeTicks + videoClockRate/1000
	}
	a.decodeTicks = ticks
	return convertTicks(ticks, videoClockRate)
}
