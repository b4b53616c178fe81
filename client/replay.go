package client

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"net/url"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/api/replaystream"
	"example.com/fieldcam/internal/media"
)

// maxReplayResumes is how many interrupted responses one replay continues.
const maxReplayResumes = 3

// ReplayGap is a range of a recording that one track lacks.
type ReplayGap struct {
	TimeRange
	// Reason is a TimelineRange.State other than "saved", or ReasonUnsupportedCodec.
	Reason string `json:"reason"`
	// Track is TrackVideo, which also stands for the positions, or one of the requested extra tracks.
	Track Track `json:"track"`
}

// ReplayItem is a gap if Gap is not nil, and a frame otherwise.
type ReplayItem struct {
	Frame Frame
	Gap   *ReplayGap
}

// TimelineRange is a range of a recording with one state.
type TimelineRange struct {
	TimeRange
	// State is "saved", "not_uploaded", "never_captured", "lost", "expired", "unavailable" or "unknown". It is
	// "low_rate" where there is only low-rate video, if that track was requested.
	State string `json:"state"`
}

// Timeline lists consecutive ranges of a recording in time order.
type Timeline struct {
	Ranges []TimelineRange `json:"ranges"`
	// TrackGaps are the gaps of the requested extra tracks.
	TrackGaps []ReplayGap `json:"track_gaps,omitempty"`
}

// GetTimeline returns which parts of period are saved, and why the others are not.
func (c *Client) GetTimeline(ctx context.Context, camera CameraID, period TimeRange, extraTracks ...media.Track) (Timeline, error) {
	return fetchJSON[Timeline](ctx, c, newQuery(formatCameraPath(camera, "/timeline"), encodeFootageQuery(period, extraTracks)))
}

// Replay streams the recording of period, from the keyframe at or before its start. If a node fails
// during its response, another continues it. An error, including a truncated response, is the last
// value. The caller may keep the frames' payloads. While every node is busy, it waits for its turn.
//
// It yields video and positions, and extraTracks merged with them by capture time, each with its gaps.
// Low-rate video comes only for the gaps with the reason "low_rate".
func (c *Client) Replay(ctx context.Context, camera CameraID, period TimeRange, extraTracks ...media.Track) iter.Seq2[ReplayItem, error] {
	request := newQuery(formatCameraPath(camera, "/replay"), encodeFootageQuery(period, extraTracks))
	request.accept = c.formatReplayType()
	return func(yield func(ReplayItem, error) bool) {
		var progress replayProgress
		for resumeCount := 0; ; resumeCount++ {
			response, err := c.sendQueuedRequest(ctx, request) //nolint:bodyclose // readReplayItems closes it.
			if err != nil {
				yield(ReplayItem{}, err)
				return
			}
			earlier := progress
			err = readReplayItems(response.Body, func(item ReplayItem) bool {
				if !earlier.trimItem(item) {
					return true
				}
				progress.addItem(item)
				return yield(item, nil)
			})
			if err == nil {
				return
			}
			if ctx.Err() != nil || resumeCount == maxReplayResumes {
				yield(ReplayItem{}, err)
				return
			}
		}
	}
}

// replayProgress is what a replay has yielded. A resumed replay requests its whole period again and
// skips that part, because a higher sequence can have an earlier capture time.
type replayProgress struct {
	nextSequences [media.SeriesCount]media.Sequence
	ends          [media.SeriesCount]media.Timestamp
}

func (p *replayProgress) addItem(item ReplayItem) {
	if item.Gap != nil {
		series := item.Gap.Track.Series()
		p.ends[series] = max(p.ends[series], item.Gap.End)
	} else {
		series := item.Frame.Sequence.Series()
		p.nextSequences[series], p.ends[series] = item.Frame.Sequence+1, max(p.ends[series], item.Frame.CaptureTime+1)
	}
}

// trimItem removes from a gap the time that p covers, and reports whether any of item is new.
func (p *replayProgress) trimItem(item ReplayItem) bool {
	if item.Gap == nil {
		return item.Frame.Sequence >= p.nextSequences[item.Frame.Sequence.Series()]
	}
	item.Gap.Start = max(item.Gap.Start, p.ends[item.Gap.Track.Series()])
	return item.Gap.Start < item.Gap.End
}

// readReplayItems calls visit for each item of a response until it returns false, and closes stream.
func readReplayItems(stream io.ReadCloser, visit func(ReplayItem) bool) error {
	defer stream.Close()
	for {
		recordType, body, err := replaystream.ReadRecord(stream)
		if err != nil {
			return err
		}
		if recordType == replaystream.TypeEnd {
			_, _ = stream.Read(make([]byte, 1)) // Reaching EOF lets the connection be reused.
			return nil
		}
		if item, err := parseReplayItem(recordType, body); err != nil || !visit(item) {
			return err
		}
	}
}

func parseReplayItem(recordType replaystream.Type, body []byte) (item ReplayItem, err error) {
	switch recordType {
	case replaystream.TypeFrame:
		item.Frame, _, err = media.ParseFrame(body)
	case replaystream.TypeGap:
		item.Gap = &ReplayGap{}
		err = json.Unmarshal(body, item.Gap)
	case replaystream.TypeError:
		apiError := &apierror.Error{}
		if err = json.Unmarshal(body, apiError); err == nil {
			err = apiError
		}
	default:
		err = fmt.Errorf("read replay record: unknown type %d", recordType)
	}
	return item, err
}

func encodeFootageQuery(period TimeRange, extraTracks []media.Track) url.Values {
	values := encodePeriod(period)
	for _, track := range extraTracks {
		values.Add("tracks", track.String())
	}
	return values
}

func encodePeriod(period TimeRange) url.Values {
	return url.Values{"start": {period.Start.String()}, "end": {period.End.String()}}
}
