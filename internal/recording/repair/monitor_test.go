package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/archive"
	"example.com/fieldcam/internal/archive/driver"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/footage/footagetest"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/store/storetest"
)

func TestNodeWithAnOutageOfTheStoreDoesNotOverruleARefusal(t *testing.T) {
	t.Parallel()
	m := monitor{service: newTestServices(t, 1)[0]}
	for _, step := range []struct {
		status         archive.Status
		replacesCopies bool
	}{
		{archive.Status{KeyInBackup: true, Error: "outage"}, true},
		{archive.Status{KeyInBackup: true, Error: "expiry rule", IsRefused: true}, false},
		{archive.Status{KeyInBackup: true}, true},
	} {
		m.nodes = append(m.nodes, &nodeState{nodePhase: presentPhase, archive: driver.Report{Status: step.status, IsConfigured: true}})
		m.updateArchiveReports(&View{})
		require.Equal(t, step.replacesCopies, m.archive.replacesCopies, "%+v", step.status)
	}
}

func TestDrainWaitsForTheOnlyOtherNodeOfItsFailureDomain(t *testing.T) {
	t.Parallel()
	stream := storetest.NewStream(1)
	inventory := store.Inventory{1: {{Sequences: stream.Sequences(0, 20), Time: stream.Times(0, 20), Bytes: 1}}}
	for _, isExpectedBack := range []bool{true, false} {
		var nodes []*nodeState
		for index, domain := range []string{"a", "a", "b"} {
			nodes = append(nodes, &nodeState{
				info:    control.NodeInfo{ID: control.NodeID(index + 1), FailureDomain: domain, Draining: domain == "b"},
				current: inventory, previous: inventory, nodePhase: presentPhase, disks: []store.DiskStatus{{}},
			})
		}
		nodes = append(nodes, &nodeState{info: control.NodeInfo{ID: 4, FailureDomain: "b"}, nodePhase: nodePhase{}.applyObservation(observation{isServing: true, isWithinDelay: isExpectedBack})})
		result := compareInventories(nodes, archiveState{}, 1, catalog{}, func(media.CameraID) store.Expiry { return store.Expiry{} },
			func(_ media.CameraID, missing store.SpanSet, _ store.Expiry, _ media.Timestamp) store.SpanSet {
				return missing
			})
		require.Equal(t, isExpectedBack, result.isNeeded[3])
		require.Empty(t, result.toCopy)
	}
}

func TestNodeWithANewDiskTrustsNoCatalogThatPredatesItsStart(t *testing.T) {
	t.Parallel()
	service := newTestServices(t, 1)[0]
	infos := []control.NodeInfo{{ID: 1}, {ID: 2}, {ID: 3, Draining: true}}
	m := monitor{service: service}
	for _, comparedLogs := range [][]uint64{nil, {service.inventoryLog.id}} {
		m.applyResponses(infos, map[mesh.NodeID]inventoryResponse{
			1: {}, 2: {Catalog: catalog{Nodes: []mesh.NodeID{1, 2, 3}}, ComparedLogs: comparedLogs},
		})
		require.Equal(t, comparedLogs != nil, m.updateEvacuation(m.nodes[2], redundancy{}, true).Evacuated)
	}
}

func TestLaterHoldOrMoveDoesNotMakeDeletedFootageMissing(t *testing.T) {
	t.Parallel()
	s, stream := newTestServices(t, 1)[0], storetest.NewStream(1)
	_, err := s.retention.SetRetention(t.Context(), retention.Rule{Group: "odd", Period: time.Hour}, true)
	require.NoError(t, err)
	observedAt := s.retention.GetClusterTime()
	deleted := store.Expiry{Before: stream.Time(100), Inherited: footage.ListTimesBefore(observedAt.Add(time.Minute))}
	require.Empty(t, s.retention.RemoveDeleted(1, footagetest.CollectSpans(stream.Frames(0, 100)), deleted, observedAt), "move")
	_, err = s.retention.AddHold(t.Context(), retention.Hold{CaseNumber: "1", Cameras: []media.CameraID{1}, TimeRange: stream.Times(0, 100)})
	require.NoError(t, err)
	// countMissing runs a round in which the frames are not found, and one that learns of a deletion.
	countMissing := func(readableAt media.Timestamp) int {
		keepAll := func(media.CameraID) store.Expiry { return store.Expiry{} }
		known := catalog{ObservedAt: readableAt, Readable: store.Inventory{1: footagetest.CollectSpans(stream.Frames(0, 100))}}
		known = compareInventories(nil, archiveState{}, 1, known, keepAll, s.retention.RemoveDeleted).catalog
		known.ObservedAt, known.ExpiredBefore[1] = observedAt.Add(time.Hour), deleted.Before
		return len(compareInventories(nil, archiveState{}, 1, known, keepAll, s.retention.RemoveDeleted).Missing)
	}
	require.Zero(t, countMissing(observedAt), "last readable before the hold")
	require.Equal(t, 1, countMissing(observedAt.Add(time.Minute)), "readable after the hold")
}
