package scenario

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// formatScenario returns a scenario with one camera group, given its path and more top-level fields.
func formatScenario(path, extraFields string) []byte {
	return fmt.Appendf(nil, `{"duration_s": 10, "cameras": [{"group": "patrol", "count": 10, "paths": [%s]}]%s}`, path, extraFields)
}

func TestParseAppliesDefaults(t *testing.T) {
	parsed, err := Parse(formatScenario(`{"walk": {}, "outage": {"mean_interval_s": 20, "duration_s": [1, 3]}}`,
		`, "viewers": [{"count": 2}], "events": [{"at_s": 1, "type": "node_kill", "node": "busiest"}]`))
	require.NoError(t, err)
	assert.Equal(t, &Scenario{
		Nodes: 3, NodeMemoryMiB: 1024, NodeMTU: 1500, Landing: "random", Warmup: 5, Duration: 10, Drain: 120,
		Cameras: []CameraGroup{{
			Group: "patrol", Count: 10, BitrateKbps: Fixed(1500), FPS: 30, GOP: 2, KeyframeRatio: Fixed(8), SizeJitter: 0.3, CamerasPerVehicle: 1,
			Upload: UploadContinuous,
			Paths: []Path{{
				Capacity: Capacity{Walk: &Walk{MinKbps: 200, MaxKbps: 3000, StepMs: 500, StepKbps: 400}},
				DelayMs:  Fixed(40), JitterMs: 5, Loss: Fixed(0.01), LossBurst: 3, QueueKB: 150, MTU: 1400,
				Outage: &Outage{MeanInterval: 20, DurationS: Range{1, 3}, NewAddress: true},
			}},
		}},
		Viewers: []ViewerGroup{{Count: 2, Feeds: 1, ZipfS: 1.1}},
		Events:  []Event{{At: 1, Type: NodeKill, Node: BusiestNode, CapacityFactor: 1, Disk: "keep"}},
	}, parsed)
}

