package source

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"

	"example.com/fieldcam/internal/media"
)

// maxDatagramSize is also the size of one read from a file or a pipe.
const maxDatagramSize = 1 << 16

var errNotMPEGTS = errors.New("it is neither MPEG-TS nor an MP4 file, nor an Annex B stream; convert it with: ffmpeg -i INPUT -c copy -f mpegts")

// tsDemuxer extracts the first H.264 or H.265 track of a transport stream, and the audio of the same program.
type tsDemuxer struct {
	stream *stream
	// unparsed is the input after the last whole packet.
	unparsed  []byte
	isAligned bool
	// padding is the number of bytes between two packets.
	padding int
	// skippedBytes counts the input since the last packet.
	skippedBytes int

	tables  programTables
	program tsProgram
	// clock unwraps the 33-bit timestamps of both tracks.
	clock mpegts.TimeDecoder
	video tsVideo
	audio tsAudio
}

func newTSDemuxer(s *stream) *tsDemuxer {
	d := &tsDemuxer{stream: s, audio: tsAudio{stream: s}}
	d.video.pictures = pictureAssembler{stream: s, detectHiddenLoss: d.video.detectHiddenLoss, onPicture: d.audio.observePicture}
	d.video.packets = pesAssembler{clock: &d.clock, onPartial: d.video.addPartialPES, onPacket: d.video.addPES, onLoss: d.markVideoLoss}
	d.audio.packets = pesAssembler{clock: &d.clock, onPacket: d.audio.addPES, onLoss: d.audio.markLoss}
	return d
}

// buildSuccessor returns the demuxer of the next input, which detects a loss of video between the two.
func (d *tsDemuxer) buildSuccessor() *tsDemuxer {
	next := newTSDemuxer(d.stream)
	next.clock, next.video.packets.previous = d.clock, d.video.packets.previous
	return next
}

// markVideoLoss also informs the audio track, whose continuity counter often hides a loss: ffmpeg's audio PES packets
// have about 16 transport packets. It discards no audio.
func (d *tsDemuxer) markVideoLoss() {
	d.video.markLoss()
	d.audio.packets.hasOtherLoss = true
}

// readMPEGTS reads a transport stream, or else an Annex B stream, until input ends.
func readMPEGTS(ctx context.Context, input io.Reader, s *stream) error {
	reader := bufio.NewReader(input)
	header, err := reader.Peek(boxHeaderSize)
	if err != nil {
		return fmt.Errorf("no data arrived: %w", err)
	}
	if header[0] != tsSyncByte && isMP4Header(header) {
		return errors.New("it is MP4, which can be read only from a file; pass the file's path, or send MPEG-TS")
	}
	if isAnnexB(reader) {
		return readAnnexB(ctx, reader, s)
	}
	demuxer := newTSDemuxer(s)
	for buffer := make([]byte, maxDatagramSize); ; {
		size, readError := reader.Read(buffer)
		switch err := cmp.Or(demuxer.addData(buffer[:size]), ctx.Err(), readError); {
		case errors.Is(err, io.EOF) && demuxer.program.videoPID == 0:
			return cmp.Or(demuxer.tables.err, errNotMPEGTS)
		case errors.Is(err, io.EOF):
			demuxer.flushTracks(len(demuxer.unparsed) <= demuxer.padding)
			return nil
		case err != nil:
			demuxer.flushTracks(false)
			return err
		}
	}
}

// maxParsingLag is the age of a datagram above which inter slices are not parsed, so that the socket's buffer does not overflow.
const maxParsingLag = 50 * time.Millisecond

// datagram is a part of a transport stream.
type datagram struct {
	data []byte
	// followsLoss is set if datagrams are known to be missing before it. If isUnnumbered is set, others may be.
	followsLoss, isUnnumbered bool
	// arrived is when it reached this host, or nil if that is now.
	arrived *media.Instant
}

// readDatagrams reads a transport stream until receive fails.
func readDatagrams(s *stream, receive func() (datagram, error)) error {
	return newTSDemuxer(s).readDatagrams(receive)
}

