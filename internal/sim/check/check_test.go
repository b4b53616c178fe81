package check

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/history"
	"example.com/fieldcam/internal/sim/report"
)

const (
	millisecond = media.Instant(time.Millisecond)
	second      = media.Instant(time.Second)
)

// fixture is a history with no violation: 1 s of warm-up and 10 s measured, one camera at 10 fps in
// 1 s GOPs, and one viewer. Frame i is captured at i*100 ms, delivered 50 ms later and acknowledged
// 300 ms later. Sample i is taken 80 ms after capture i.
type fixture struct {
	*history.History
	camera       *history.Camera
	device       *history.Device
	subscription *history.Subscription
}

func newFixture() *fixture {
	device := &history.Device{Sessions: []history.Session{{Epoch: 2, Owner: 7}}, UplinkBytes: 121_000}
	subscription := &history.Subscription{End: 11 * second}
	camera := &history.Camera{ID: 1, Group: "patrol", Devices: []*history.Device{device}, Subscriptions: []*history.Subscription{subscription}}
	h := &history.History{
		Origin: 1e15, WarmupEnd: second, CaptureEnd: 11 * second, End: 20 * second, NodeMemoryBytes: 100 << 20,
		Cameras: []*history.Camera{camera}, Nodes: []*history.Node{{PeakRSSBytes: 100 << 20, CPUTime: time.Second}, {CPUTime: time.Second}},
	}
	for i := range 110 {
		captured, sequence, hash, isKeyframe := media.Instant(i)*100*millisecond, getSequence(i), history.Hash(1000+i), i%10 == 0
		device.Series[media.SeriesMain] = append(device.Series[media.SeriesMain], history.Frame{
			Captured: captured, FirstSent: captured, Acknowledged: captured + 300*millisecond,
			Hash: hash, Sequence: sequence, AckEpoch: 2, Size: 1000, IsKeyframe: isKeyframe, CopyCount: 2,
		})
		subscription.Deliveries = append(subscription.Deliveries,
			history.Delivery{Time: captured + 50*millisecond, Sequence: sequence, Hash: hash, Epoch: 2, IsKeyframe: isKeyframe})
		subscription.Samples = append(subscription.Samples, history.Sample{Time: captured + 80*millisecond, IsLive: true})
		camera.FinalReplay.Frames = append(camera.FinalReplay.Frames,
			history.ReplayedFrame{Sequence: sequence, Hash: hash, CaptureTime: h.Origin.Add(captured.Sub(0)), IsKeyframe: isKeyframe})
	}
	return &fixture{h, camera, device, subscription}
}

func getSequence(frameIndex int) media.Sequence { return media.NewSequence(512, uint32(frameIndex)) }

func (f *fixture) evaluate() *report.Report { return f.computeTotals().Summarize() }

func (f *fixture) computeTotals() *Totals {
	return Evaluate(f.History, func(_ int, getWeight func(media.Instant) int) (total int) {
		for _, frame := range f.device.Series[media.SeriesMain] {
			total += getWeight(frame.Captured)
		}
		return total
	})
}

// dropDeliveries removes the frames [start, end) from the viewer's deliveries, and reports each pair
// of frame indexes in gaps instead.
func (f *fixture) dropDeliveries(start, end int, gaps ...[2]int) {
	f.subscription.Deliveries = slices.Delete(f.subscription.Deliveries, start, end)
	for _, gap := range gaps {
		f.subscription.Gaps = append(f.subscription.Gaps,
			history.Gap{DeliveryCount: start, Range: media.SequenceRange{Start: getSequence(gap[0]), End: getSequence(gap[1])}})
	}
}

// revokeBefore revokes the key just before a frame is captured, and undoes that frame and later ones.
func (f *fixture) revokeBefore(frameIndex int) {
	captured := f.device.Series[media.SeriesMain][frameIndex].Captured
	f.Revocations = []*history.Revocation{{Cameras: []media.CameraID{1}, Requested: captured - 10*millisecond, Succeeded: captured - millisecond}}
	f.subscription.Deliveries, f.camera.FinalReplay.Frames = f.subscription.Deliveries[:frameIndex], f.camera.FinalReplay.Frames[:frameIndex]
	for i := frameIndex; i < len(f.device.Series[media.SeriesMain]); i++ {
		f.device.Series[media.SeriesMain][i].Acknowledged, f.subscription.Samples[i].IsLive = media.Never, false
	}
}

func (f *fixture) addClone(clone history.Device) { f.camera.Devices = append(f.camera.Devices, &clone) }

// announceEpochBeforeLastFrame announces epoch 3 to the camera just before its last frame is sent.
func (f *fixture) announceEpochBeforeLastFrame() {
	f.device.Sessions = append(f.device.Sessions, history.Session{Time: 10899 * millisecond, Epoch: 3, Owner: 8})
}

// addMissedAlert adds an alert that neither of two consoles has.
func (f *fixture) addMissedAlert(acknowledged media.Instant, isConnected bool) {
	f.Alerts = []*history.Alert{{Camera: 1, Pressed: 2 * second, Acknowledged: acknowledged}}
	for index := range 2 {
		f.Consoles = append(f.Consoles, &history.Console{Index: index, End: f.End, IsConnected: isConnected, Alerts: []history.AlertArrival{{Time: media.Never}}})
	}
}

