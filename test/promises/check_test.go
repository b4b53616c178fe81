package promises

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// checkCases change a valid history. Each names all the checks that must then fail.
var checkCases = []struct {
	name     string
	expected []string
	change   func(h *testHistory)
}{
	{"unchanged", nil, func(*testHistory) {}},
	{"acknowledged frame is not replayed", []string{"acknowledged_lost", "recording_gap"}, func(h *testHistory) { h.removeLines(3, 4, "final") }},
	{"frame is never uploaded", []string{"recording_gap"}, func(h *testHistory) { h.removeLines(3, 4, "final", "ack") }},
	{"one copy", []string{"under_replicated"}, func(h *testHistory) { h.lines["ack 3"]["copies"] = 1 }},
	{"only in the archive", nil, func(h *testHistory) { maps.Copy(h.lines["ack 3"], object{"copies": 0, "archived": true}) }},
	{"ack precedes send", []string{"false_acknowledgement"}, func(h *testHistory) { h.lines["ack 3"]["time_ns"] = 0 }},
	{"ack names another sequence", []string{"false_acknowledgement"}, func(h *testHistory) { h.lines["ack 3"]["sequence"] = "9" }},
	{"clone reuses a sequence", []string{"sequence_reused"}, func(h *testHistory) {
		h.appendLine("capture", 1, object{"device": 1})
		h.appendLine("send", 1, object{"device": 1, "sequence": "100"})
	}},
	{"delivered payload differs", []string{"corrupt_frame"}, func(h *testHistory) { h.lines["deliver 3"]["hash"] = "99" }},
	{"replayed keyframe flag differs", []string{"corrupt_frame"}, func(h *testHistory) { h.lines["recent 9"]["keyframe"] = true }},

	{"alert is shown", nil, func(h *testHistory) { h.addAlert() }},
	{"alert never arrives", []string{"alert_lost"}, func(h *testHistory) { h.addAlert(); delete(h.lines, "console_alert") }},
	{"alert disappears", []string{"alert_lost"}, func(h *testHistory) { h.addAlert(); h.lines["console_alert"]["shown"] = false }},
	{"alert is not acknowledged", []string{"alert_unacknowledged"}, func(h *testHistory) { h.addAlert(); h.lines["alert"]["ack_ns"] = nil }},
	{"console has no stream", []string{"console_disconnected"}, func(h *testHistory) { h.addAlert(); h.lines["console"]["connected"] = false }},

	{"timeline says saved", nil, func(h *testHistory) { h.addTimeline("saved") }},
	{"timeline says saved for a missing frame", []string{"recording_gap", "false_gap_state"}, func(h *testHistory) {
		h.addTimeline("saved")
		h.removeLines(4, 5, "final", "ack")
	}},
	{"timeline says lost", []string{"false_gap_state"}, func(h *testHistory) { h.addTimeline("lost") }},
	{"timeline says not uploaded after the ack", []string{"false_gap_state"}, func(h *testHistory) { h.addTimeline("not_uploaded") }},
	{"timeline says unavailable with one site paused", []string{"false_gap_state"}, func(h *testHistory) { h.addTimeline("unavailable"); h.pauseNodes(2, 3) }},
	{"timeline says unavailable with nodes of two sites paused", nil, func(h *testHistory) { h.addTimeline("unavailable"); h.pauseNodes(3, 4) }},
	{"timeline says unavailable with a site paused and a link cut", nil, func(h *testHistory) {
		h.addTimeline("unavailable")
		h.pauseNodes(2, 3)
		h.appendLine("link_fault", 9, object{"sites": []int{0, 2}, "end_ns": nil})
	}},
	{"replay fails with one site paused", []string{"replay_failed"}, func(h *testHistory) { h.lines["recent"]["error"] = "unavailable"; h.pauseNodes(2, 3) }},

	{"footage request completes", nil, func(h *testHistory) { h.appendLine("footage_request", 9, object{"replay": 1, "complete_ns": 11e9}) }},
	{"footage request never completes", []string{"request_incomplete"}, func(h *testHistory) { h.appendLine("footage_request", 9, object{"replay": 1}) }},
	{"footage request completes early", []string{"request_incomplete"}, func(h *testHistory) {
		h.appendLine("footage_request", 9, object{"replay": 1, "complete_ns": 11e9})
		h.removeLines(9, 10, "recent")
	}},

	{"replay fails with one faulty node", []string{"replay_failed"}, func(h *testHistory) {
		h.lines["recent"]["error"] = "unavailable"
		h.appendLine("fault", 9, object{"node": 0, "end_ns": nil})
	}},
	{"replay fails with two faulty nodes", nil, func(h *testHistory) {
		h.lines["recent"]["error"] = "unavailable"
		h.appendLine("fault", 9, object{"node": 0, "end_ns": nil})
		h.appendLine("fault", 9, object{"node": 1, "end_ns": convertSeconds(11)})
	}},
	{"replay fails before the last node of a killed cluster returns", nil, func(h *testHistory) {
		h.lines["recent"]["error"] = "unavailable"
		h.appendLine("node", 0, object{"node": 1})
		h.appendLine("fault", 1, object{"node": 0, "fault": "node_kill", "end_ns": convertSeconds(2)})
		h.appendLine("fault", 1, object{"node": 1, "fault": "node_kill", "end_ns": convertSeconds(11)})
	}},
	{"replay fails while a restarted node waits for the third voter", nil, func(h *testHistory) {
		h.lines["recent"]["error"] = "unavailable"
		h.appendLine("node", 0, object{"node": 1})
		h.appendLine("node", 0, object{"node": 2})
		h.appendLine("fault", 1, object{"node": 1, "fault": "node_kill", "end_ns": convertSeconds(11)})
		h.appendLine("fault", 2, object{"node": 0, "fault": "node_kill", "end_ns": convertSeconds(3)})
	}},
	{"replay fails before the return of a voter that was killed after a majority", nil, func(h *testHistory) {
		h.lines["recent"]["error"] = "unavailable"
		h.addClusterRestart(2, 2, 2, 11)
	}},
	{"replay fails after the return of a voter that was killed after a majority", []string{"replay_failed"}, func(h *testHistory) {
		h.lines["recent"]["error"] = "unavailable"
		h.addClusterRestart(2, 2, 2, 6)
	}},
	{"replay fails although a resumed node has restored the quorum", []string{"replay_failed"}, func(h *testHistory) {
		h.lines["recent"]["error"] = "unavailable"
		h.appendLine("node", 0, object{"node": 1})
		h.appendLine("node", 0, object{"node": 2})
		h.appendLine("fault", 1, object{"node": 1, "fault": "node_kill", "end_ns": convertSeconds(11)})
		h.appendLine("fault", 2, object{"node": 0, "fault": "node_pause", "end_ns": convertSeconds(3)})
	}},
	{"replay fails after a restart beside a degraded voter", []string{"replay_failed"}, func(h *testHistory) {
		h.lines["recent"]["error"] = "unavailable"
		h.appendLine("node", 0, object{"node": 1})
		h.appendLine("node", 0, object{"node": 2})
		h.appendLine("fault", 1, object{"node": 1, "fault": "node_degrade", "end_ns": convertSeconds(11)})
		h.appendLine("fault", 2, object{"node": 0, "fault": "node_kill", "end_ns": convertSeconds(3)})
	}},
	{"replay fails although four of five killed nodes have returned", []string{"replay_failed"}, func(h *testHistory) {
		h.lines["recent"]["error"] = "unavailable"
		h.appendLine("fault", 1, object{"node": 0, "fault": "node_kill", "end_ns": convertSeconds(11)})
		for node := 1; node < 5; node++ {
			h.appendLine("node", 0, object{"node": node})
			h.appendLine("fault", 1, object{"node": node, "fault": "node_kill", "end_ns": convertSeconds(2)})
		}
	}},
	{"replay fails after one of two consecutive kills has ended", []string{"replay_failed"}, func(h *testHistory) {
		h.lines["recent"]["error"] = "unavailable"
		h.appendLine("node", 0, object{"node": 1})
		h.appendLine("fault", 1, object{"node": 0, "fault": "node_kill", "end_ns": convertSeconds(2)})
		h.appendLine("fault", 3, object{"node": 1, "fault": "node_kill", "end_ns": convertSeconds(11)})
	}},
	{"acknowledged frame is unavailable", []string{"replay_incomplete"}, func(h *testHistory) { h.addReplayGap("unavailable") }},
	{"frame of a lost disk and an absent node is called lost", []string{"false_absence", "false_loss"}, func(h *testHistory) {
		h.addReplayGap("lost")
		h.addDiskLossAndAbsence()
	}},
	{"acknowledged frame is called not uploaded", []string{"replay_incomplete", "false_absence"}, func(h *testHistory) {
		h.addReplayGap("not_uploaded")
	}},
	{"backlog is called not uploaded", nil, func(h *testHistory) { h.addBacklogGap("not_uploaded") }},
	{"backlog is called never captured", []string{"false_never_captured"}, func(h *testHistory) { h.addBacklogGap("never_captured") }},
	{"the time before the registration is called never captured", nil, func(h *testHistory) { h.addEarlierBacklogGap(-2_000_000, 0.3) }},
	{"a part of that time is called never captured", []string{"false_never_captured"}, func(h *testHistory) { h.addEarlierBacklogGap(-1_500_000, 0.3) }},
	{"that time is called never captured after its upload", []string{"false_never_captured"},
		func(h *testHistory) { h.addEarlierBacklogGap(-2_000_000, 0.6) }},
	{"backlog is called lost", []string{"false_loss"}, func(h *testHistory) { h.addBacklogGap("lost") }},
	{"backlog is called expired", []string{"false_loss"}, func(h *testHistory) { h.addBacklogGap("expired") }},
	{"replay lacks its first keyframe", []string{"replay_incomplete", "false_absence"}, func(h *testHistory) { h.removeLines(4, 5, "recent") }},
	{"replay repeats a frame", []string{"replay_order"}, func(h *testHistory) { h.labels = append(h.labels, "recent 9") }},
	{"capture time is 1 s wrong", nil, func(h *testHistory) { h.lines["final 3"]["capture_utc_us"] = 2_000_000 }},
	{"capture time is over 1 s wrong", []string{"capture_time_error"}, func(h *testHistory) { h.lines["final 3"]["capture_utc_us"] = 1_999_999 }},
	{"estimated time is within its uncertainty", nil, func(h *testHistory) { h.setEstimatedTime(2000) }},
	{"estimated time exceeds its uncertainty", []string{"capture_time_error"}, func(h *testHistory) { h.setEstimatedTime(1999) }},

	{"two owners of an epoch", []string{"epoch_conflict"}, func(h *testHistory) { h.appendLine("session", 5, object{"epoch": 2, "owner": "8"}) }},
	{"camera's epoch falls", []string{"epoch_conflict"}, func(h *testHistory) { h.appendLine("session", 5, object{"epoch": 1, "owner": "8"}) }},
	{"viewer's epoch falls", []string{"epoch_conflict", "stale_epoch_frame"}, func(h *testHistory) { h.lines["deliver 3"]["epoch"] = 1 }},
	{"ack under an old epoch", []string{"stale_epoch_frame"}, func(h *testHistory) { h.lines["ack 3"]["epoch"] = 1 }},
	{"epoch changes after the last send", nil, func(h *testHistory) { h.appendLine("session", 19.15, object{"epoch": 3, "owner": "8"}) }},
	{"revocation after the last send", nil, func(h *testHistory) { h.addRevocation(19.15) }},
	{"revocation before the last send", []string{"revoked_frame"}, func(h *testHistory) { h.addRevocation(19.05) }},
	{"revoked frame is only delivered", []string{"revoked_frame"}, func(h *testHistory) {
		h.addRevocation(19.05)
		h.removeLines(19, 20, "ack", "final")
	}},
	{"revoked frame is only replayed", []string{"revoked_frame"}, func(h *testHistory) {
		h.addRevocation(19.05)
		h.removeLines(19, 20, "ack", "deliver")
	}},
	{"session after a revocation", []string{"revoked_session"}, func(h *testHistory) {
		h.addRevocation(20)
		h.appendLine("session", 24, object{"epoch": 3, "owner": "8"})
	}},
	{"valid key is called revoked", []string{"false_revocation"}, func(h *testHistory) {
		h.appendLine("refusal", 5, object{"reason": "the stream key is revoked"})
	}},
	{"revoked key is called revoked", nil, func(h *testHistory) {
		h.addRevocation(20)
		h.appendLine("refusal", 20, object{"reason": "the stream key is revoked"})
	}},
	{"revocation never succeeds", []string{"revocation_incomplete"}, func(h *testHistory) {
		h.appendLine("revoke", 5, object{"cameras": []int{1}, "success_ns": nil})
	}},
	{"clone of a connected camera", []string{"clone_admitted"}, func(h *testHistory) {
		h.appendLine("session", 10, object{"device": 1, "epoch": 2, "owner": "7"})
	}},
	{"clone of a disconnected camera", nil, func(h *testHistory) {
		h.appendLine("session", 10, object{"device": 1, "epoch": 2, "owner": "7"})
		h.removeLines(8, 10, "ack")
	}},

	{"duplicate delivery", []string{"order"}, func(h *testHistory) { h.labels = append(h.labels, "deliver 19") }},
	{"reported gap", nil, func(h *testHistory) { h.skipFrames(1, 4) }},
	{"no gap message", []string{"unreported_gap"}, func(h *testHistory) { h.removeLines(3, 4, "deliver") }},
	{"gap message is too short", []string{"unreported_gap"}, func(h *testHistory) { h.skipFrames(3, 6)["end"] = "105" }},
	{"gap message is too long", []string{"unreported_gap"}, func(h *testHistory) { h.skipFrames(3, 6)["start"] = "102" }},
	{"delta frame after a gap", []string{"undecodable_frame"}, func(h *testHistory) {
		h.skipFrames(3, 5)
		h.removeLines(5, 6, "sample")
	}},
	{"delta frame first", []string{"undecodable_frame", "unmarked_delay"}, func(h *testHistory) { h.removeLines(0, 1, "deliver", "sample") }},
	{"picture in the jitter buffer is marked live", []string{"unmarked_delay"}, func(h *testHistory) {
		h.lines["deliver 3"]["playout_delay_ns"] = convertSeconds(0.4)
		h.appendLine("sample", 3.501, object{"live": true})
	}},
	{"mark omits the source delay", []string{"unmarked_delay"}, func(h *testHistory) {
		h.skipFrames(3, 6)
		h.appendLine("sample", 3.201, object{"live": true})
	}},
	{"first picture is buffered", []string{"playout_delay"}, func(h *testHistory) { h.lines["deliver 0"]["playout_delay_ns"] = 1 }},
	{"picture is buffered for over 1 s", []string{"playout_delay"}, func(h *testHistory) {
		h.lines["deliver 19"]["playout_delay_ns"] = convertSeconds(1.001)
		h.removeLines(19, 20, "sample")
	}},
	{"old picture is marked live", []string{"unmarked_delay"}, func(h *testHistory) {
		h.skipFrames(3, 6)
		h.appendLine("sample", 3.501, object{"live": true})
	}},
	{"low-rate frame is not recorded", nil, func(h *testHistory) { h.addLowFrame(19.5) }},
	{"low-rate picture is older than the main one", []string{"picture_order"}, func(h *testHistory) { h.addLowFrame(18.5) }},
	{"older low-rate frame is hidden", nil, func(h *testHistory) { h.addLowFrame(18.5)["hidden"] = true }},
	{"audio frame is not recorded", []string{"recording_gap"}, func(h *testHistory) {
		h.appendLine("capture", 5, object{"frame": testFrameCount, "track": "audio"})
	}},
	{"view stops for ever", []string{"stalled_view"}, func(h *testHistory) { h.removeLines(10, testFrameCount, "deliver", "sample") }},
	{"view stops with its camera", nil, func(h *testHistory) { h.removeLines(10, testFrameCount, "deliver", "sample", "ack") }},
	{"audio is recorded and never delivered", []string{"stalled_audio"}, (*testHistory).addRecordedAudio},
	{"keyframe request", []string{"keyframe_request"}, func(h *testHistory) { h.appendLine("keyframe_request", 5, object{}) }},

	{"RSS over the budget", []string{"memory_budget"}, func(h *testHistory) { h.lines["node"]["peak_rss_bytes"] = 101 }},
	{"node exits", []string{"node_crash"}, func(h *testHistory) { h.appendLine("crash", 0, object{}) }},
	{"view is never live", []string{"empty_history"}, func(h *testHistory) { h.removeLines(0, testFrameCount, "sample") }},
}

