package client

import (
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"net/url"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/api/replaystream"
	"example.com/fieldcam/internal/media"
)

// ReplayGap is a range of a recording that has no footage.
type ReplayGap struct {
	TimeRange
	// Reason is a TimelineRange.State other than "saved".
	Reason string `json:"reason"`
}

// ReplayItem is a gap if Gap is not nil, and a frame otherwise.
type ReplayItem struct {
	Frame Frame
	Gap   *ReplayGap
}

// TimelineRange is a range of a recording with one state.
type TimelineRange struct {
	TimeRange
	// State is "saved", "not_uploaded", "never_captured", "expired" or "unavailable".
	State string `json:"state"`
}

// Timeline lists consecutive ranges of a recording in time order.
type Timeline struct {
	Ranges []TimelineRange `json:"ranges"`
}

// GetTimeline returns which parts of period are saved, and why the others are not.
func (c *Client) GetTimeline(ctx context.Context, camera CameraID, period TimeRange) (Timeline, error) {
	return fetchJSON[Timeline](ctx, c, newQuery(formatCameraPath(camera, "/timeline"), encodePeriod(period)))
}

// Replay streams the recording of period, from the keyframe at or before its start. An error,
// including a truncated response, is the last value. The caller may keep the frames' payloads.
func (c *Client) Replay(ctx context.Context, camera CameraID, period TimeRange) iter.Seq2[ReplayItem, error] {
	return func(yield func(ReplayItem, error) bool) {
		response, err := c.sendRequest(ctx, newQuery(formatCameraPath(camera, "/replay"), encodePeriod(period)))
		if err != nil {
			yield(ReplayItem{}, err)
			return
		}
		defer response.Body.Close()
		for {
			recordType, body, err := replaystream.ReadRecord(response.Body)
			if err != nil {
				yield(ReplayItem{}, err)
				return
			}
			if recordType == replaystream.TypeEnd {
				_, _ = response.Body.Read(make([]byte, 1)) // Reaching EOF lets the connection be reused.
				return
			}
			item, err := parseReplayItem(recordType, body)
			if !yield(item, err) || err != nil {
				return
			}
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

func encodePeriod(period TimeRange) url.Values {
	return url.Values{"start": {period.Start.String()}, "end": {period.End.String()}}
}
