package export

import (
	"strings"
	"time"

	"example.com/fieldcam/internal/media"
)

// maxLowRateStep is the longest time without a picture within which low-rate video counts as continuous.
const maxLowRateStep = time.Second

func (c *CameraEntry) addLowRateTime(captureTime media.Timestamp) {
	last := len(c.LowRateTimes) - 1
	if last >= 0 && captureTime >= c.LowRateTimes[last].Start && captureTime.Sub(c.LowRateTimes[last].End) <= maxLowRateStep {
		c.LowRateTimes[last].End = max(c.LowRateTimes[last].End, captureTime)
	} else {
		c.LowRateTimes = append(c.LowRateTimes, media.TimeRange{Start: captureTime, End: captureTime})
	}
}

// DescribeLowRateCoverage returns a sentence on the part of a gap in the main video that camera's low-rate files show, or "" if it has none.
func (r reportData) DescribeLowRateCoverage(camera CameraEntry, gap Gap) string {
	if gap.Track != media.TrackVideo || len(camera.LowRateTimes) == 0 {
		return ""
	}
	var parts []string
	for _, run := range camera.LowRateTimes {
		if run.End < gap.Start || run.Start >= gap.End {
			continue
		}
		// The pictures beside the gap's borders are left out, as the main video has those moments.
		if run.Start.Sub(gap.Start) <= maxLowRateStep {
			run.Start = gap.Start
		}
		if gap.End.Sub(run.End) <= maxLowRateStep {
			run.End = gap.End
		}
		if run == gap.TimeRange {
			return "The low-quality video covers this time."
		}
		parts = append(parts, r.FormatTime(run.Start)+" to "+r.FormatTime(run.End))
	}
	if len(parts) == 0 {
		return "There is no low-quality video of this time."
	}
	return "The low-quality video covers only " + strings.Join(parts, ", and ") + "."
}
