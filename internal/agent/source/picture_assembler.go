package source

import (
	"errors"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/media/nal"
	"example.com/fieldcam/internal/media/video"
)

const (
	// maxHeldPictures limits the pictures of one timestamp that wait for the next timestamp.
	maxHeldPictures = 64
	// unitOverhead is the memory that a NAL unit takes besides its bytes.
	unitOverhead = 32
	// repeatedTimestampStep separates a picture from an already written one with the same timestamp.
	repeatedTimestampStep = time.Millisecond
)

// pictureTimes is what a container says about the NAL units that it carries.
type pictureTimes struct {
	decodeTime, presentationTime time.Duration
	// arrived is when the picture began to arrive. The wait for its end is not part of the source's delay.
	arrived media.Instant
}

type heldPicture struct {
	units                     [][]byte
	counters                  nal.Counters
	isTruncated, precedesLoss bool
}

// pictureAssembler joins NAL units into pictures, for every container. Slice headers decide where a picture starts, since a
// container's packet or timestamp may have several pictures or a part of one.
//
// A picture is thus known to be whole only when the next starts. A container's end mark says so one frame interval sooner,
// but some encoders mark every slice, so it counts only after a whole keyframe has had no slice after a mark.
type pictureAssembler struct {
	stream *stream
	// deriveDecodeTime is set for a container that has only presentation times.
	deriveDecodeTime func(picture video.Picture, presentationTime time.Duration) time.Duration
	// detectHiddenLoss is set for a container that may not notice a loss. It reports whether there was one before a new picture.
	detectHiddenLoss func(nal.Counters, nal.Boundary, pictureTimes) bool
	// datePicture is set for an input that has no timestamps. It writes each picture in place of the assembler.
	datePicture func(video.Picture, nal.Counters, pictureTimes)
	// onPicture, if set, is called before each picture is written.
	onPicture func(video.Picture)

	// splitter is nil before the first unit of a codec.
	splitter nal.Splitter
	// held has the unwritten pictures with times, and leading the units that wait for the next slice.
	held      []heldPicture
	leading   [][]byte
	heldBytes int
	times     pictureTimes
	// writtenCount is the number of written pictures with times.
	writtenCount int
	// timestampStep is the latest increase of the decoding time.
	timestampStep time.Duration
	// isSliceStarted is set from the call of startSlice for a slice to that of addUnit.
	isSliceStarted bool
	// isMarked is set from an end mark to the next slice, and marksSlices once that has been of the same picture.
	isMarked, marksSlices bool
	// sliceCount is the number of slices that every written picture has had. It is 0 before the first, and -1 if it varies.
	sliceCount int
}

// setCodec takes the codec of the following units. It is H.264 at first. A parameter set of the other codec also changes it.
func (a *pictureAssembler) setCodec(codec media.VideoCodec) {
	if codec != a.stream.normalizer.Codec() {
		a.leading, a.isSliceStarted = nil, false
		a.flushPictures()
		a.stream.normalizer.SetCodec(codec)
		a.splitter, a.sliceCount = nil, 0
	}
}

func (a *pictureAssembler) getRole(unit []byte) nal.Role {
	return video.GetSyntax(a.stream.normalizer.Codec()).GetRole(unit)
}

func (a *pictureAssembler) getSplitter() nal.Splitter {
	if a.splitter == nil {
		a.splitter = video.GetSyntax(a.stream.normalizer.Codec()).NewSplitter()
	}
	return a.splitter
}

// addParameterSets takes parameter sets that the container carries outside the pictures.
func (a *pictureAssembler) addParameterSets(units ...[]byte) {
	a.flushPictures()
	a.stream.normalizer.AddParameterSets(units...)
	for _, unit := range units {
		if len(unit) > 0 && a.getRole(unit) == nal.RoleParameterSet {
			a.getSplitter().AddUnit(unit)
		}
	}
}

// startSlice takes a prefix of the next NAL unit, so that the previous picture need not wait for the rest.
// hasHeader is set if more of the unit would not help to parse its header.
func (a *pictureAssembler) startSlice(prefix []byte, hasHeader bool, times pictureTimes) {
	if a.isSliceStarted || len(prefix) == 0 || a.getRole(prefix) != nal.RoleSlice {
		return
	}
	header, boundary := a.getSplitter().ClassifySlice(prefix)
	if !header.IsKnown && !hasHeader {
		return
	}
	followsMark := a.isMarked
	a.marksSlices = a.marksSlices || followsMark && boundary == nal.SamePicture
	a.isSliceStarted, a.isMarked = true, false
	if boundary == nal.SamePicture && len(a.held) > 0 {
		return
	}
	if a.detectHiddenLoss != nil && a.detectHiddenLoss(header, boundary, times) {
		a.markLoss(true)
	}
	if times.presentationTime != a.times.presentationTime {
		if step := times.decodeTime - a.times.decodeTime; step > 0 && step <= maxLiveTimestampJump {
			a.timestampStep = step
		}
		a.writeHeldPictures()
		a.writtenCount = 0
	} else if followsMark || a.datePicture != nil || len(a.held) == maxHeldPictures {
		a.writeHeldPictures()
	}
	if a.held = append(a.held, heldPicture{counters: header}); len(a.held) == 1 {
		a.times = times
	}
}

