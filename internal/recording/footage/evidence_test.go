package footage

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage/footagetest"
	"example.com/fieldcam/internal/store/storetest"
)

// Each rule of BuildTimeline decides at least one row. A row changes the evidence of a camera that has frames 0-19 and, from another
// run, frames from 100 on. All nodes have answered, and the camera has since reported no backlog. The row is about frames 50-59.
func TestStateFollowsFromTheEvidence(t *testing.T) {
	stream, collect := storetest.NewStream(1), footagetest.CollectSpans
	resumed, restarted := stream, stream
	resumed.Start = stream.Time(80)
	restarted.Start, restarted.Incarnation = stream.Time(100), stream.Incarnation+1
	times, gap := stream.Times(50, 60), []media.TimeRange{stream.Times(20, 100)}
	type change = func(*Evidence)
	var (
		hasPause       = func(e *Evidence) { e.Readable = collect(stream.Frames(0, 20), resumed.Frames(20, 40)) }
		hasHole        = func(e *Evidence) { e.Readable = collect(stream.Frames(0, 20), stream.Frames(100, 120)) }
		wasStored      = func(e *Evidence) { e.Missing = collect(stream.Frames(20, 100)) }
		hasLossEvent   = func(e *Evidence) { e.Records.lost[media.SeriesMain] = gap }
		isInBacklog    = func(e *Evidence) { e.Backlog.Pending = gap }
		wasDeleted     = func(e *Evidence) { e.DeletedBefore = stream.Time(100) }
		hasNoReport    = func(e *Evidence) { e.Backlog.ReportedAt = 0 }
		lacksOneDisk   = func(e *Evidence) { e.IsExhaustive = false }
		lacksNodes     = func(e *Evidence) { e.IsComplete, e.IsExhaustive = false, false }
		hadSharedKey   = func(e *Evidence) { e.Registration.SharedKeyEnd = stream.Time(200) }
		hasSourceEnded = func(e *Evidence) { e.Backlog.HasSourceEnded = true }
	)
	for _, test := range []struct {
		name     string
		changes  []change
		expected State
	}{
		{"nothing is known", nil, StateUnknown},
		{"frames are readable", []change{func(e *Evidence) { e.Readable = collect(stream.Frames(0, 100)) }, lacksNodes, wasDeleted}, StateSaved},
		{"only the low rate is readable", []change{
			func(e *Evidence) {
				e.Readable = e.Readable.Add(collect(stream.WithSeries(media.SeriesLow).Frames(0, 100))...)
			}, isInBacklog,
		}, StateLowRate},
		{"sequences are consecutive across it", []change{hasPause, lacksNodes}, StateNeverCaptured},
		{"the same, but two devices had the key", []change{hasPause, hadSharedKey}, StateUnknown},
		{"the same, but the agent lost its input", []change{hasPause, hasLossEvent, isInBacklog}, StateLost},
		{"the same, but that loss is a guess", []change{hasPause, isInBacklog, func(e *Evidence) {
			e.Records.Pauses, e.Records.estimated = map[media.Incarnation][]media.TimeRange{stream.Incarnation: gap}, gap
		}}, StateUnknown},
		{"stored frames are on no disk that was searched", []change{wasStored, lacksOneDisk}, StateUnavailable},
		{"stored frames are in a file that cannot be read", []change{wasStored, func(e *Evidence) { e.Unreadable = e.Missing }}, StateUnavailable},
		{"stored frames are on no disk at all", []change{wasStored}, StateLost},
		{"too few nodes answer", []change{lacksNodes, isInBacklog}, StateUnavailable},
		{"a restore has hidden its subclusters", []change{func(e *Evidence) { e.AwaitsRebuild = true }, isInBacklog}, StateUnknown},
		{"the camera has it", []change{isInBacklog, wasStored}, StateNotUploaded},
		{"the camera had it before a deletion", []change{isInBacklog, wasDeleted}, StateUnknown},
		{"the camera has it after a deletion", []change{isInBacklog, wasDeleted, func(e *Evidence) { e.IsBacklogAfterDeletion = true }}, StateNotUploaded},
		{"the camera has reported its loss", []change{hasLossEvent, wasDeleted}, StateLost},
		{"the camera was not registered yet", []change{func(e *Evidence) { e.Registration.CreatedAt = stream.Time(100) }, wasDeleted}, StateNeverCaptured},
		{"the camera has never connected", []change{func(e *Evidence) { e.Readable, e.Registration.HasUnusedKey = nil, true }, hasNoReport}, StateNeverConnected},
		{"the camera has been idle since", []change{func(e *Evidence) { e.Backlog.IdleSince = stream.Time(20) }}, StateNeverCaptured},
		{"retention has deleted it", []change{wasDeleted, hasHole}, StateExpired},
		{"a hold has kept it from retention", []change{wasDeleted, func(e *Evidence) { e.Held = gap }}, StateUnknown},
		{"sequences are missing, and the camera lacks them", []change{hasHole}, StateLost},
		{"the same, but a disk was not searched", []change{hasHole, lacksOneDisk}, StateUnknown},
		{"the same, but two devices had the key", []change{hasHole, hadSharedKey}, StateUnknown},
		{"sequences are missing, and the camera has some", []change{hasHole, func(e *Evidence) { e.Backlog.Pending = []media.TimeRange{stream.Times(20, 30)} }}, StateNotUploaded},
		{"it is under a frame interval beside a loss", []change{func(e *Evidence) {
			e.Records.lost[media.SeriesMain] = []media.TimeRange{{Start: gap[0].Start, End: times.Start}, {Start: times.Start + 1, End: gap[0].End}}
		}}, StateLost},
		{"the camera has not reported since", []change{hasNoReport}, StateNotUploaded},
		{"the same, but its source has ended", []change{hasNoReport, hasSourceEnded}, StateUnknown},
	} {
		evidence := Evidence{
			Readable:   collect(stream.Frames(0, 20), restarted.Frames(0, 20)),
			IsComplete: true, IsExhaustive: true, Backlog: Backlog{ReportedAt: stream.Time(1000)},
		}
		for _, apply := range test.changes {
			apply(&evidence)
		}
		assert.Equal(t, []Interval{{times, test.expected}}, evidence.BuildTimeline(times, media.SeriesMain, media.SeriesLow), test.name)
	}
}
