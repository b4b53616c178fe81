package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/nal"
)

// g711PacketSize is the size up to which the one-byte samples of G.711 are joined: 40 ms of mono at 8 kHz.
const g711PacketSize = 320

var videoCodecNames = map[string]string{
	"av01": "AV1", "vp08": "VP8", "vp09": "VP9",
	"mp4v": "MPEG-4 Visual, MPEG-2 or Motion JPEG", "jpeg": "Motion JPEG",
}

func newSampleEntryError(sampleEntry string) error {
	return CodecError{cmp.Or(videoCodecNames[sampleEntry], sampleEntry)}
}

// readMP4 reads the video track of a plain or fragmented MP4 file, and the first audio track that can be recorded.
func readMP4(ctx context.Context, file *io.SectionReader, s *stream) error {
	tracks, err := readMP4Tracks(file)
	if len(tracks) == 0 {
		return errors.Join(errors.New("the MP4 file has no track index (moov box); it may be incomplete"), err)
	}
	video, err := selectMP4Video(tracks)
	if err != nil {
		return err
	}
	pictures := pictureAssembler{stream: s}
	configIndex, lengthSize := 0, pictures.addDecoderConfig(video.codecConfigs[0])
	s.normalizer.Orientation = nal.ConvertMatrix(video.matrix)
	nextAudio, stop := iter.Pull2(readMP4Audio(file, tracks, s))
	defer stop()
	audioTime, audioPacket, hasAudio := nextAudio()
	writeAudioBefore := func(end time.Duration) {
		for ; hasAudio && audioTime < end && ctx.Err() == nil; audioTime, audioPacket, hasAudio = nextAudio() {
			s.writeAudio([]media.AudioPacket{audioPacket}, audioTime)
		}
	}
	err = video.visitAllSamples(file, func(sample mp4Sample) error {
		if index := int(sample.descriptionNumber) - 1; index != configIndex && index >= 0 && index < len(video.codecConfigs) {
			configIndex, lengthSize = index, pictures.addDecoderConfig(video.codecConfigs[index])
		}
		decodeTime := video.convertTime(sample.decodeTicks)
		writeAudioBefore(decodeTime)
		data, err := sample.readData(file)
		if err == nil {
			pictures.addLengthPrefixed(data, lengthSize, decodeTime, video.convertTime(sample.decodeTicks+sample.presentationOffset))
			pictures.flushPictures() // A sample ends a picture (ISO/IEC 14496-15).
		}
		return cmp.Or(err, ctx.Err())
	})
	writeAudioBefore(math.MaxInt64)
	return err
}

// selectMP4Video returns the first H.264 track, or else the first H.265 track.
func selectMP4Video(tracks []*mp4Track) (selected *mp4Track, err error) {
	err = errNoVideo
	for _, track := range tracks {
		switch _, isRecordable := videoSampleEntries[track.sampleEntry]; {
		case len(track.codecConfigs) > 0 && track.timescale != 0:
			if selected == nil || track.codecConfigs[0].codec < selected.codecConfigs[0].codec {
				selected = track
			}
		case track.handler == "vide" && !isRecordable && track.sampleEntry != "":
			err = newSampleEntryError(track.sampleEntry)
		case track.handler == "vide":
			err = cmp.Or(track.err, err)
		}
	}
	if selected != nil {
		return selected, nil
	}
	return nil, err
}

// readMP4Audio yields the packets of the first audio track that can be recorded, with their times.
func readMP4Audio(file *io.SectionReader, tracks []*mp4Track, s *stream) iter.Seq2[time.Duration, media.AudioPacket] {
	return func(yield func(time.Duration, media.AudioPacket) bool) {
		var err error
		for _, track := range tracks {
			if track.handler != "soun" || track.timescale == 0 || s.config.NoAudio {
				continue
			}
			var format media.AudioPacket
			if format, err = track.parseAudioFormat(); err == nil {
				err = track.visitAudio(file, format, yield)
				break
			}
		}
		if !errors.Is(err, context.Canceled) {
			s.reportAudioError(err)
		}
	}
}

// visitAudio returns context.Canceled once yield has returned false.
func (t *mp4Track) visitAudio(file *io.SectionReader, packet media.AudioPacket, yield func(time.Duration, media.AudioPacket) bool) error {
	isG711 := packet.Codec == media.CodecMuLaw || packet.Codec == media.CodecALaw
	var pending mp4Sample
	flushPending := func() (err error) {
		if packet.Data, err = pending.readData(file); err == nil && pending.size > 0 && !yield(t.convertTime(pending.decodeTicks), packet) {
			return context.Canceled
		}
		return err
	}
	err := t.visitAllSamples(file, func(sample mp4Sample) error {
		if isG711 {
			// QuickTime gives a size of 1 whatever the number of channels.
			sample.size = max(sample.size, uint32(packet.ChannelCount))
			isAdjacent := sample.position == pending.position+uint64(pending.size) &&
				sample.decodeTicks-pending.decodeTicks <= int64(pending.size)
			if isAdjacent && uint64(pending.size)+uint64(sample.size) <= g711PacketSize {
				pending.size += sample.size
				return nil
			}
		}
		err := flushPending()
		pending = sample
		return err
	})
	if err != nil {
		return err
	}
	return flushPending()
}

// mp4Sample locates one access unit or audio packet. Times are in the track's timescale.
type mp4Sample struct {
	position uint64
	size     uint32
	// descriptionNumber counts the track's sample descriptions from 1.
	descriptionNumber  uint32
	decodeTicks        int64
	presentationOffset int64
}

func (s mp4Sample) readData(file io.ReaderAt) ([]byte, error) {
	if s.size > maxUnparsedBytes {
		return nil, fmt.Errorf("sample size %d exceeds the limit of %d bytes", s.size, maxUnparsedBytes)
	}
	data := make([]byte, s.size)
	if size, err := file.ReadAt(data, int64(s.position)); size < len(data) {
		return nil, fmt.Errorf("read the sample at byte %d; the file is truncated: %w", s.position, err)
	}
	return data, nil
}