// addUnits takes whole NAL units, and keeps their memory.
func (a *pictureAssembler) addUnits(times pictureTimes, units ...[]byte) {
	for _, unit := range units {
		if codec, isDetected := video.DetectCodec(unit); isDetected {
			a.setCodec(codec)
		}
		a.startSlice(unit, true, times)
		a.getSplitter().AddUnit(unit)
		a.leading, a.isSliceStarted = append(a.leading, unit), false
		if role := a.getRole(unit); role == nal.RoleSlice || len(a.leading) == 1 && !role.PrecedesSlices() {
			a.moveLeadingUnits()
		}
		if a.heldBytes += len(unit) + unitOverhead; a.heldBytes > maxUnparsedBytes {
			a.reportLoss(errors.New("a picture has no end"), true)
			a.flushPictures()
		}
	}
}

// addLengthPrefixed takes a sample of MP4 or a message of RTMP.
func (a *pictureAssembler) addLengthPrefixed(data []byte, lengthSize int, decodeTime, presentationTime time.Duration) {
	units, err := nal.SplitLengthPrefixed(data, lengthSize)
	if err != nil {
		a.reportLoss(err, a.marksSlices)
	}
	a.addUnits(pictureTimes{decodeTime, presentationTime, a.stream.getArrivalTime()}, units...)
	a.markEnd()
}

func (a *pictureAssembler) moveLeadingUnits() {
	if len(a.held) > 0 {
		last := &a.held[len(a.held)-1]
		last.units, a.leading = append(last.units, a.leading...), nil
	}
}

// markEnd takes the container's claim that a picture ends here.
func (a *pictureAssembler) markEnd() {
	if a.isMarked = true; !a.marksSlices && a.stream.frameCount > 0 {
		a.flushPictures()
	}
}

// markLoss marks the following pictures up to the next keyframe as damaged, and the held ones if they may be truncated.
func (a *pictureAssembler) markLoss(mayBeTruncated bool) {
	if a.isMarked = false; len(a.held) == 0 {
		a.stream.normalizer.MarkLoss()
		return
	}
	a.held[len(a.held)-1].precedesLoss = true
	for index := range a.held {
		a.held[index].isTruncated = a.held[index].isTruncated || mayBeTruncated
	}
}

func (a *pictureAssembler) reportLoss(err error, mayBeTruncated bool) {
	a.stream.reportDamage(err)
	a.markLoss(mayBeTruncated)
}

func (a *pictureAssembler) countSlices(p heldPicture) (count int) {
	for _, unit := range p.units {
		if a.getRole(unit) == nal.RoleSlice {
			count++
		}
	}
	return count
}

// endInput writes the last pictures of a connection that marks their ends. If it marks each slice or field, the last
// picture is whole if it has as many as every picture before it.
func (a *pictureAssembler) endInput() {
	hasEverySlice := len(a.held) > 0 && a.countSlices(a.held[len(a.held)-1]) == a.sliceCount
	a.markLoss(!a.isMarked || a.marksSlices && !hasEverySlice)
	a.flushPictures()
}

// flushPictures ends the current picture, and writes all that are held.
func (a *pictureAssembler) flushPictures() {
	a.moveLeadingUnits()
	a.writeHeldPictures()
	a.stream.normalizer.Normalize(a.leading, true) // It keeps them for the next picture.
	a.leading = nil
}

// writeHeldPictures spreads the pictures of one timestamp evenly up to the next.
func (a *pictureAssembler) writeHeldPictures() {
	for index, held := range a.held {
		offset := time.Duration(a.writtenCount)*repeatedTimestampStep + a.timestampStep*time.Duration(index)/time.Duration(len(a.held))
		times := pictureTimes{a.times.decodeTime + offset, a.times.presentationTime + offset, a.times.arrived}
		if picture := a.stream.buildPicture(held.units, !held.isTruncated); picture.Payload != nil {
			if a.deriveDecodeTime != nil {
				times.decodeTime = a.deriveDecodeTime(picture, times.presentationTime)
			}
			if count := a.countSlices(held); a.sliceCount == 0 {
				a.sliceCount = count
			} else if a.sliceCount != count && !held.isTruncated {
				a.sliceCount = -1
			}
			if a.onPicture != nil {
				a.onPicture(picture)
			}
			if a.datePicture != nil {
				a.datePicture(picture, held.counters, times)
			} else {
				a.stream.writePicture(picture, times)
			}
		}
		if held.precedesLoss {
			a.stream.normalizer.MarkLoss()
		}
	}
	a.writtenCount += len(a.held)
	a.held, a.heldBytes = nil, 0
}
