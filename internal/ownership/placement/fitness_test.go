package placement

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

func TestHandOverImprovesTheMembers(t *testing.T) {
	type ids = [3]mesh.NodeID
	stalling, degraded, stopping, fit := mesh.Health{Stalling: true}, mesh.Health{Degraded: true}, mesh.Health{Stopping: true}, mesh.Health{}
	slowDisk := mesh.Health{OverCapacity: true}
	for name, test := range map[string]struct {
		// domains has a letter for each node. The nodes beyond healths are fit.
		domains           string
		healths           []mesh.Health
		isBusy            bool
		urgency           Urgency
		current, expected ids
		// delay counts from the start of the trouble.
		delay time.Duration
	}{
		"fit members":               {domains: "abcd", urgency: UrgencyWatched, current: ids{1, 2, 3}},
		"stalling owner":            {"abcd", []mesh.Health{stalling}, false, UrgencyWatched, ids{1, 2, 3}, ids{2, 3, 1}, 0},
		"stalling owner, unwatched": {"abcd", []mesh.Health{stalling}, false, UrgencyStreaming, ids{1, 2, 3}, ids{2, 3, 1}, lastingStalls},
		"degraded owner, unwatched": {"abcd", []mesh.Health{degraded}, false, UrgencyStreaming, ids{1, 2, 3}, ids{2, 3, 1}, lastingDegradation},
		"slow disk, watched":        {"abcd", []mesh.Health{slowDisk}, false, UrgencyWatched, ids{1, 2, 3}, ids{2, 3, 1}, lastingDegradation},
		"slow disk, unwatched":      {"abcd", []mesh.Health{slowDisk}, false, UrgencyStreaming, ids{1, 2, 3}, ids{2, 3, 1}, lastingDegradation},
		"all disks are slow":        {"abc", []mesh.Health{slowDisk, slowDisk, slowDisk}, false, UrgencyWatched, ids{1, 2, 3}, ids{}, 0},
		"stalling replica":          {"abcd", []mesh.Health{fit, stalling}, false, UrgencyWatched, ids{1, 2, 3}, ids{}, 0},
		"both others stall":         {"abcd", []mesh.Health{fit, stalling, stalling}, false, UrgencyWatched, ids{1, 2, 3}, ids{1, 4, 2}, 0},
		"stalling owner, idle":      {"abcd", []mesh.Health{stalling}, false, UrgencyIdle, ids{1, 2, 3}, ids{}, 0},
		"stalling owner, all busy":  {"abcd", []mesh.Health{stalling}, true, UrgencyWatched, ids{1, 2, 3}, ids{}, 0},
		"degraded owner, all busy":  {"abcd", []mesh.Health{degraded}, true, UrgencyWatched, ids{1, 2, 3}, ids{}, 0},
		"stopping owner, all busy":  {"abcd", []mesh.Health{stopping}, true, UrgencyIdle, ids{1, 2, 3}, ids{2, 3, 1}, 0},
		"only the standby is fit":   {"abcd", []mesh.Health{stalling, stalling}, false, UrgencyWatched, ids{1, 2, 3}, ids{1, 3, 4}, 0},
		"degraded standby":          {"abcd", []mesh.Health{fit, fit, degraded}, false, UrgencyWatched, ids{1, 2, 3}, ids{1, 2, 4}, 0},
		"degraded standby, unwatched": {
			"abcd", []mesh.Health{fit, fit, degraded}, false, UrgencyStreaming, ids{1, 2, 3}, ids{}, 0,
		},
		"degraded standby of three": {"abc", []mesh.Health{fit, fit, degraded}, false, UrgencyWatched, ids{1, 2, 3}, ids{}, 0},
		"stopping standby of three": {"abc", []mesh.Health{fit, fit, stopping}, false, UrgencyIdle, ids{1, 2, 3}, ids{1, 2}, 0},
		"missing standby":           {"abac", nil, false, UrgencyIdle, ids{1, 2}, ids{1, 2, 4}, 0},
		"two domains":               {"abab", nil, false, UrgencyIdle, ids{1, 2}, ids{}, 0},
		"two domains, stopping":     {"aba", []mesh.Health{stopping}, false, UrgencyIdle, ids{1, 2}, ids{2, 3}, 0},
		"stall keeps two domains":   {"aba", []mesh.Health{fit, stalling}, false, UrgencyWatched, ids{1, 2}, ids{}, 0},
		"one domain of two":         {"aab", nil, false, UrgencyIdle, ids{1, 2}, ids{1, 3}, 0},
	} {
		domains, troubledAt := strings.Split(test.domains, ""), media.Instant(0).Add(time.Minute)
		var planned []ids
		for self := range mesh.NodeID(len(domains)) {
			view := NewView(mesh.Member{Node: self + 1, Process: 1})
			observeNodes(view, 0, domains, make([]mesh.Health, len(domains)))
			observeNodes(view, troubledAt, domains, append(test.healths, fit, fit, fit, fit))
			for _, node := range view.nodes {
				if test.isBusy {
					node.Load = mesh.Load{UsedMillicores: 900, Millicores: 1000}
				}
			}
			current := Members{view.Node(test.current[0]), view.Node(test.current[1]), view.Node(test.current[2])}
			if next := view.PlanHandOver(1, current, test.urgency, true); next.Owner != nil {
				chosen := ids{next.Owner.Info.ID, next.Replica.Info.ID}
				if next.Standby != nil {
					chosen[2] = next.Standby.Info.ID
				}
				planned = append(planned, chosen)
				assert.Equal(t, test.delay, max(next.DueAt.Sub(troubledAt), 0), name)
			}
		}
		if test.expected == (ids{}) {
			assert.Empty(t, planned, name)
		} else {
			assert.Equal(t, []ids{test.expected}, planned, name)
		}
	}
}

