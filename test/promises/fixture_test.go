package promises

import (
	"encoding/json"
	"fmt"
	"maps"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"
)

// testHistory has one camera with one viewer. Frame i is captured at i s, has the sequence 100+i, and
// is a keyframe if i is even. Tests address its lines by labels such as "ack 3".
type testHistory struct {
	labels []string
	lines  map[string]object
}

const testFrameCount = 20

var fileNames = map[string]string{
	"run": "run", "camera": "run", "revoke": "run", "node": "run", "fault": "run", "crash": "run",
	"capture": "cameras", "send": "cameras", "ack": "cameras", "session": "cameras", "refusal": "cameras", "keyframe_request": "cameras",
	"subscribe": "viewers", "gap": "viewers", "deliver": "viewers", "sample": "viewers",
	"replay": "replays", "replay_frame": "replays", "replay_gap": "replays", "footage_request": "replays",
	"link_fault": "run", "alert": "consoles", "console": "consoles", "console_alert": "consoles", "timeline": "timelines", "timeline_range": "timelines",
}

func convertSeconds(seconds float64) time.Duration { return time.Duration(seconds * 1e9) }

func newTestHistory() *testHistory {
	h := &testHistory{lines: map[string]object{}}
	h.addLine("run", "run", 0, object{"version": 1, "origin_utc_us": 0, "end_ns": convertSeconds(21), "node_memory_bytes": 100})
	h.addLine("camera", "camera", 0, object{})
	h.addLine("node", "node", 0, object{"peak_rss_bytes": 100})
	h.addLine("session", "session", 0, object{"epoch": 2, "owner": "7"})
	h.addLine("subscribe", "subscribe", 0, object{"end_ns": convertSeconds(testFrameCount)})
	h.addLine("final", "replay", 21, object{"replay": 0, "final": true})
	h.addLine("recent", "replay", 10, object{"replay": 1, "start_utc_us": 4_000_000, "end_utc_us": 10_000_000})
	for i := range testFrameCount {
		addFrameLine := func(label, lineType string, delay float64, fields object) {
			maps.Copy(fields, object{"frame": i, "sequence": fmt.Sprint(100 + i), "hash": fmt.Sprint(i), "keyframe": i%2 == 0})
			h.addLine(fmt.Sprint(label, " ", i), lineType, float64(i)+delay, fields)
		}
		addFrameLine("capture", "capture", 0, object{})
		addFrameLine("send", "send", 0.1, object{})
		addFrameLine("ack", "ack", 0.5, object{"epoch": 2, "copies": 2})
		addFrameLine("deliver", "deliver", 0.15, object{"epoch": 2})
		addFrameLine("sample", "sample", 0.19, object{"live": true})
		addFrameLine("final", "replay_frame", 0, object{"replay": 0, "capture_utc_us": i * 1e6})
		if i >= 4 && i < 10 {
			addFrameLine("recent", "replay_frame", 0, object{"replay": 1, "capture_utc_us": i * 1e6})
		}
	}
	return h
}

func (h *testHistory) addLine(label, lineType string, seconds float64, fields object) {
	maps.Copy(fields, object{"type": lineType, "camera": 1, "time_ns": convertSeconds(seconds)})
	h.labels, h.lines[label] = append(h.labels, label), fields
}

// appendLine adds a line that no test addresses.
func (h *testHistory) appendLine(lineType string, seconds float64, fields object) {
	h.addLine(fmt.Sprint(len(h.labels)), lineType, seconds, fields)
}

// removeLines removes the lines with the given labels for the frames [start, end).
func (h *testHistory) removeLines(start, end int, labels ...string) {
	for i := start; i < end; i++ {
		for _, label := range labels {
			delete(h.lines, fmt.Sprint(label, " ", i))
		}
	}
}

// skipFrames replaces the deliveries of the frames [start, end) with a gap line, which it returns.
func (h *testHistory) skipFrames(start, end int) object {
	h.removeLines(start, end, "deliver", "sample")
	gap := object{"type": "gap", "start": fmt.Sprint(100 + start), "end": fmt.Sprint(100 + end)}
	h.lines[fmt.Sprint("deliver ", start)] = gap
	return gap
}

func (h *testHistory) encodeFiles(t testing.TB) fstest.MapFS {
	files := fstest.MapFS{"run.jsonl": {}, "cameras.jsonl": {}, "viewers.jsonl": {}, "replays.jsonl": {}, "consoles.jsonl": {}, "timelines.jsonl": {}}
	for _, label := range h.labels {
		if fields := h.lines[label]; fields != nil {
			encoded, err := json.Marshal(fields)
			require.NoError(t, err)
			file := files[fileNames[fields["type"].(string)]+".jsonl"]
			file.Data = fmt.Appendf(file.Data, "%s\n", encoded)
		}
	}
	return files
}

func (h *testHistory) addRevocation(successSeconds float64) {
	h.appendLine("revoke", 0, object{"cameras": []int{1}, "success_ns": convertSeconds(successSeconds)})
}