func TestParseNamesTheFault(t *testing.T) {
	const path = `{"kbps": 1000}`
	formatEvent := func(fields string) []byte { return formatScenario(path, `, "events": [{"at_s": 1, `+fields+`}]`) }
	for expected, text := range map[string][]byte{
		`line 2`:                              []byte("{\n,}"),
		`found array, expected an object`:     []byte(`[]`),
		`duration_s is 0`:                     []byte(`{}`),
		`unknown field "node_count"`:          formatScenario(path, `, "node_count": 3`),
		`field "nodes" holds string`:          formatScenario(path, `, "nodes": "3"`),
		`nodes is 1, expected 2 to 256`:       formatScenario(path, `, "nodes": 1`),
		`landing is "nearest"`:                formatScenario(path, `, "landing": "nearest"`),
		`unknown field "step"`:                formatScenario(`{"walk": {"step": 1}}`, ""),
		`unknown field "mean"`:                formatScenario(`{"trace": {"file": "a.csv", "mean": 1}}`, ""),
		`2 of cameras[0].paths[0].kbps`:       formatScenario(`{"kbps": 1, "walk": {}}`, ""),
		`paths[0].kbps is [9, 1]`:             formatScenario(`{"kbps": [9, 1]}`, ""),
		`neither a number nor [low, high]`:    formatScenario(`{"kbps": [1, 2, 3]}`, ""),
		`paths[0].loss is 2`:                  formatScenario(`{"kbps": 1, "loss": 2}`, ""),
		`paths[0].cell is "b"`:                formatScenario(`{"kbps": 1, "cell": "b"}`, `, "cells": {"a": {"kbps": 1}}`),
		`0 of cells.a.kbps`:                   formatScenario(path, `, "cells": {"a": {}}`),
		`paths[0].policer_kb is 0`:            formatScenario(`{"kbps": 1, "policer_kb": 0}`, ""),
		`camera_group is "drone"`:             formatScenario(path, `, "viewers": [{"camera_group": "drone"}]`),
		`events[0].packets_per_s is 0`:        formatEvent(`"type": "node_degrade", "node": 0, "duration_s": 1, "packets_per_s": 0`),
		`"stall_ms" requires "packets_per_s"`: formatEvent(`"type": "node_degrade", "node": 0, "duration_s": 1, "stall_ms": 10`),
		`events[0].mbit_s is 0`:               formatEvent(`"type": "node_degrade", "node": 0, "duration_s": 1, "mbit_s": 0`),
		`the scenario has no archive`:         formatEvent(`"type": "archive_outage", "duration_s": 1`),
		`archive.local_retention_s is -1`:     formatScenario(path, `, "archive": {"local_retention_s": -1}`),
		`unknown field "retention_s"`:         formatScenario(path, `, "archive": {"retention_s": 1}`),
		`type "reboot" is not one of`:         formatEvent(`"type": "reboot"`),
		`unknown field "disk"`:                formatEvent(`"type": "key_revoke", "disk": "old"`),
		`field "duration_s" is required`:      formatEvent(`"type": "node_pause", "node": 0`),
		`events[0].node is 3`:                 formatEvent(`"type": "node_kill", "node": 3`),
		`neither an index nor "busiest"`:      formatEvent(`"type": "node_kill", "node": -1`),
		`events[0].group is "drone"`:          formatEvent(`"type": "key_revoke", "group": "drone"`),
		`count is 0`:                          formatEvent(`"type": "key_revoke", "count": 0`),
		`an index in events[0].paths is 1, `:  formatEvent(`"type": "link_outage", "duration_s": 1, "paths": [1]`),

		`sites.count is 4`:                 formatScenario(path, `, "sites": {"count": 4}`),
		`the scenario has no sites`:        formatEvent(`"type": "node_kill", "site": 0`),
		`exclude each other`:               formatEvent(`"type": "node_kill", "site": 0, "node": 0`),
		`unknown field "site"`:             formatEvent(`"type": "alert", "site": 0`),
		`events[0].site is 3`:              formatScenario(path, `, "sites": {"count": 3}, "events": [{"at_s": 1, "type": "node_kill", "site": 3}]`),
		`expected two different indexes`:   formatScenario(path, `, "sites": {"count": 3}, "events": [{"at_s": 1, "type": "site_link", "sites": [1, 1], "duration_s": 1}]`),
		`after all node_add events is 303`: formatEvent(`"type": "node_add", "count": 300`),
		`events[0].length_s is 0`:          formatEvent(`"type": "footage_request", "age_s": 1, "length_s": 0`),
		`viewers[0].link.kbps is 0`:        formatScenario(path, `, "viewers": [{"link": {"delay_ms": 10}}]`),
	} {
		_, err := Parse(text)
		assert.ErrorContains(t, err, expected)
	}
}

func TestScaleMultipliesOnlyCounts(t *testing.T) {
	parsed, err := Parse(formatScenario(`{"kbps": 1000}`, `, "viewers": [{"count": 1, "feeds": 4}], "events": [
		{"at_s": 1, "type": "viewer_join", "count": 300}, {"at_s": 1, "type": "key_revoke"}]`))
	require.NoError(t, err)
	require.NoError(t, parsed.Scale(0.2))
	assert.Equal(t, []int{2, 1, 4, 60, 0, 3},
		[]int{parsed.Cameras[0].Count, parsed.Viewers[0].Count, parsed.Viewers[0].Feeds, parsed.Events[0].Count, parsed.Events[1].Count, parsed.Nodes})
	for _, factor := range []float64{0, -1, math.NaN(), math.Inf(1)} {
		assert.ErrorContains(t, parsed.Scale(factor), "scale is")
	}
	assert.ErrorContains(t, parsed.Scale(90_000), "the number of cameras")
}

func TestLoadReadsTraceRelativeToScenario(t *testing.T) {
	directory := t.TempDir()
	file := filepath.Join(directory, "drive.json")
	require.NoError(t, os.WriteFile(file, append([]byte("\ufeff"), formatScenario(`{"trace": {"file": "uplink.csv"}}`, "")...), 0o600))
	_, err := Load(file)
	require.ErrorIs(t, err, os.ErrNotExist)

	require.NoError(t, os.WriteFile(filepath.Join(directory, "uplink.csv"), []byte("\ufefftime_ms,uplink_kbps\n0,700\n"), 0o600))
	loaded, err := Load(file)
	require.NoError(t, err)
	assert.Equal(t, "drive", loaded.Name)
	assert.InDelta(t, 700, loaded.Cameras[0].Paths[0].Trace.Series.MeanKbps, 1e-9)
}

