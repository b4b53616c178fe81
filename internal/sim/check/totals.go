package check

import (
	"slices"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/report"
)

// Totals accumulates the figures of a set of cameras. Those of disjoint sets can be merged.
type Totals struct {
	// Counts holds the parts of the report that are not ratios or percentiles.
	Counts      *report.Report
	CameraCount int

	Live         liveTotals
	Groups       map[string]*groupTotals
	SlowSwitches switchRate

	SlowPictureAge, FailoverPictureAge     report.Distribution
	JoinFirstFrame, JoinLive               report.Distribution
	ReconnectResume, ReconnectLive         report.Distribution
	AckDelay, ReplayFirstFrame, RevokeCall report.Distribution
	UplinkBytes, RecordedBytes             int64
	// SiteTrafficBytes is nil if it was not counted.
	SiteTrafficBytes             *int64
	OwnerPictureAge, PositionAge report.Distribution
	Alerts                       alertTotals
	Upload                       uploadTotals
	Settings                     settingsTotals
	// Time is set by the caller of Evaluate.
	Time report.TimeSamples
	// These count the frames of all tracks, in the whole run.
	AcknowledgedCount, ArchiveOnlyCount int
}

// NewTotals returns the totals of no camera.
func NewTotals() *Totals { return &Totals{Counts: report.New(), Groups: map[string]*groupTotals{}} }

// Merge adds other to t.
func (t *Totals) Merge(other *Totals) {
	t.Counts.MergeCounts(other.Counts)
	t.CameraCount += other.CameraCount
	t.Live.merge(&other.Live)
	for name, group := range other.Groups {
		t.ensureGroup(name).Live.merge(&group.Live)
		t.ensureGroup(name).AckDelay.Merge(&group.AckDelay)
	}
	t.SlowSwitches.merge(other.SlowSwitches)
	t.SlowPictureAge.Merge(&other.SlowPictureAge)
	t.FailoverPictureAge.Merge(&other.FailoverPictureAge)
	t.JoinFirstFrame.Merge(&other.JoinFirstFrame)
	t.JoinLive.Merge(&other.JoinLive)
	t.ReconnectResume.Merge(&other.ReconnectResume)
	t.ReconnectLive.Merge(&other.ReconnectLive)
	t.AckDelay.Merge(&other.AckDelay)
	t.ReplayFirstFrame.Merge(&other.ReplayFirstFrame)
	t.RevokeCall.Merge(&other.RevokeCall)
	t.OwnerPictureAge.Merge(&other.OwnerPictureAge)
	t.PositionAge.Merge(&other.PositionAge)
	t.Alerts.merge(&other.Alerts)
	t.Upload.merge(&other.Upload)
	t.Settings.merge(&other.Settings)
	t.Time.Merge(&other.Time)
	t.UplinkBytes += other.UplinkBytes
	t.RecordedBytes += other.RecordedBytes
	t.AcknowledgedCount += other.AcknowledgedCount
	t.ArchiveOnlyCount += other.ArchiveOnlyCount
}

func (t *Totals) ensureGroup(name string) *groupTotals {
	if t.Groups[name] == nil {
		t.Groups[name] = &groupTotals{}
	}
	return t.Groups[name]
}

// Summarize completes Counts with the ratios and percentiles, and returns it.
func (t *Totals) Summarize() *report.Report {
	r := t.Counts
	r.Live = t.Live.summarize()
	for name, group := range t.Groups {
		r.Groups[name] = report.Group{Live: group.Live.summarize(), AckMs: group.AckDelay.Summarize()}
	}
	r.SlowViewers.SwitchesPerMinute = t.SlowSwitches.summarize()
	r.SlowViewers.PictureAgeMs, r.Failover.PictureAgeMs = t.SlowPictureAge.Summarize(), t.FailoverPictureAge.Summarize()
	r.Join.FirstFrameMs, r.Join.LiveMs = t.JoinFirstFrame.Summarize(), t.JoinLive.Summarize()
	r.Reconnect.ResumeMs, r.Reconnect.LiveMs = t.ReconnectResume.Summarize(), t.ReconnectLive.Summarize()
	r.Recording.AckMs, r.Replay.FirstFrameMs = t.AckDelay.Summarize(), t.ReplayFirstFrame.Summarize()
	r.Recording.ArchiveOnlyRatio = report.Divide(t.ArchiveOnlyCount, t.AcknowledgedCount)
	r.Revoke.CallMs = t.RevokeCall.Summarize()
	r.Uplink.OverheadRatio = report.Divide(t.UplinkBytes, t.RecordedBytes)
	r.Failover.OwnerPictureAgeMs, r.Console.PositionAgeMs = t.OwnerPictureAge.Summarize(), t.PositionAge.Summarize()
	if t.SiteTrafficBytes != nil {
		r.Sites.TrafficRatio = report.Divide(*t.SiteTrafficBytes, t.RecordedBytes)
	}
	t.Alerts.summarize(r)
	t.Upload.summarize(r)
	t.Settings.summarize(r)
	r.Time = t.Time.Summarize()
	r.SummarizeCost(t.CameraCount)
	return r
}