// addClusterRestart kills node i at 1+i/10 s and restarts it at restartSeconds[i].
func (h *testHistory) addClusterRestart(restartSeconds ...float64) {
	delete(h.lines, "node")
	for node, end := range restartSeconds {
		h.appendLine("node", 0, object{"node": node})
		h.appendLine("fault", 1+float64(node)/10, object{"node": node, "fault": "node_kill", "end_ns": convertSeconds(end)})
	}
}

// addDiskLossAndAbsence kills two of five nodes, and moves the replay "recent" to a time when only the second is faulty.
func (h *testHistory) addDiskLossAndAbsence() {
	for node := 1; node < 5; node++ {
		h.appendLine("node", 0, object{"node": node})
	}
	h.addLine("disk loss", "fault", 8, object{"node": 0, "fault": "node_kill", "disk": "old", "end_ns": convertSeconds(9)})
	h.addLine("absence", "fault", 8, object{"node": 1, "fault": "node_kill", "end_ns": convertSeconds(16)})
	h.lines["recent"]["time_ns"] = convertSeconds(15)
}

// addReplayGap replaces frame 7 of the replay "recent" with a gap that has reason.
func (h *testHistory) addReplayGap(reason string) {
	h.removeLines(7, 8, "recent")
	h.appendLine("replay_gap", 0, object{"replay": 1, "start_utc_us": 6_500_000, "end_utc_us": 7_500_000, "reason": reason})
}

// addLowFrame adds a low-rate keyframe that is delivered after every main frame, and returns its deliver line.
func (h *testHistory) addLowFrame(captureSeconds float64) object {
	fields := object{"frame": testFrameCount, "track": "low_video", "sequence": fmt.Sprint(1<<62 + 100), "keyframe": true, "epoch": 2}
	h.appendLine("capture", captureSeconds, maps.Clone(fields))
	h.appendLine("send", 19.6, maps.Clone(fields))
	h.appendLine("deliver", 19.7, fields)
	return fields
}

// addBacklogGap adds a replay, made before frame 0 is acknowledged, that reports the frame's time with reason.
func (h *testHistory) addBacklogGap(reason string) {
	h.appendLine("replay", 0.3, object{"replay": 2, "start_utc_us": -2_000_000, "end_utc_us": 300_000})
	h.appendLine("replay_gap", 0, object{"replay": 2, "start_utc_us": -2_000_000, "end_utc_us": 300_000, "reason": reason})
}

// addEarlierBacklogGap moves frame 0 before the run, and adds a replay from -2 s that calls its time never captured.
func (h *testHistory) addEarlierBacklogGap(gapStartMicroseconds int, replaySeconds float64) {
	h.lines["capture 0"]["time_ns"], h.lines["final 0"]["capture_utc_us"] = convertSeconds(-1), -1_000_000
	h.appendLine("replay", replaySeconds, object{"replay": 2, "start_utc_us": -2_000_000, "end_utc_us": -100_000})
	h.appendLine("replay_gap", 0, object{"replay": 2, "start_utc_us": gapStartMicroseconds, "end_utc_us": -100_000, "reason": "never_captured"})
}

// addRecordedAudio adds one audio frame a second, which is acknowledged and replayed but not delivered.
func (h *testHistory) addRecordedAudio() {
	for i := range testFrameCount {
		fields := object{
			"frame": testFrameCount + i, "track": "audio", "sequence": fmt.Sprint(2<<62 + uint64(i)), "keyframe": true,
			"epoch": 2, "copies": 2, "capture_utc_us": i * 1e6,
		}
		for _, lineType := range []string{"capture", "send", "ack", "replay_frame"} {
			h.appendLine(lineType, float64(i), maps.Clone(fields))
		}
		fields["replay"] = 1
		h.appendLine("replay_frame", 0, fields)
	}
}

// setEstimatedTime makes one frame's replayed time 2 s early, and flags it as estimated.
func (h *testHistory) setEstimatedTime(uncertaintyMs int) {
	maps.Copy(h.lines["final 3"], object{"capture_utc_us": 1_000_000, "estimated": true, "uncertainty_ms": uncertaintyMs})
}

// addAlert adds an alert that is acknowledged, and that one connected console shows.
func (h *testHistory) addAlert() {
	h.addLine("alert", "alert", 3, object{"ack_ns": convertSeconds(3.5)})
	h.addLine("console", "console", 0, object{"end_ns": convertSeconds(21), "connected": true})
	h.addLine("console_alert", "console_alert", 3.2, object{"shown": true})
}

// addTimeline adds node 0's answer, at 10 s, which gives frames 3 to 6 the state.
func (h *testHistory) addTimeline(state string) {
	h.appendLine("timeline", 10, object{"answer_ns": convertSeconds(10.1)})
	h.appendLine("timeline_range", 0, object{"start_utc_us": 2_500_000, "end_utc_us": 6_500_000, "state": state})
}

// pauseNodes makes six nodes in three sites, and pauses the given ones from 9 s to 12 s.
func (h *testHistory) pauseNodes(nodes ...int) {
	for node := 1; node < 6; node++ {
		h.appendLine("node", 0, object{"node": node, "site": node / 2})
	}
	for _, node := range nodes {
		h.appendLine("fault", 9, object{"node": node, "fault": "node_pause", "end_ns": convertSeconds(12)})
	}
}