func TestChecksFindExactlyTheExpectedViolations(t *testing.T) {
	for _, testCase := range checkCases {
		t.Run(testCase.name, func(t *testing.T) {
			lines := newTestHistory()
			testCase.change(lines)
			history, err := ReadHistory(lines.encodeFiles(t))
			require.NoError(t, err)
			var failedChecks []string
			for _, violation := range history.CheckPromises() {
				failedChecks = append(failedChecks, violation.Check)
			}
			require.Equal(t, testCase.expected, failedChecks)
		})
	}
}

// The missing frame is sent at 7.1 s and acknowledged at 7.5 s. The replay is at 15 s.
func TestReplayMayLackOnlyAFrameWhoseLastCopyCanBeOnAnAbsentNode(t *testing.T) {
	for name, test := range map[string]struct {
		run, diskLoss, absence object
		isViolation            bool
	}{
		"old disk":                       {},
		"empty disk":                     {run: object{"warmup_end_ns": 8e9}, diskLoss: object{"disk": "empty"}},
		"old disk that has the frame":    {run: object{"warmup_end_ns": 8e9}, isViolation: true},
		"kept disk":                      {diskLoss: object{"disk": "keep"}, isViolation: true},
		"disk lost before the send":      {diskLoss: object{"time_ns": 7e9}, isViolation: true},
		"disk lost after the replay":     {diskLoss: object{"time_ns": 18e9, "end_ns": 19e9}, isViolation: true},
		"absence of the same node":       {absence: object{"node": 0}, isViolation: true},
		"degraded node":                  {absence: object{"fault": "node_degrade"}, isViolation: true},
		"absence after the restart":      {absence: object{"time_ns": 14e9}, isViolation: true},
		"absence ends before the replay": {absence: object{"end_ns": 11e9}, isViolation: true},
	} {
		t.Run(name, func(t *testing.T) {
			lines := newTestHistory()
			lines.addReplayGap("unavailable")
			lines.addDiskLossAndAbsence()
			maps.Copy(lines.lines["run"], test.run)
			maps.Copy(lines.lines["disk loss"], test.diskLoss)
			maps.Copy(lines.lines["absence"], test.absence)
			history, err := ReadHistory(lines.encodeFiles(t))
			require.NoError(t, err)
			isIncomplete := func(v Violation) bool { return v.Check == "replay_incomplete" }
			require.Equal(t, test.isViolation, slices.ContainsFunc(history.CheckPromises(), isIncomplete))
		})
	}
}

