package api

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/api/replaystream"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording"
	"example.com/fieldcam/internal/recording/continuity"
	"example.com/fieldcam/internal/recording/footage"
)

const streamBufferSize = 64 << 10

// readSeries returns the series of readTracks.
func (q *queryParser) readSeries() []media.Series {
	return convertSlice(q.readTracks(), media.Track.Series)
}

// readTracks reads the parameter tracks, which adds to the main series, and track, which replaces it.
func (q *queryParser) readTracks() (tracks []media.Track) {
	names := []string{cmp.Or(q.readString("track"), media.TrackVideo.String())}
	for _, list := range q.values["tracks"] {
		names = append(names, strings.FieldsFunc(list, func(r rune) bool { return r == ',' })...)
	}
	for _, name := range names {
		var track media.Track
		if err := track.UnmarshalText([]byte(name)); err != nil {
			q.reportProblem("%v", err)
		}
		tracks = append(tracks, track)
	}
	return tracks
}

func (s *Server) getTimeline(c *call) (client.Timeline, error) {
	period, series := c.query.readPeriod(), c.query.readSeries()
	camera, err := c.findPathCamera()
	if err != nil {
		return client.Timeline{}, err
	}
	intervals, gaps, err := s.Recording.DescribeTracks(c.ctx, camera.ID, period, series...)
	return client.Timeline{Ranges: convertSlice(intervals, func(interval footage.Interval) client.TimelineRange {
		return client.TimelineRange{TimeRange: interval.TimeRange, State: string(interval.State)}
	}), TrackGaps: convertSlice(gaps, describeGap)}, err
}

func describeGap(gap footage.Gap) client.ReplayGap {
	return client.ReplayGap{TimeRange: gap.TimeRange, Reason: string(gap.State), Track: gap.Track}
}

func (s *Server) replayFootage(c *call) error {
	period, tracks, series, codecs := c.query.readPeriod(), c.query.readTracks(), c.query.readSeries(), c.readVideoCodecs()
	isKeyframesOnly := c.query.readBool("keyframes_only")
	camera, err := c.findPathCamera()
	if err != nil {
		return err
	}
	if period, series, err = c.limitReplay(period, series); err != nil {
		return err
	}
	if err := c.acquireSlot(s.ReplayQueue, "replay"); err != nil {
		return err
	}
	defer s.ReplayQueue.Release(c.principal.Name)
	endViewing, err := c.auditReplay(camera, period)
	if err != nil {
		return err
	}
	defer endViewing()

	output := replayWriter{bufio.NewWriterSize(streamWriter{c}, streamBufferSize)}
	hasFrame, hasFetched := false, false
	var markers [media.SeriesCount]continuity.Marker
	items := s.Recording.Replay(recording.WithReader(c.ctx, c.principal.Name), camera.ID, period, series...)
	for item, err := range recording.WithholdVideo(c.filterReplay(items), codecs, period) {
		if err != nil && c.response.status == 0 {
			return err // An HTTP error lets the client try another node.
		}
		if err != nil {
			return output.finishStream(replaystream.TypeError, classifyError(cmp.Or(context.Cause(c.ctx), err)))
		}
		// Events and speech share a series, and a client gets only the one that it names.
		if item.Gap == nil && item.Frame.Track.Series() == media.SeriesEvent && !slices.Contains(tracks, item.Frame.Track) {
			continue
		}
		if item.Gap == nil && !markers[item.Frame.Sequence.Series()].SelectFrame(&item.Frame, period.End) {
			continue
		}
		if isKeyframesOnly && item.Gap == nil && !item.Frame.IsKeyframe() {
			continue
		}
		hasFetched = hasFetched || item.Gap != nil && c.fetchReplayedFootage(camera.ID, period, *item.Gap)
		if err := output.writeItem(item); err != nil {
			return err
		}
		if !hasFrame && item.Gap == nil {
			// The first picture does not wait for the buffer to fill. A failure shows at the next write.
			hasFrame = true
			_ = output.Flush()
			_ = http.NewResponseController(c.response).Flush()
		}
	}
	return output.finishStream(replaystream.TypeEnd, nil)
}

// replayWriter writes replaystream records. Its bufio.Writer repeats its first error, so only the
// last write of a record is checked.
type replayWriter struct{ *bufio.Writer }

func (w replayWriter) writeItem(item recording.Item) error {
	if item.Gap != nil {
		return w.writeJSON(replaystream.TypeGap, describeGap(footage.Gap{Interval: *item.Gap, Track: item.GapTrack}))
	}
	_, _ = w.Write(item.Frame.AppendHeader(replaystream.AppendHeader(w.AvailableBuffer(), replaystream.TypeFrame, item.Frame.EncodedSize())))
	_, err := w.Write(item.Frame.Payload)
	return err
}

// writeJSON writes a record with an empty body if value is nil.
func (w replayWriter) writeJSON(recordType replaystream.Type, value any) (err error) {
	var body []byte
	if value != nil {
		if body, err = json.Marshal(value); err != nil {
			return err
		}
	}
	_, err = w.Write(append(replaystream.AppendHeader(w.AvailableBuffer(), recordType, len(body)), body...))
	return err
}

func (w replayWriter) finishStream(recordType replaystream.Type, value any) error {
	if err := w.writeJSON(recordType, value); err != nil {
		return err
	}
	return w.Flush()
}

// readVideoCodecs reads the parameter codecs of the Accept header. A browser separates the names with "+", because
// a comma needs quotes, with which the header is not safelisted for requests to another node.
func (c *call) readVideoCodecs() media.VideoCodecSet {
	return media.ParseVideoCodecSet(strings.FieldsFunc(c.readAcceptParameter("codecs"), func(r rune) bool { return strings.ContainsRune("+, ", r) }))
}