func TestParseTraceAcceptsSpreadsheetForms(t *testing.T) {
	expected := &TraceSeries{Ends: []time.Duration{time.Second, 3 * time.Second, 5 * time.Second}, Kbps: []float64{100, 0, 200}, MeanKbps: 100}
	for _, text := range []string{
		"time_ms,uplink_kbps\n0,100\n1000,0\n3000,200\n",
		"Time ms,Uplink kbps\r0,100\r1000,0\r3000,200",
		"Drive 7\r\n\r\nTime_ms; Uplink_kbps;\r\n500;100;\r\n;;\r\n1500;0;\r\n3500;200;",
		"uplink_kbps\ttime_ms\n\"100\"\t0\n0\t1000\n200.0\t3000\n\n",
	} {
		series, err := ParseTrace([]byte(text))
		require.NoError(t, err, text)
		assert.Equal(t, expected, series, text)
	}
}

func TestParseTraceNamesTheFault(t *testing.T) {
	for rows, expected := range map[string]string{
		"0,1\n0,2":   "line 3: time_ms 0 is not above",
		"0,NaN":      `line 2: uplink_kbps is "NaN"`,
		"0,1,500":    "line 2 has 3 columns",
		"0,0\n100,0": "no row has an uplink_kbps above 0",
	} {
		_, err := ParseTrace([]byte("time_ms,uplink_kbps\n" + rows))
		assert.ErrorContains(t, err, expected)
	}
	_, err := ParseTrace([]byte("0,100\n"))
	assert.ErrorContains(t, err, "no header row")
}

func TestIncludedScenariosLoad(t *testing.T) {
	files, err := filepath.Glob("../../../scenarios/*.json")
	require.NoError(t, err)
	require.NotEmpty(t, files)
	for _, file := range files {
		_, err := Load(file)
		assert.NoError(t, err)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(formatScenario(`{"kbps": [1, 2]}`, `, "viewers": [{"count": 1}], "events": [{"at_s": 1, "type": "link_outage", "duration_s": 1}]`))
	f.Add(formatScenario(`{"walk": {}}`, `, "events": [{"at_s": 1, "type": "node_pause", "node": 0, "duration_s": 1, "Duration_s": null}]`))
	f.Fuzz(func(t *testing.T, text []byte) {
		parsed, err := Parse(text)
		if err != nil {
			return
		}
		require.NotEmpty(t, parsed.Cameras)
		for _, event := range parsed.Events {
			if event.Duration == nil {
				require.NotContains(t, eventFields[event.Type].required, "duration_s")
			}
		}
	})
}

func FuzzParseTrace(f *testing.F) {
	f.Add([]byte("time_ms,uplink_kbps\n0,100\n100,0\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		if series, err := ParseTrace(text); err == nil {
			require.IsIncreasing(t, append([]time.Duration{0}, series.Ends...))
			require.Positive(t, series.MeanKbps)
		}
	})
}

func TestSitesAreConsecutiveBlocksAndAddedNodesTakeTurns(t *testing.T) {
	parsed, err := Parse(formatScenario(`{"kbps": 1000}`, `, "nodes": 6, "sites": {"count": 3}, "consoles": 10, "registered_cameras": 100,
		"events": [{"at_s": 1, "type": "node_add", "count": 4}, {"at_s": 2, "type": "node_kill", "node": 7}]`))
	require.NoError(t, err)
	var sites []int
	for index := range parsed.CountAllNodes() {
		sites = append(sites, parsed.GetSite(index))
	}
	assert.Equal(t, []int{0, 0, 1, 1, 2, 2, 0, 1, 2, 0}, sites)
	require.NoError(t, parsed.Scale(0.5))
	assert.Equal(t, []int{6, 3, 5, 50}, []int{parsed.Nodes, parsed.Sites.Count, parsed.Consoles, parsed.RegisteredCameras})
}