// addTimeline adds node 0's answer, at 8 s, for the first 5 s. Nodes 1 and 2 hold all frames, and each node is a site.
func (f *fixture) addTimeline(state string) {
	f.Nodes = []*history.Node{{Site: 0}, {Site: 1}, {Site: 2}}
	sequences := media.SequenceSet{{Start: getSequence(0), End: getSequence(110)}}
	f.camera.Holdings = []history.Holding{{Node: 1, Sequences: sequences}, {Node: 2, Sequences: sequences}}
	part := history.TimelineRange{TimeRange: media.TimeRange{Start: f.Origin, End: f.Origin.Add(5 * time.Second)}, State: state}
	f.camera.Timelines = []*history.Timeline{{Requested: 8 * second, Answered: 9 * second, Ranges: []history.TimelineRange{part}}}
}

// addFault adds a fault from 7 s to 10 s to each of the given nodes.
func (f *fixture) addFault(eventType string, nodeIndexes ...int) {
	for _, index := range nodeIndexes {
		f.Nodes[index].Faults = append(f.Nodes[index].Faults, history.Fault{Type: eventType, Start: 7 * second, End: 10 * second, Recovered: 10 * second})
	}
}

type counts = map[report.Violation]int

var violationTests = map[string]struct {
	modify   func(*fixture)
	expected counts
}{
	"clean history": {func(*fixture) {}, counts{}},
	"acknowledged warm-up frame is not replayed": {
		func(f *fixture) { f.camera.FinalReplay.Frames = f.camera.FinalReplay.Frames[1:] },
		counts{report.AcknowledgedLost: 1, report.RecordingGap: 1}},
	"unacknowledged frame is not replayed": {
		func(f *fixture) {
			f.camera.FinalReplay.Frames, f.device.Series[media.SeriesMain][0].Acknowledged = f.camera.FinalReplay.Frames[1:], media.Never
		}, counts{report.RecordingGap: 1}},
	"clone is acknowledged under the camera's sequence": {
		func(f *fixture) {
			f.addClone(history.Device{Series: [media.SeriesCount][]history.Frame{{{Sequence: getSequence(5), Hash: 9, AckEpoch: 2, CopyCount: 2}}}})
		}, counts{report.AcknowledgedLost: 1}},
	"clone is refused": {
		func(f *fixture) {
			f.addClone(history.Device{Series: [media.SeriesCount][]history.Frame{{{FirstSent: media.Never, Acknowledged: media.Never}}}})
		}, counts{}},
	"one copy":                     {func(f *fixture) { f.device.Series[media.SeriesMain][30].CopyCount = 1 }, counts{report.UnderReplicated: 1}},
	"viewer gets other bytes":      {func(f *fixture) { f.subscription.Deliveries[39].Hash++ }, counts{report.CorruptFrame: 1}},
	"viewer gets a false keyframe": {func(f *fixture) { f.subscription.Deliveries[39].IsKeyframe = true }, counts{report.CorruptFrame: 1}},
	"capture time is 1 s off":      {func(f *fixture) { f.camera.FinalReplay.Frames[3].CaptureTime += 1e6 }, counts{}},
	"capture time is over 1 s off": {func(f *fixture) { f.camera.FinalReplay.Frames[3].CaptureTime -= 1e6 + 1 }, counts{report.CaptureTimeError: 1}},
	"socket delivers a lower epoch": {func(f *fixture) {
		f.subscription.Deliveries[108].Epoch, f.device.Series[media.SeriesMain][109].FirstSent = 3, 0
	}, counts{report.EpochConflict: 1}},
	"replay event gets an unknown sequence": {
		func(f *fixture) {
			f.camera.Replays = []*history.Replay{{Frames: []history.ReplayedFrame{{Sequence: getSequence(110)}}}}
		}, counts{report.CorruptFrame: 1}},
	"two owners announce one epoch": {
		func(f *fixture) { f.addClone(history.Device{Sessions: []history.Session{{Epoch: 2, Owner: 8}}}) }, counts{report.EpochConflict: 1}},
	"camera accepts a lower epoch": {
		func(f *fixture) { f.device.Sessions = append(f.device.Sessions, history.Session{Epoch: 1}) }, counts{report.EpochConflict: 1}},
	"stale epoch acknowledges": {
		func(f *fixture) { f.announceEpochBeforeLastFrame(); f.subscription.Deliveries[109].Epoch = 3 }, counts{report.StaleEpochFrame: 1}},
	"stale epoch delivers": {
		func(f *fixture) {
			f.announceEpochBeforeLastFrame()
			f.device.Series[media.SeriesMain][109].AckEpoch = 3
		}, counts{report.StaleEpochFrame: 1}},
	"newer epoch was announced to another viewer": {
		func(f *fixture) {
			delivery := f.subscription.Deliveries[108]
			delivery.Epoch = 3
			f.camera.Subscriptions = append(f.camera.Subscriptions, &history.Subscription{Deliveries: []history.Delivery{delivery}})
		}, counts{report.StaleEpochFrame: 1}},
	"revocation holds": {func(f *fixture) { f.revokeBefore(50) }, counts{}},
	"revoked frame is delivered": {
		func(f *fixture) { f.revokeBefore(50); f.subscription.Deliveries = f.subscription.Deliveries[:51] }, counts{report.RevokedFrame: 1}},
	"revoked frame is replayed": {
		func(f *fixture) { f.revokeBefore(50); f.camera.FinalReplay.Frames = f.camera.FinalReplay.Frames[:51] }, counts{report.RevokedFrame: 1}},
	"revoked frame is acknowledged": {
		func(f *fixture) { f.revokeBefore(50); f.device.Series[media.SeriesMain][50].Acknowledged = 6 * second }, counts{report.RevokedFrame: 1, report.AcknowledgedLost: 1}},
	"duplicate delivery": {
		func(f *fixture) {
			f.subscription.Deliveries = slices.Insert(f.subscription.Deliveries, 5, f.subscription.Deliveries[5])
		}, counts{report.Order: 1}},
	"lower sequence": {
		func(f *fixture) {
			f.subscription.Deliveries = append(f.subscription.Deliveries, f.subscription.Deliveries[5])
		}, counts{report.Order: 1}},
	"gap is reported in two parts": {func(f *fixture) { f.dropDeliveries(25, 30, [2]int{25, 27}, [2]int{27, 30}) }, counts{}},
	"gap is not reported":          {func(f *fixture) { f.dropDeliveries(25, 30) }, counts{report.UnreportedGap: 1}},
	"gap is reported in part":      {func(f *fixture) { f.dropDeliveries(25, 30, [2]int{25, 29}) }, counts{report.UnreportedGap: 1}},
	"gap is reported shifted":      {func(f *fixture) { f.dropDeliveries(25, 30, [2]int{24, 29}) }, counts{report.UnreportedGap: 1}},
	"gap messages overlap":         {func(f *fixture) { f.dropDeliveries(25, 30, [2]int{25, 28}, [2]int{27, 30}) }, counts{report.UnreportedGap: 1}},
	"undecodable frames are live":  {func(f *fixture) { f.dropDeliveries(25, 31, [2]int{25, 31}) }, counts{report.UnmarkedDelay: 1}},
	"RSS passes the budget":        {func(f *fixture) { f.Nodes[0].PeakRSSBytes++ }, counts{report.MemoryBudget: 1}},
	"node exits":                   {func(f *fixture) { f.Nodes[1].Crashes = []history.Crash{{Reason: "exit status 2"}} }, counts{report.NodeCrash: 1}},

	"two consoles lack an alert":                {func(f *fixture) { f.addMissedAlert(3*second, true) }, counts{report.AlertLost: 1}},
	"disconnected consoles lack an alert":       {func(f *fixture) { f.addMissedAlert(3*second, false) }, counts{}},
	"consoles lack an unacknowledged alert":     {func(f *fixture) { f.addMissedAlert(media.Never, true) }, counts{}},
	"timeline says saved for replayable frames": {func(f *fixture) { f.addTimeline(history.StateSaved) }, counts{}},
	"timeline says saved for a missing frame": {func(f *fixture) {
		f.addTimeline(history.StateSaved)
		f.camera.FinalReplay.Frames = slices.Delete(f.camera.FinalReplay.Frames, 25, 26)
	}, counts{report.FalseGapState: 1, report.AcknowledgedLost: 1, report.RecordingGap: 1}},
	"timeline says lost for stored frames": {func(f *fixture) { f.addTimeline(history.StateLost) }, counts{report.FalseGapState: 1}},
	"timeline says unavailable with one holder paused": {
		func(f *fixture) { f.addTimeline(history.StateUnavailable); f.addFault("node_pause", 1) }, counts{report.FalseGapState: 1}},
	"timeline says unavailable with both holders paused": {
		func(f *fixture) { f.addTimeline(history.StateUnavailable); f.addFault("node_pause", 1, 2) }, counts{}},
	"timeline of an isolated node says unavailable": {
		func(f *fixture) { f.addTimeline(history.StateUnavailable); f.addFault("node_partition", 0) }, counts{}},
	"timeline says unavailable with one holder paused and one cut off": {func(f *fixture) {
		f.addTimeline(history.StateUnavailable)
		f.addFault("node_pause", 1)
		f.LinkFaults = []*history.LinkFault{{Sites: [2]int{2, 0}, End: media.Never}}
	}, counts{}},
}

func TestViolationsAreCounted(t *testing.T) {
	covered := counts{}
	for name, test := range violationTests {
		f := newFixture()
		test.modify(f)
		actual := f.evaluate().Violations
		maps.DeleteFunc(actual, func(_ report.Violation, count int) bool { return count == 0 })
		assert.Equal(t, test.expected, actual, name)
		maps.Copy(covered, actual)
	}
	assert.Len(t, covered, len(report.New().Violations), "every violation needs a test")
}
