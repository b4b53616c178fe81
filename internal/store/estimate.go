package store

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// estimateResolution is the period of arrival whose frames of one incarnation share an Estimate.
	estimateResolution = media.Timestamp(time.Hour / time.Microsecond)
	estimateSize       = 48
	boundsSize         = 16
)

// timeSource says how the capture times of an extent were obtained.
type timeSource uint8

const (
	// timeUnspecified marks an extent of format version 1, of which only the frames tell.
	timeUnspecified timeSource = iota
	timeMeasured
	timeEstimated
)

func findTimeSource(frame *media.Frame) timeSource {
	if frame.Flags&media.FlagEstimatedTime != 0 {
		return timeEstimated
	}
	return timeMeasured
}

// Estimate describes frames with media.FlagEstimatedTime.
type Estimate struct {
	Sequences media.SequenceRange
	// Stated contains the capture times that the frames carry.
	Stated media.TimeRange
	// Bounds contains their true capture times. It lasts from the camera's last trusted time to their arrival.
	Bounds media.TimeRange
}

// Estimates lists the frames of one camera that have estimated times.
type Estimates []Estimate

// FindBounds returns the Bounds of a frame, or the zero range if it has no Estimate.
func (s Estimates) FindBounds(sequence media.Sequence) (bounds media.TimeRange) {
	for _, estimate := range s {
		if estimate.Sequences.Contains(sequence) {
			bounds = joinTimes(cmp.Or(bounds, estimate.Bounds), estimate.Bounds)
		}
	}
	return bounds
}

func (s Estimates) addExtent(e *extent) Estimates {
	for i, known := range s {
		if known.Sequences.Start.Incarnation() == e.Sequences.Start.Incarnation() &&
			known.Bounds.End/estimateResolution == e.bounds.End/estimateResolution {
			s[i] = Estimate{joinSequences(known.Sequences, e.Sequences), joinTimes(known.Stated, e.Time), joinTimes(known.Bounds, e.bounds)}
			return s
		}
	}
	return append(s, Estimate{e.Sequences, e.Time, e.bounds})
}

func (s Estimates) encode() (data []byte) {
	for _, e := range s {
		data = appendTimes(appendTimes(appendFields(data, uint64(e.Sequences.Start), uint64(e.Sequences.End)), e.Stated), e.Bounds)
	}
	return data
}

func parseEstimates(data []byte) (estimates Estimates) {
	for ; len(data) >= estimateSize; data = data[estimateSize:] {
		estimates = append(estimates, Estimate{parseSequences(data), parseTimes(data[16:]), parseTimes(data[32:])})
	}
	return estimates
}

// findTrustedTime returns a measured capture time that precedes the frame with the given sequence and
// stated time, or the lowest time if r has none.
func (r cameraRecord) findTrustedTime(sequence media.Sequence, stated media.Timestamp) media.Timestamp {
	earlier := media.SequenceRange{End: media.NewSequence(sequence.Incarnation().WithSeries(media.SeriesMain), 0)}
	for _, span := range slices.Backward(r.spans.Overlapping(earlier)) {
		// A later measured time may be of another device with the same key.
		if span.Time.End <= stated && r.estimates.FindBounds(span.Sequences.End-1) == (media.TimeRange{}) {
			return span.Time.End
		}
	}
	return math.MinInt64
}

// computeBounds returns the Estimate.Bounds of an extent that arrived at the given time.
func (d *disk) computeBounds(e *extent, arrival media.Timestamp) media.TimeRange {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return media.TimeRange{Start: d.cameras[e.camera].findTrustedTime(e.Sequences.Start, e.Time.Start), End: arrival}
}

func (d *disk) listEstimates(camera media.CameraID) Estimates {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return slices.Clone(d.cameras[camera].estimates)
}

// resolveTimeSources replaces timeUnspecified in t, which is sorted by sequence. An agent's estimated
// frames precede its measured ones, so the first frame header of each run decides. No frame arrived after
// the last modification of its file.
func (d *disk) resolveTimeSources(t table) error {
	if !slices.ContainsFunc(t.extents, func(e extent) bool { return e.timeSource == timeUnspecified }) {
		return nil
	}
	file, err := d.directory.fs.Open(d.directory.segmentPath(t.segment))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	for r := range splitRuns(t.segment, t.extents) {
		source, bounds := timeEstimated, d.computeBounds(&r.extents[0], media.NewTimestamp(info.ModTime()))
		if header, err := readExactly(file, r.extents[0].offset, media.FrameHeaderSize); err == nil {
			clear(header[media.FrameHeaderSize-4:]) // A payload size of zero makes the header a whole frame.
			frame, _, _ := media.ParseFrame(header)
			source = findTimeSource(&frame)
		}
		for i := range r.extents {
			r.extents[i].timeSource, r.extents[i].bounds = source, bounds
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.cameras.addEstimates(t.extents)
	d.markExtentsChanged(t.extents)
	return nil
}
