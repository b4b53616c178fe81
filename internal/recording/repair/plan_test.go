package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage/footagetest"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/store/storetest"
)

func TestHeldFootageIsRepairedFirst(t *testing.T) {
	t.Parallel()
	node, stream := newTestServices(t, 2)[0], storetest.NewStream(1)
	m := newMonitor(node)
	require.Eventually(t, func() bool {
		m.runRound(t.Context())
		return node.Status().RepairComplete
	}, 30*time.Second, 10*time.Millisecond)
	_, err := node.retention.AddHold(t.Context(), retention.Hold{CaseNumber: "1", Cameras: []media.CameraID{1}, TimeRange: stream.Times(100, 200)})
	require.NoError(t, err)
	toCopy := store.Inventory{1: footagetest.CollectSpans(stream.Frames(0, 1000)), 2: footagetest.CollectSpans(storetest.NewStream(2).Frames(0, 2000))}
	tasks := (&repairer{service: node}).planPass(t.Context(), toCopy, nil, node.GetView().Nodes).tasks
	require.Len(t, tasks, 4)
	first := tasks[len(tasks)-1]
	require.EqualValues(t, 1, first.camera)
	require.InDelta(t, 80, first.Sequences.Start.Counter(), 1)
	require.InDelta(t, 220, first.Sequences.End.Counter(), 1)
	require.EqualValues(t, 2, tasks[len(tasks)-2].camera)
}

// The link has a FIFO queue, and live video takes most of its capacity.
func TestLinkPacerUsesWhatLiveVideoLeaves(t *testing.T) {
	t.Parallel()
	const step = 5 * time.Millisecond
	for _, spareRate := range []float64{2 << 20, 20 << 20} {
		capacity, pacer, now := spareRate+30<<20, newLinkPacer(DefaultRepairBytesPerSecond), time.Now()
		var queuedBytes, sentBytes, maxDelay float64
		for elapsed := time.Duration(0); elapsed < time.Minute; elapsed, now = elapsed+step, now.Add(step) {
			stepBytes := float64(pacer.limiter.Limit()) * step.Seconds()
			pacer.limiter.AllowN(now, int(pacer.limiter.TokensAt(now)))
			queuedBytes, sentBytes = max(queuedBytes+stepBytes-spareRate*step.Seconds(), 0), sentBytes+stepBytes
			pacer.observeDelay(now, time.Duration(queuedBytes/capacity*float64(time.Second)))
			if elapsed > 5*time.Second {
				maxDelay = max(maxDelay, queuedBytes/capacity)
			}
		}
		require.Greater(t, sentBytes/time.Minute.Seconds(), spareRate/2)
		require.Less(t, maxDelay, 0.05, "seconds of queue")
	}
}

func TestTargetSelection(t *testing.T) {
	t.Parallel()
	stream := storetest.NewStream(1)
	newNode := func(id control.NodeID, domain string, disk store.DiskStatus) *nodeState {
		return &nodeState{info: control.NodeInfo{ID: id, FailureDomain: domain}, nodePhase: presentPhase, disks: []store.DiskStatus{disk}}
	}
	free := store.DiskStatus{FreeBytes: 1 << 40}
	nodes := []*nodeState{newNode(1, "a", free), newNode(2, "a", free), newNode(3, "b", free), newNode(4, "b", free),
		newNode(5, "c", store.DiskStatus{Full: true})}
	countTargets := func(avoided map[mesh.NodeID]bool) map[mesh.NodeID]int {
		counts := map[mesh.NodeID]int{}
		for camera := range media.CameraID(1000) {
			counts[selectTarget(nodes, nodes[0], avoided, camera, stream.Sequences(10, 20)).ID]++
		}
		return counts
	}
	require.InDeltaMapValues(t, map[mesh.NodeID]int{3: 500, 4: 500}, countTargets(nil), 60)
	require.Equal(t, map[mesh.NodeID]int{2: 1000}, countTargets(map[mesh.NodeID]bool{3: true, 4: true}))
	nodes[3].current = store.Inventory{}
	for camera := range media.CameraID(1000) {
		nodes[3].current[camera] = footagetest.CollectSpans(stream.Frames(9, 10))
	}
	require.Equal(t, map[mesh.NodeID]int{4: 1000}, countTargets(nil))
}

func TestRepairAvoidsANodeWithAnUnreadableCopy(t *testing.T) {
	t.Parallel()
	stream := storetest.NewStream(1)
	var nodes []*nodeState
	for id := range mesh.NodeID(3) {
		nodes = append(nodes, &nodeState{info: control.NodeInfo{ID: id + 1}, nodePhase: presentPhase, disks: []store.DiskStatus{{FreeBytes: 1}}})
	}
	nodes[1].current, nodes[1].unreadable = store.Inventory{1: footagetest.CollectSpans(stream.Frames(0, 10))}, store.Inventory{1: footagetest.CollectSpans(stream.Frames(10, 20))}
	require.EqualValues(t, 3, selectTarget(nodes, nodes[0], nil, 1, stream.Sequences(10, 15)).ID)
	require.EqualValues(t, 2, selectTarget(nodes[:2], nodes[0], nil, 1, stream.Sequences(10, 15)).ID)
}
