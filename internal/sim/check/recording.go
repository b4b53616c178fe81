package check

import (
	"fmt"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/history"
	"example.com/fieldcam/internal/sim/report"
)

const maxCaptureTimeError = time.Second

// checkRecording checks every captured frame against its acknowledgement and the replays.
func (c *cameraChecker) checkRecording() {
	for _, replay := range c.camera.Replays {
		c.ReplayFirstFrame.Add(c.completeAtEnd(replay.FirstFrame).Sub(replay.Requested))
		if replay.Error != "" {
			c.Counts.Replay.Failed++
		}
		c.checkReplay(replay)
	}
	isReplayed := c.checkReplay(&c.camera.FinalReplay)
	c.checkTimelines(isReplayed[0][media.SeriesMain])
	for deviceIndex, device := range c.camera.Devices {
		for series, frames := range device.Series {
			for i := range frames {
				frame := &frames[i]
				if frame.Acknowledged != media.Never {
					c.checkAcknowledgedFrame(frame, isReplayed[deviceIndex][series][i])
				}
				if deviceIndex == 0 && frame.Captured < c.revokeRequested && media.Series(series).IsBackfilled() {
					c.measureFrame(frame, isReplayed[deviceIndex][series][i])
				}
			}
		}
	}
	c.UplinkBytes += c.camera.Devices[0].UplinkBytes
}

// checkReplay returns, by device, series and frame index, which frames replay returned intact.
func (c *cameraChecker) checkReplay(replay *history.Replay) [][media.SeriesCount][]bool {
	isReplayed := make([][media.SeriesCount][]bool, len(c.camera.Devices))
	for i, device := range c.camera.Devices {
		for series, frames := range device.Series {
			isReplayed[i][series] = make([]bool, len(frames))
		}
	}
	for _, replayed := range replay.Frames {
		frame, location := c.frames.Find(replayed.Sequence, replayed.Hash, replayed.IsKeyframe)
		if frame == nil {
			c.addViolation(report.CorruptFrame, replay.Requested, "a replay returned bytes that were not captured as sequence %d", replayed.Sequence)
			continue
		}
		isReplayed[location.Device][location.Series][location.Index] = true
		c.checkRevocation(frame, "replayed")
		maxError := maxCaptureTimeError
		if replayed.IsEstimated {
			maxError = max(maxError, time.Duration(replayed.UncertaintyMs)*time.Millisecond)
		}
		if timeError := replayed.CaptureTime.Sub(c.history.Origin.Add(time.Duration(frame.Captured))); timeError.Abs() > maxError {
			c.flagFrame(report.CaptureTimeError, frame, fmt.Sprintf("has a capture time that is wrong by %v", timeError))
		}
	}
	return isReplayed
}

func (c *cameraChecker) checkAcknowledgedFrame(frame *history.Frame, isReplayed bool) {
	c.checkFencing(frame, "acknowledged", frame.AckEpoch)
	if !isReplayed {
		c.addViolation(report.AcknowledgedLost, frame.Captured, "sequence %d was acknowledged under epoch %d and is not in the replay (error %q)",
			frame.Sequence, frame.AckEpoch, c.camera.FinalReplay.Error)
	}
	if c.AcknowledgedCount++; isReplayed && frame.CopyCount == 0 {
		c.ArchiveOnlyCount++
	}
	if frame.IsUnderReplicated() {
		c.addViolation(report.UnderReplicated, frame.Captured, "sequence %d was acknowledged under epoch %d and is on %d running nodes",
			frame.Sequence, frame.AckEpoch, frame.CopyCount)
	}
}

// measureFrame adds a spooled frame that the camera itself captured before any revocation. A backlog counts only for
// the drain and the violations.
func (c *cameraChecker) measureFrame(frame *history.Frame, isReplayed bool) {
	recording := &c.Counts.Recording
	isBacklog := frame.Captured < 0
	if frame.Track != media.TrackPosition && !isBacklog {
		c.RecordedBytes += int64(frame.Size)
	}
	if frame.Track == media.TrackVideo && !isBacklog {
		countFrame(&recording.WholeRun, frame, isReplayed)
		if c.isCounted(frame.Captured) {
			countFrame(&recording.FrameCounts, frame, isReplayed)
		}
		c.measureOperation(&c.AckDelay, frame.Captured, frame.Acknowledged)
		c.measureOperation(&c.group.AckDelay, frame.Captured, frame.Acknowledged)
	}
	if c.revokeRequested != media.Never {
		return
	}
	recording.DrainS = max(recording.DrainS, c.completeAtEnd(frame.Acknowledged).Sub(c.history.CaptureEnd).Seconds())
	if !isReplayed {
		c.addViolation(report.RecordingGap, frame.Captured, "the frame with sequence %d (0 if never sent) is not in the recording", frame.Sequence)
	}
}

func countFrame(counts *report.FrameCounts, frame *history.Frame, isReplayed bool) {
	counts.Captured++
	if frame.Acknowledged != media.Never {
		counts.Acknowledged++
	}
	if isReplayed {
		counts.Replayed++
	}
}

// measureReconnects adds the time from each reconnect to the next durable acknowledgement.
func (c *cameraChecker) measureReconnects() {
	if len(c.camera.Reconnects) == 0 {
		return
	}
	ackTimes := []media.Instant{media.Never}
	for _, frames := range c.camera.Devices[0].Series {
		for i := range frames {
			ackTimes = append(ackTimes, frames[i].Acknowledged)
		}
	}
	slices.Sort(ackTimes)
	for _, reconnect := range c.camera.Reconnects {
		next, _ := slices.BinarySearch(ackTimes, reconnect)
		c.measureOperation(&c.ReconnectResume, reconnect, ackTimes[next])
	}
}
