package source

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"example.com/fieldcam/internal/media/nal"
	"example.com/fieldcam/internal/media/video"
)

const (
	// defaultFrameInterval is that of a stream whose SPS has none between minStatedInterval and maxLiveTimestampJump.
	defaultFrameInterval = time.Second / 30
	minStatedInterval    = time.Millisecond
)

// isAnnexB reports whether input starts with a start code and the header of a NAL unit, and is no transport stream that does so by
// chance. The start codes of MPEG-2 video and of program streams have the high bit of the next byte set, which a NAL unit never has.
func isAnnexB(input *bufio.Reader) bool {
	data, _ := input.Peek(boxHeaderSize)
	if rest := bytes.TrimLeft(data, "\x00"); len(data)-len(rest) < len(startCode)-1 || len(rest) < 2 || rest[0] != 1 || rest[1] >= 0x80 {
		return false
	}
	data, _ = input.Peek(3 * maxPacketSpacing)
	for index := range data {
		if padding, isAligned := findPadding(data[index:]); isAligned {
			if _, isAligned = findPadding(data[index+tsPacketSize+padding:]); isAligned {
				return false
			}
		}
	}
	return true
}

// readAnnexB reads a byte stream of H.264 or H.265, which has no timestamps and no audio, until input ends.
func readAnnexB(ctx context.Context, input io.Reader, s *stream) error {
	clock := annexBClock{stream: s}
	units := byteStreamSplitter{pictures: pictureAssembler{stream: s, datePicture: clock.addPicture}}
	for buffer := make([]byte, maxDatagramSize); ; {
		size, readError := input.Read(buffer)
		if !units.addBytes(buffer[:size], pictureTimes{arrived: s.getArrivalTime()}) {
			readError = errors.New("a NAL unit has no end")
		}
		if err := cmp.Or(ctx.Err(), readError); err != nil {
			isRegularEnd := errors.Is(err, io.EOF)
			if units.endUnit(); !isRegularEnd {
				units.pictures.markLoss(true)
			}
			units.pictures.flushPictures()
			clock.flushPictures()
			if isRegularEnd {
				return nil
			}
			return err
		}
	}
}

// annexBClock dates pictures at the frame rate of their SPS. A picture's presentation time follows from its rank by order count,
// so with B-frames it waits until no later picture can be shown before it (H.265 section C.5.2.3).
type annexBClock struct {
	stream *stream
	format nal.Format
	// nextDecodeTime is that of the next picture, and nextPresentationTime that of the next picture to be ranked.
	nextDecodeTime, nextPresentationTime time.Duration
	// order is the latest picture's order count without wraparound, and lowOrder that count as it is coded.
	order    int64
	lowOrder uint32
	// waiting has the unwritten pictures in decoding order.
	waiting []waitingPicture
}

type waitingPicture struct {
	video.Picture
	times    pictureTimes
	order    int64
	isRanked bool
}

func (c *annexBClock) addPicture(picture video.Picture, counters nal.Counters, times pictureTimes) {
	if picture.IsKeyframe {
		c.addKeyframe(picture, counters)
	}
	if modulus := int64(counters.MaxOrderCount); modulus > 0 {
		c.order += (int64(counters.OrderCount)-int64(c.lowOrder)+modulus+modulus/2)%modulus - modulus/2
	} else {
		c.order++
	}
	c.lowOrder, times.decodeTime = counters.OrderCount, c.nextDecodeTime
	c.nextDecodeTime += c.format.FrameInterval
	c.waiting = append(c.waiting, waitingPicture{Picture: picture, times: times, order: c.order})
	c.writeRankedPictures(c.format.ReorderCount)
}

// addKeyframe starts a new order at a keyframe whose order count is unrelated to the earlier ones.
func (c *annexBClock) addKeyframe(keyframe video.Picture, counters nal.Counters) {
	entry := video.GetSyntax(keyframe.Codec).ParseEntryPoint(nal.SplitPayload(keyframe.Payload))
	if entry.IsOpen && !entry.IsBrokenLink && counters.IsKnown && c.format.FrameInterval > 0 {
		return
	}
	c.flushPictures()
	sets := video.ReadParameterSets(keyframe.Codec, keyframe.Payload)
	if c.format = sets.ParseFormat(); c.format.FrameInterval < minStatedInterval || c.format.FrameInterval > maxLiveTimestampJump {
		c.format.FrameInterval = defaultFrameInterval
	}
	c.nextPresentationTime = max(c.nextPresentationTime, c.nextDecodeTime+time.Duration(c.format.ReorderCount)*c.format.FrameInterval)
}

func (c *annexBClock) flushPictures() { c.writeRankedPictures(0) }

// writeRankedPictures ranks all but maxUnranked pictures, and writes those that follow no unranked one.
func (c *annexBClock) writeRankedPictures(maxUnranked int) {
	var unranked []*waitingPicture
	for index := range c.waiting {
		if !c.waiting[index].isRanked {
			unranked = append(unranked, &c.waiting[index])
		}
	}
	if len(c.waiting) > maxHeldPictures {
		maxUnranked = 0
	}
	slices.SortStableFunc(unranked, func(first, second *waitingPicture) int { return cmp.Compare(first.order, second.order) })
	for _, picture := range unranked[:max(0, len(unranked)-maxUnranked)] {
		picture.times.presentationTime, picture.isRanked = c.nextPresentationTime, true
		c.nextPresentationTime += c.format.FrameInterval
	}
	for ; len(c.waiting) > 0 && c.waiting[0].isRanked; c.waiting = removeFirst(c.waiting) {
		c.stream.writePicture(c.waiting[0].Picture, c.waiting[0].times)
	}
}
