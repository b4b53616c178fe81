package source

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/asticode/go-astits"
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
	if err := packets.findVideo(ctx); err != nil {
		return err
	}
	assembler := pesAssembler{stream: s}
	for packet := new(tsPacket); ctx.Err() == nil; {
		if _, err := packets.Read(packet[:]); err != nil {
			return errors.Join(assembler.flushPES(ctx), assembler.flushAccessUnit(ctx), packets.getEndError())
		}
		if packet.getPID() == packets.videoPID {
			if err := assembler.addPacket(ctx, packet); err != nil {
				return err
			}
		}
		packets.unparsedBytes = len(assembler.pes) + len(assembler.accessUnit)
	}
	return ctx.Err()
}

// findVideo reads up to the first program map.
func (r *packetReader) findVideo(ctx context.Context) error {
	demuxer := astits.NewDemuxer(ctx, r, astits.DemuxerOptPacketSize(tsPacketSize))
	for ctx.Err() == nil {
		switch data, err := demuxer.NextData(); {
		case errors.Is(err, astits.ErrNoMorePackets):
			return r.getEndError()
		case err != nil:
			r.stream.reportDamage(err)
		case data.PMT != nil:
			return r.selectVideo(data.PMT)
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