func TestEveryCheckHasAFailingCase(t *testing.T) {
	var failedChecks []string
	for _, testCase := range checkCases {
		failedChecks = append(failedChecks, testCase.expected...)
	}
	for _, check := range checks {
		require.Contains(t, failedChecks, check.name)
	}
}

func TestSteadyGapCountExcludesFramesCapturedDuringTwoFaults(t *testing.T) {
	for _, test := range []struct {
		faultCount, expected int
		deliverySeconds      float64
	}{{0, 1, 10}, {1, 1, 10}, {2, 0, 10}, {2, 1, 13}} {
		lines := newTestHistory()
		lines.lines["camera"]["group"] = steadyGroup
		lines.skipFrames(3, int(test.deliverySeconds))
		lines.lines["deliver 2"]["time_ns"] = convertSeconds(test.deliverySeconds)
		for node := range test.faultCount {
			lines.appendLine("fault", 2, object{"node": node, "fault": "node_pause", "end_ns": convertSeconds(4)})
		}
		history, err := ReadHistory(lines.encodeFiles(t))
		require.NoError(t, err)
		require.Equal(t, test.expected, history.ComputeSummary().SteadyGapCount, "%+v", test)
	}
}

func TestInvalidHistoriesAreRefused(t *testing.T) {
	for expectedMessage, change := range map[string]func(h *testHistory){
		"version is 3, expected 1 to 2":   func(h *testHistory) { h.lines["run"]["version"] = 3 },
		"captured frame is 4, expected 3": func(h *testHistory) { h.removeLines(3, 4, "capture", "send", "ack") },
		"subscription 0 is not declared":  func(h *testHistory) { delete(h.lines, "subscribe") },
	} {
		lines := newTestHistory()
		change(lines)
		_, err := ReadHistory(lines.encodeFiles(t))
		require.ErrorContains(t, err, expectedMessage)
	}
}

// FuzzReadHistory appends text to each file of a history that has a crash. No text may hide the crash.
func FuzzReadHistory(f *testing.F) {
	f.Add(`{"type":"send","camera":1,"frame":3,"sequence":"104"}`)
	f.Add(`{"type":"session","camera":1,"device":3}`)
	f.Fuzz(func(t *testing.T, text string) {
		lines := newTestHistory()
		lines.appendLine("crash", 0, object{})
		files := lines.encodeFiles(t)
		for _, file := range files {
			file.Data = append(file.Data, text...)
		}
		if history, err := ReadHistory(files); err == nil {
			require.True(t, slices.ContainsFunc(history.CheckPromises(), func(v Violation) bool { return v.Check == "node_crash" }))
		}
	})
}
