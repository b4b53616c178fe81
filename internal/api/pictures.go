package api

import (
	"bufio"
	"fmt"
	"regexp"
	"slices"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/api/replaystream"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording"
)

const (
	snapshotAction  = "footage.snapshot"
	thumbnailAction = "footage.preview"

	// thumbnailAuditPeriod is the precision with which the audit log has the times of thumbnails, so that one scrub is one event.
	thumbnailAuditPeriod = time.Hour
)

var digestPattern = regexp.MustCompile(`^[0-9a-f]{64}$`)

// recordSnapshot returns once the event is on disk. A console saves the file only after that.
func (s *Server) recordSnapshot(c *call, snapshot client.Snapshot) (noContent, error) {
	camera, err := c.findPathCamera()
	if err != nil {
		return noContent{}, err
	}
	if snapshot.Time <= 0 || !digestPattern.MatchString(snapshot.SHA256) {
		return noContent{}, apierror.Errorf(apierror.Invalid, "a snapshot needs time, and sha256 as 64 lower-case hexadecimal digits")
	}
	return noContent{}, c.requireAudit(c.newEvent(snapshotAction, camera, fmt.Sprintf("picture of %s, SHA-256 %s", snapshot.Time, snapshot.SHA256)))
}

// serveThumbnail answers with a replay stream of the keyframe at or before a time, or of no frame. Unlike a replay, it never asks
// the camera for footage that it has not uploaded.
func (s *Server) serveThumbnail(c *call) error {
	c.query.requireParameters("time")
	at, codecs := c.query.readTime("time"), c.readVideoCodecs()
	camera, err := c.findPathCamera()
	if err != nil {
		return err
	}
	if err := c.acquireSlot(s.ReplayQueue, "replay"); err != nil {
		return err
	}
	defer s.ReplayQueue.Release(c.principal.Name)
	hourStart := media.NewTimestamp(at.Time().Truncate(thumbnailAuditPeriod))
	s.Audit.ContinueReplay(c.newEvent(thumbnailAction, camera, ""), thumbnailAction, media.TimeRange{Start: hourStart, End: hourStart.Add(thumbnailAuditPeriod)},
		func(period media.TimeRange) string { return "thumbnails within " + formatPeriod(period) }, c.newAccessCheck(camera.ID))
	output := replayWriter{bufio.NewWriter(c.response)}
	for _, series := range []media.Series{media.SeriesMain, media.SeriesLow} {
		keyframe, err := s.readKeyframe(c, camera.ID, at, series)
		if err != nil {
			return err
		}
		if keyframe != nil && codecs.Contains(keyframe.VideoCodec()) {
			_ = output.writeItem(recording.Item{Frame: *keyframe}) // finishStream repeats an error.
			break
		}
	}
	return output.finishStream(replaystream.TypeEnd, nil)
}

// readKeyframe returns nil if series has no picture at that time.
func (s *Server) readKeyframe(c *call, camera media.CameraID, at media.Timestamp, series media.Series) (*media.Frame, error) {
	for item, err := range s.Recording.Replay(recording.WithReader(c.ctx, c.principal.Name), camera, media.TimeRange{Start: at, End: at + 1}, series) {
		if err != nil {
			return nil, err
		}
		if item.Gap == nil && item.Frame.Track.IsVideo() && item.Frame.IsKeyframe() {
			item.Frame.Payload = slices.Clone(item.Frame.Payload) // It must outlast the iteration.
			return &item.Frame, nil
		}
	}
	return nil, nil
}
