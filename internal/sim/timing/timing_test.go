package timing

import (
	"bytes"
	"testing"
	"time"

	"github.com/google/pprof/profile"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/history"
	"example.com/fieldcam/internal/sim/plan"
	"example.com/fieldcam/internal/sim/report"
	"example.com/fieldcam/internal/sim/scenario"
)

const millisecond = media.Instant(time.Millisecond)

// encodeProfile returns a profile of 1 s in which each stack, leaf first, has 250 ms.
func encodeProfile(t *testing.T, stacks ...[]string) []byte {
	p := &profile.Profile{SampleType: []*profile.ValueType{{Type: "cpu", Unit: "nanoseconds"}}, DurationNanos: 1e9}
	for _, stack := range stacks {
		sample := &profile.Sample{Value: []int64{250e6}}
		for _, name := range stack {
			function := &profile.Function{ID: uint64(len(p.Function) + 1), Name: name, Filename: "/source/metrics.go"}
			location := &profile.Location{ID: function.ID, Line: []profile.Line{{Function: function}}}
			p.Function, p.Location, sample.Location = append(p.Function, function), append(p.Location, location), append(sample.Location, location)
		}
		p.Sample = append(p.Sample, sample)
	}
	var content bytes.Buffer
	require.NoError(t, p.Write(&content))
	return content.Bytes()
}

func TestProfileIsAttributedToThePackageNearestToTheLeaf(t *testing.T) {
	subsystems, activities, err := AttributeProfile(encodeProfile(t,
		[]string{internalPrefix + "wire.Open", internalPrefix + "ingest/shard.(*Shard).Poll", internalPrefix + "eventloop.(*Loop).Run"},
		[]string{"syscall.Syscall", internalPrefix + "eventloop.(*Conn).WriteChunks", internalPrefix + "cluster/mesh.(*laneWriter).pollQueue"},
		[]string{"syscall.Fdatasync", internalPrefix + "store.(*writer).sync"},
		[]string{"syscall.Syscall", internalPrefix + "eventloop.(*Loop).Run", internalPrefix + "node.(*node).buildEventLoop.func1"},
		[]string{"strconv.Itoa", internalPrefix + "api.(*Server).serveMetrics", "net/http.(*conn).serve"},
		[]string{"runtime.scanobject", "runtime.gcBgMarkWorker"},
		[]string{"go.etcd.io/raft/v3.(*node).run"},
		[]string{"runtime.futex", "runtime.schedule"},
	))
	require.NoError(t, err)
	assert.Equal(t, map[string]float64{
		"ingest/shard": 0.25, "cluster/mesh": 0.25, "store": 0.25, "eventloop": 0.25, "api/metrics.go": 0.25,
		"garbage collector": 0.25, "etcd": 0.25, "Go scheduler": 0.25,
	}, subsystems)
	assert.Equal(t, map[string]float64{report.ActivityComputing: 1.5, report.ActivityNetwork: 0.25, report.ActivityDisk: 0.25}, activities)
}

// Ten cameras have a round trip of 100 ms. Node 0 owns nine, and is paused at 2 s. Camera i gets its new session after (i+1)*400 ms.
func TestTakeoverPhaseHasItsLimitItsTailAndTheTailsCause(t *testing.T) {
	spec, err := scenario.Parse([]byte(`{"warmup_s": 0, "duration_s": 10,
		"cameras": [{"group": "a", "count": 10, "bitrate_kbps": 100, "paths": [{"kbps": 1000, "delay_ms": 50}]}]}`))
	require.NoError(t, err)
	h := &history.History{CaptureEnd: 10_000 * millisecond, End: 11_000 * millisecond, Nodes: []*history.Node{
		{Faults: []history.Fault{{Type: "node_pause", Start: 2000 * millisecond}}}, {}, {},
	}}
	for i := range media.Instant(10) {
		sessions := []history.Session{{Time: 100 * millisecond, Epoch: 1, OwnerNode: int(i / 9)}, {Time: (2400 + 400*i) * millisecond, Epoch: 2, OwnerNode: 2}}
		h.Cameras = append(h.Cameras, &history.Camera{Devices: []*history.Device{{Sessions: sessions}}})
	}
	expected := report.Phase{
		Name: "node_pause at 2 s to new session, unwatched", Count: 9, LimitMs: 200, HalfMs: 2000, P90Ms: 3600, LastMs: 3600,
		TailCauses: map[string]int{report.CauseWaiting: 1}, TailNode: 2, TailNodeCount: 1,
	}
	assert.Contains(t, MeasurePhases(plan.Build(spec), h).Summarize().Phases, expected)

	h.Nodes[1].Faults = []history.Fault{{Type: "node_kill", Start: 5500 * millisecond}}
	expected.TailCauses = map[string]int{report.CauseFault: 1}
	assert.Contains(t, MeasurePhases(plan.Build(spec), h).Summarize().Phases, expected)
}
