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
		c.replayFirstFrame.Add(c.completeAtEnd(replay.FirstFrame).Sub(replay.Requested))
		if replay.Error != "" {
			c.report.Replay.Failed++
		}
		c.checkReplay(replay)
	}
	isReplayed := c.checkReplay(&c.camera.FinalReplay)
	for deviceIndex, device := range c.camera.Devices {
		for i := range device.Frames {
			frame := &device.Frames[i]
			if frame.Acknowledged != media.Never {
				c.checkAcknowledgedFrame(frame, isReplayed[deviceIndex][i])
			}
			if deviceIndex == 0 && frame.Captured < c.revokeRequested {
				c.measureFrame(frame, isReplayed[deviceIndex][i])
			}
		}
	}
	c.uplinkBytes += c.camera.Devices[0].UplinkBytes
}

// checkReplay returns, by device and frame index, which frames replay returned intact.
func (c *cameraChecker) checkReplay(replay *history.Replay) (isReplayed [][]bool) {
	for _, device := range c.camera.Devices {
		isReplayed = append(isReplayed, make([]bool, len(device.Frames)))
	}
	for _, replayed := range replay.Frames {
		frame, location := c.frames.Find(replayed.Sequence, replayed.Hash, replayed.IsKeyframe)
		if frame == nil {
			c.addViolation(report.CorruptFrame, replay.Requested, "a replay returned bytes that were not captured as sequence %d", replayed.Sequence)
			continue
		}
		isReplayed[location.Device][location.Index] = true
		c.checkRevocation(frame, "replayed")
		if timeError := replayed.CaptureTime.Sub(c.history.Origin.Add(time.Duration(frame.Captured))); timeError.Abs() > maxCaptureTimeError {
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
	if frame.IsUnderReplicated() {
		c.addViolation(report.UnderReplicated, frame.Captured, "sequence %d was acknowledged under epoch %d and is on %d running nodes",
			frame.Sequence, frame.AckEpoch, frame.CopyCount)
	}
}

// measureFrame adds a frame that the camera itself captured before any revocation.
func (c *cameraChecker) measureFrame(frame *history.Frame, isReplayed bool) {
	recording := &c.report.Recording
	c.videoBytes += int64(frame.Size)
	countFrame(&recording.WholeRun, frame, isReplayed)
	if c.isCounted(frame.Captured) {
		countFrame(&recording.FrameCounts, frame, isReplayed)
	}
	c.measureOperation(&c.ackDelay, frame.Captured, frame.Acknowledged)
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
	for _, frame := range c.camera.Devices[0].Frames {
		ackTimes = append(ackTimes, frame.Acknowledged)
	}
	slices.Sort(ackTimes)
	for _, reconnect := range c.camera.Reconnects {
		next, _ := slices.BinarySearch(ackTimes, reconnect)
		c.measureOperation(&c.reconnectResume, reconnect, ackTimes[next])
	}
}
