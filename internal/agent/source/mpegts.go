package source

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"

	"example.com/fieldcam/internal/media/h264"
)

// selectVideo chooses the first H.264 track of a program.
func (r *packetReader) selectVideo(program *astits.PMTData) error {
	err := errNoVideo
	for _, track := range program.ElementaryStreams {
		switch {
		case track.StreamType == astits.StreamTypeH264Video && r.videoPID == 0:
			r.videoPID = track.ElementaryPID
		case track.StreamType == astits.StreamTypeH265Video:
			err = CodecError{nameH265}
		case track.StreamType.IsVideo():
			err = CodecError{track.StreamType.String()}
		case track.StreamType.IsAudio():
			r.stream.reportAudio(track.StreamType.String())
		default:
			r.stream.logger.Info("an audio or data track is not recorded", "stream_type", uint8(track.StreamType))
		}
	}
	if r.videoPID == 0 {
		return err
	}
	return nil
}

// readMPEGTS reads a transport stream until input ends.
func readMPEGTS(ctx context.Context, input io.Reader, s *stream) error {
	// The buffer holds the largest datagram.
	packets := &packetReader{stream: s, input: bufio.NewReaderSize(input, 1<<16+tsPacketSize)}
	header, err := packets.input.Peek(boxHeaderSize)
	if err != nil {
		return fmt.Errorf("no data arrived: %w", err)
	}
	if header[0] != tsSyncByte && isMP4Header(header) {
		return errors.New("it is MP4, which can be read only from a file; pass the file's path, or send MPEG-TS")
	}
	demuxer := astits.NewDemuxer(ctx, packets, astits.DemuxerOptPacketSize(tsPacketSize))
	assembler := pesAssembler{stream: s}
	for ctx.Err() == nil {
		data, err := demuxer.NextData()
		switch {
		case errors.Is(err, astits.ErrNoMorePackets):
			return errors.Join(assembler.flushAccessUnit(ctx), packets.getEndError())
		case err != nil:
			s.reportDamage(err)
			continue
		case data.PMT != nil && packets.videoPID == 0:
			err = packets.selectVideo(data.PMT)
		case data.PES != nil && data.PID == packets.videoPID:
			err = assembler.addPacket(ctx, data.PES)
			packets.unparsedBytes = len(assembler.data)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// getEndError returns why the input ended, or nil for the regular end of a transport stream.
func (r *packetReader) getEndError() error {
	switch {
	case !errors.Is(r.err, io.EOF):
		return r.err
	case r.videoPID == 0:
		return errors.New("it is neither MPEG-TS nor an MP4 file; convert it with: ffmpeg -i INPUT -c copy -f mpegts")
	default:
		return nil
	}
}

// pesAssembler joins the PES packets of one access unit.
type pesAssembler struct {
	stream                       *stream
	clock                        mpegts.TimeDecoder // unwraps 33-bit timestamps
	data                         []byte
	decodeTime, presentationTime time.Duration
}

func (a *pesAssembler) addPacket(ctx context.Context, packet *astits.PESData) error {
	if header := packet.Header.OptionalHeader; header != nil && header.PTS != nil {
		presentationTime := convertTicks(a.clock.Decode(header.PTS.Base), videoClockRate)
		if presentationTime != a.presentationTime {
			if err := a.flushAccessUnit(ctx); err != nil {
				return err
			}
		}
		a.decodeTime, a.presentationTime = presentationTime, presentationTime
		if header.DTS != nil {
			a.decodeTime = convertTicks(a.clock.Decode(header.DTS.Base), videoClockRate)
		}
	}
	a.data = append(a.data, packet.Data...)
	// A packet with a length holds at most 64 KiB, so the access unit may continue in the next one.
	if packet.Header.PacketLength != 0 {
		return nil
	}
	return a.flushAccessUnit(ctx)
}

func (a *pesAssembler) flushAccessUnit(ctx context.Context) error {
	units := h264.SplitAnnexB(a.data)
	a.data = nil
	return a.stream.writeAccessUnit(ctx, units, a.decodeTime, a.presentationTime)
}
