package source

import (
	"math"
	"slices"
	"time"

	codec "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/h264"
	"example.com/fieldcam/internal/media/nal"
	"example.com/fieldcam/internal/media/video"
)

const (
	// maxReorderedPictures is the number of frame intervals by which a picture can be decoded before it is shown.
	maxReorderedPictures = 17
	// presentationHistoryLength covers several groups of reordered pictures.
	presentationHistoryLength = 4 * maxReorderedPictures
)

// decodeClock computes decoding timestamps, which RTP does not carry.
type decodeClock struct {
	extractor interface {
		Extract(units [][]byte, presentationTicks int64) (int64, error)
	}
	// codec and format are those of the latest keyframe. Only H.265 has a format.
	codec  media.VideoCodec
	format nal.Format
	// presentationTicks has the latest timestamps in decoding order.
	presentationTicks []int64
	decodeTicks       int64
}

// deriveDecodeTime uses the picture order count. Where the extractor cannot follow a stream, it estimates the
// decoding times until the next IDR picture. Pictures always keep their presentation times.
// The clock restarts at a picture that follows a loss, since the extractor would spread the step over later pictures.
func (c *decodeClock) deriveDecodeTime(picture video.Picture, presentationTime time.Duration) time.Duration {
	units, _ := nal.SplitLengthPrefixed(picture.Payload, nal.LengthSize) // the normalizer wrote the lengths
	presentationTicks := int64(math.Round(presentationTime.Seconds() * videoClockRate))
	c.presentationTicks = append(c.presentationTicks[max(0, len(c.presentationTicks)+1-presentationHistoryLength):], presentationTicks)
	c.updateExtractor(picture)
	ticks, err := c.extractor.Extract(units, presentationTicks)
	if err != nil {
		if c.hasFirstBackwardStep() && !c.mayBeReordered(units) {
			c.presentationTicks = []int64{presentationTicks} // The source's clock was set back, and the timeline removes the step.
		}
		if c.extractor, ticks = nil, presentationTicks; !picture.FollowsLoss {
			ticks = c.estimateDecodeTicks(presentationTicks)
		}
	}
	if behind := c.decodeTicks - ticks; len(c.presentationTicks) > 1 && behind >= 0 && behind < videoClockRate {
		ticks = c.decodeTicks + videoClockRate/1000
	}
	c.decodeTicks = ticks
	return convertTicks(ticks, videoClockRate)
}

func (c *decodeClock) updateExtractor(picture video.Picture) {
	var format nal.Format
	if picture.Codec == media.CodecH265 {
		if format = c.format; picture.IsKeyframe {
			sets := video.ReadParameterSets(picture.Codec, picture.Payload)
			format = sets.ParseFormat()
		}
	}
	if c.extractor != nil && !picture.FollowsLoss && picture.Codec == c.codec && format == c.format {
		return
	}
	if c.codec, c.format = picture.Codec, format; c.codec == media.CodecH265 {
		c.extractor = &reorderExtractor{format: format}
	} else {
		extractor := &codec.DTSExtractor{}
		extractor.Initialize()
		c.extractor = extractor
	}
}

func (c *decodeClock) mayBeReordered(units [][]byte) bool {
	return c.format.ReorderCount > 0 || c.codec == media.CodecH264 && slices.ContainsFunc(units, h264.IsBSlice)
}

// hasFirstBackwardStep reports whether the latest of presentationTicks is the only one below its predecessor.
func (c *decodeClock) hasFirstBackwardStep() bool {
	return !slices.IsSorted(c.presentationTicks) && slices.IsSorted(c.presentationTicks[:len(c.presentationTicks)-1])
}

// estimateDecodeTicks advances by the median frame interval if pictures are reordered, since the steps of their
// presentation times would read as pauses. It follows a step that reordering cannot explain.
func (c *decodeClock) estimateDecodeTicks(presentationTicks int64) int64 {
	if slices.IsSorted(c.presentationTicks) {
		return presentationTicks
	}
	sorted := slices.Sorted(slices.Values(c.presentationTicks))
	intervals := make([]int64, len(sorted)-1)
	for index := range intervals {
		intervals[index] = sorted[index+1] - sorted[index]
	}
	slices.Sort(intervals)
	interval := intervals[len(intervals)/2]
	ticks := min(c.decodeTicks+interval, sorted[len(sorted)-1])
	if limit := maxReorderedPictures * interval; presentationTicks-ticks > limit || ticks-presentationTicks > limit {
		return presentationTicks
	}
	return ticks
}