func (d *tsDemuxer) readDatagrams(receive func() (datagram, error)) error {
	defer d.flushTracks(false)
	for {
		received, err := receive()
		if err == nil && (len(received.data) > 0 || received.followsLoss) {
			err = d.addDatagram(received)
		}
		if err != nil {
			return err
		}
	}
}

// addDatagram takes the transport's report of loss, since a continuity counter misses one loss in 16.
func (d *tsDemuxer) addDatagram(received datagram) error {
	d.video.isUnnumbered, d.stream.normalizer.ChecksSliceData = received.isUnnumbered, received.isUnnumbered
	d.audio.isUnnumbered = received.isUnnumbered
	d.stream.normalizer.SkipsInterSlices = received.arrived != nil && d.stream.config.Now().Sub(*received.arrived) > maxParsingLag
	if d.stream.arrived = received.arrived; received.followsLoss {
		d.isAligned = d.isAligned && len(d.unparsed) == 0
		d.unparsed = nil
		d.video.packets.markLoss()
		d.audio.packets.markLoss()
	}
	return d.addData(received.data)
}

// addData takes the next bytes of the stream, which may start and end anywhere.
func (d *tsDemuxer) addData(data []byte) error {
	d.unparsed = append(d.unparsed, data...)
	rest := d.unparsed
	for len(rest) > maxPacketSpacing || d.isAligned && len(rest) >= d.padding+tsPacketSize {
		start := d.padding
		if d.isAligned && rest[start] != tsSyncByte {
			// The previous packet may have lost bytes, so its stuffing does not show that a picture is complete.
			d.isAligned = false
			d.video.packets.previous = tsPacket{}
			d.video.packets.markLoss()
			d.audio.packets.discardPES()
		}
		if !d.isAligned {
			start = 0
			d.padding, d.isAligned = findPadding(rest)
		}
		if d.isAligned {
			if err := d.addPacket((*tsPacket)(rest[start:])); err != nil {
				return err
			}
			rest, d.skippedBytes = rest[start+tsPacketSize:], 0
			continue
		}
		if rest, d.skippedBytes = rest[1:], d.skippedBytes+1; d.skippedBytes > maxUnparsedBytes {
			return errNotMPEGTS
		}
	}
	d.unparsed = append(d.unparsed[:0], rest...)
	return nil
}

func (d *tsDemuxer) addPacket(packet *tsPacket) error {
	switch pid := packet.pid(); {
	case packet.hasTransportError():
	case d.tables.isTablePID(pid):
		program, err := d.tables.addPacket(packet)
		if program.videoPID != 0 && program != d.program {
			d.selectProgram(program)
		}
		return err
	case pid == d.program.videoPID:
		d.video.packets.addPacket(packet)
	case pid == d.program.audioPID && !d.stream.config.NoAudio:
		d.audio.packets.addPacket(packet)
	}
	return nil
}

func (d *tsDemuxer) selectProgram(program tsProgram) {
	if d.program.videoPID != 0 && d.program.videoPID != program.videoPID {
		d.video.packets.markLoss()
	}
	if d.program.videoPID != 0 && d.program.videoCodec != program.videoCodec {
		d.video.packets.flushPES(false)
		d.video.flushPictures(false)
	}
	d.video.pictures.setCodec(program.videoCodec)
	d.audio.packets.flushPES(false)
	d.program, d.audio.streamType = program, program.audioType
	d.audio.channelCount = program.opusChannelCount
	if program.audioPID == 0 && program.unsupportedAudio != "" {
		d.stream.reportAudioError(newAudioCodecError(program.unsupportedAudio))
	}
}

// flushTracks outputs what remains at the end of the input. isRegularEnd is false if the input was cut off.
func (d *tsDemuxer) flushTracks(isRegularEnd bool) {
	d.video.packets.flushPES(false) // An input may be cut at a packet boundary.
	d.video.flushPictures(isRegularEnd)
	d.audio.packets.flushPES(isRegularEnd)
}