func TestCamerasAvoidANodeThatPausesOnlyWhileAnotherStalls(t *testing.T) {
	for isStalling, expected := range map[bool]mesh.NodeID{false: 2, true: 3} {
		view := NewView(mesh.Member{Node: 1, Process: 1})
		observeNodes(view, 0, make([]string, 4), []mesh.Health{{Stalling: isStalling}, {}, {}, {}})
		view.ApplyLoads(map[mesh.NodeID]mesh.Load{2: {PauseMs: 100}, 3: {PauseMs: 20}})
		assert.Equal(t, expected, view.ChooseReplica(1, view.Node(1)).Info.ID)
	}
}

func TestWatchedCameraLeavesForNoNodeThatIsAsShortOrWasJustSlow(t *testing.T) {
	view, now := NewView(mesh.Member{Node: 2, Process: 1}), media.Instant(0)
	planAfter := func(elapsed time.Duration, owner, replica mesh.Health) HandOver {
		now = now.Add(elapsed)
		observeNodes(view, now, make([]string, 3), []mesh.Health{owner, replica, {}})
		return view.PlanHandOver(1, Members{view.Node(1), view.Node(2), view.Node(3)}, UrgencyWatched, true)
	}
	degraded, overloaded := mesh.Health{Degraded: true}, mesh.Health{Overloaded: true}
	assert.Nil(t, planAfter(time.Minute, mesh.Health{Degraded: true, Overloaded: true}, overloaded).Owner)
	assert.NotNil(t, planAfter(time.Second, degraded, overloaded).Owner)
	planAfter(time.Second, mesh.Health{}, degraded)
	assert.Equal(t, StableDuration, planAfter(5*time.Second, degraded, mesh.Health{}).DueAt.Sub(now))
}

func TestWatchedCameraLeavesForANodeThatPausesAsMuchOnlyAfterLastingDegradation(t *testing.T) {
	for replicaPauseMs, expectedDelay := range map[uint32]time.Duration{100: 0, 900: lastingDegradation} {
		view, now := NewView(mesh.Member{Node: 2, Process: 1}), media.Instant(0).Add(time.Minute)
		observeNodes(view, 0, make([]string, 3), make([]mesh.Health, 3))
		observeNodes(view, now, make([]string, 3), []mesh.Health{{Degraded: true}, {}, {}})
		view.ApplyLoads(map[mesh.NodeID]mesh.Load{1: {PauseMs: 1000}, 2: {PauseMs: replicaPauseMs}})
		next := view.PlanHandOver(1, Members{view.Node(1), view.Node(2), view.Node(3)}, UrgencyWatched, true)
		assert.Equal(t, expectedDelay, max(next.DueAt.Sub(now), 0), "replicaPauseMs=%d", replicaPauseMs)
	}
}

func TestWatchedCameraOfAnOwnerThatBeginsToPauseGetsASteadyReplica(t *testing.T) {
	for usedMillicores, expected := range map[uint32]bool{100: true, 900: false} {
		view := NewView(mesh.Member{Node: 1, Process: 1})
		observeNodes(view, 0, make([]string, 5), []mesh.Health{{}, {Stalling: true}, {}, {}, {}})
		steady := mesh.Load{UsedMillicores: usedMillicores, Millicores: 1000}
		view.ApplyLoads(map[mesh.NodeID]mesh.Load{1: {PauseMs: 100}, 2: {PauseMs: 900}, 3: steady, 4: steady, 5: steady})
		current := Members{view.Node(1), view.Node(2), view.Node(3)}
		assert.Nil(t, view.PlanHandOver(1, current, UrgencyStreaming, true).Owner)
		assert.Equal(t, expected, view.PlanHandOver(1, current, UrgencyWatched, true).Replica == view.Node(3), "usedMillicores=%d", usedMillicores)
	}
}
