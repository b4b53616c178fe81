package coordinator

import (
	"strconv"
	"testing"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/placement"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/ownership/replication"
)

const benchmarkNodeCount, benchmarkSubclusterSize = 60, 12

// newStateObservation returns node 1's view of five subclusters in three sites, in which the given site is down.
func newStateObservation(failedSite int) (observation placement.Observation) {
	for index := range benchmarkNodeCount {
		id, subcluster := mesh.NodeID(index+1), index/benchmarkSubclusterSize
		info := control.NodeInfo{ID: id, Subcluster: control.SubclusterID(subcluster), FailureDomain: strconv.Itoa(index % 3)}
		state := mesh.PeerState{Member: newMember(id), Reachable: index%3 != failedSite}
		for peer := range benchmarkSubclusterSize {
			if subcluster == 0 && peer != index && peer%3 != failedSite {
				state.Reaches = append(state.Reaches, mesh.NodeID(peer+1))
			}
		}
		if observation.Nodes = append(observation.Nodes, info); index > 0 {
			observation.Peers = append(observation.Peers, state)
		}
	}
	observation.Links = observation.Peers
	return observation
}

func newStateRecords(cameraCount int) (records []*record.Record) {
	for index := range cameraCount {
		owner, round := index%benchmarkNodeCount, index/benchmarkNodeCount
		first := owner - owner%benchmarkSubclusterSize
		getMember := func(offset int) mesh.Member {
			return newMember(mesh.NodeID(first + (owner+offset)%benchmarkSubclusterSize + 1))
		}
		added := &record.Record{Camera: media.CameraID(index + 1), Revision: 1}
		added.Configuration = record.Configuration{
			Epoch: 1, Owner: getMember(0), Replica: getMember(1 + round%2 + 3*(round/2)), Standby: getMember(2 - round%2 + 3*(round/8)),
		}
		added.Subcluster = control.SubclusterID(owner / benchmarkSubclusterSize)
		records = append(records, added)
	}
	return records
}

// BenchmarkCoordinator times one node of 60, with all cameras assigned.
func BenchmarkCoordinator(b *testing.B) {
	healthy, siteDown := newStateObservation(-1), newStateObservation(2)
	for _, cameraCount := range []int{1000, 100_000} {
		records := newStateRecords(cameraCount)
		load := func() *Coordinator {
			c := New(0, newMember(1))
			c.ApplyUpdate(0, 1, records, nil)
			c.ApplyObservation(0, healthy)
			for _, added := range records {
				if added.HasMember(c.self) {
					c.HandleReport(0, Report{Record: added, Status: replication.Status{IsSynchronized: true}})
				}
			}
			c.Tick(0)
			c.TakeEffects()
			return c
		}
		b.Run("load/"+strconv.Itoa(cameraCount), func(b *testing.B) {
			for b.Loop() {
				load()
			}
		})
		b.Run("view/"+strconv.Itoa(cameraCount), func(b *testing.B) {
			for c := load(); b.Loop(); {
				c.ApplyObservation(newInstant(5), healthy)
				c.Tick(newInstant(5))
			}
		})
		b.Run("view without a site/"+strconv.Itoa(cameraCount), func(b *testing.B) {
			c := load()
			for now := newInstant(5); now < newInstant(8); now = now.Add(proposalInterval) {
				c.ApplyObservation(now, siteDown)
				c.Tick(now)
			}
			for b.Loop() {
				c.ApplyObservation(newInstant(8), siteDown)
				c.Tick(newInstant(8))
			}
		})
		b.Run("site loss/"+strconv.Itoa(cameraCount), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				c := load()
				b.StartTimer()
				c.ApplyObservation(newInstant(5), siteDown)
				c.Tick(newInstant(5))
			}
		})
	}
}