// groupTotals accumulates the figures of one camera group.
type groupTotals struct {
	Live     liveTotals
	AckDelay report.Distribution
}

// liveTotals accumulates the live figures of a set of cameras.
type liveTotals struct {
	FrameCount, OnTimeCount, BoundCount            int
	SampleCount, DegradedCount, FalseDegradedCount int
	FullRateCount, AudioCount, AudioOnTimeCount    int
	Switches                                       switchRate
	OnTimeBytes                                    int64
	SubscribedSeconds, FrozenSeconds               float64
	CameraRatios                                   []float64
	Delay, PictureAge, DisplayedAge                report.Distribution
}

func (t *liveTotals) merge(other *liveTotals) {
	t.FrameCount += other.FrameCount
	t.OnTimeCount += other.OnTimeCount
	t.BoundCount += other.BoundCount
	t.SampleCount += other.SampleCount
	t.DegradedCount += other.DegradedCount
	t.FalseDegradedCount += other.FalseDegradedCount
	t.FullRateCount += other.FullRateCount
	t.AudioCount += other.AudioCount
	t.AudioOnTimeCount += other.AudioOnTimeCount
	t.OnTimeBytes += other.OnTimeBytes
	t.SubscribedSeconds += other.SubscribedSeconds
	t.FrozenSeconds += other.FrozenSeconds
	t.CameraRatios = append(t.CameraRatios, other.CameraRatios...)
	t.Switches.merge(other.Switches)
	t.Delay.Merge(&other.Delay)
	t.PictureAge.Merge(&other.PictureAge)
	t.DisplayedAge.Merge(&other.DisplayedAge)
}

func (t *liveTotals) summarize() report.Live {
	live := report.Live{
		OnTimeRatio:        report.Divide(t.OnTimeCount, t.FrameCount),
		OnTimeBound:        report.Divide(t.BoundCount, t.FrameCount),
		DelayMs:            t.Delay.Summarize(),
		PictureAgeMs:       t.PictureAge.Summarize(),
		DisplayedAgeMs:     t.DisplayedAge.Summarize(),
		FrozenRatio:        report.Divide(t.FrozenSeconds, t.Switches.Minutes*60),
		OnTimeKbps:         report.Divide(float64(t.OnTimeBytes)*8/1000, t.SubscribedSeconds),
		DegradedRatio:      report.Divide(t.DegradedCount, t.SampleCount),
		FalseDegradedRatio: report.Divide(t.FalseDegradedCount, t.SampleCount),
		FullRateRatio:      report.Divide(t.FullRateCount, t.FrameCount),
		SwitchesPerMinute:  t.Switches.summarize(),
		AudioOnTimeRatio:   report.Divide(t.AudioOnTimeCount, t.AudioCount),
	}
	if len(t.CameraRatios) > 0 {
		slices.Sort(t.CameraRatios)
		live.CameraP5OnTimeRatio = &t.CameraRatios[report.NearestRank(5, len(t.CameraRatios))-1]
	}
	return live
}

// switchRate accumulates the changes of the displayed track.
type switchRate struct{ Count, Minutes float64 }

func (r *switchRate) addView(view *view, start, end media.Instant) {
	if start < end {
		r.Count += float64(view.countSwitches(start, end))
		r.Minutes += end.Sub(start).Minutes()
	}
}

func (r *switchRate) summarize() *float64 { return report.Divide(r.Count, r.Minutes) }

func (r *switchRate) merge(other switchRate) {
	r.Count += other.Count
	r.Minutes += other.Minutes
}
