package directory

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/cluster/rpc"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

const (
	registeredCount = 100_000
	connectedCount  = 50_000
	streamingCount  = 20_000
	consolesPerNode = 50
)

// stateFleet is an index node with the cameras of a state, in 100 groups and a square of 400 km.
type stateFleet struct {
	node      *testNode
	statuses  []Status
	publisher *publisher
}

func newStateFleet(b *testing.B) *stateFleet {
	f, random := newFixture(b, 1), rand.New(rand.NewPCG(1, 2))
	for county := range 100 {
		f.addCameras(fmt.Sprint("county-", county), formatNames(fmt.Sprint("County ", county, " Unit"), registeredCount/100)...)
	}
	s := &stateFleet{node: f.nodes[0], publisher: newPublisher(f.nodes[0].mesh.Self().Process)}
	for _, offset := range random.Perm(registeredCount)[:connectedCount] {
		s.statuses = append(s.statuses, Status{
			Camera: media.CameraID(offset + 1), Connected: true, Run: media.RunID(random.Uint64()), Spool: media.SpoolID(random.Uint64()),
			Position: media.Position{Latitude: 37.3 + 3.6*random.Float64(), Longitude: -96.9 + 4.6*random.Float64(), Speed: 12, Heading: 90},
		})
	}
	s.node.runTick()
	s.node.parts.PutEntries(s.advanceSecond()...)
	s.node.runTick()
	return s
}

// advanceSecond returns the changes of one second. An idle camera reports every 20 s.
func (s *stateFleet) advanceSecond() []partEntry {
	now, second := s.node.getClusterTime(), int(s.publisher.sequence)
	for position := range s.statuses {
		status := &s.statuses[position]
		status.LastContact, status.PositionTime = max(now, status.LastContact.Add(time.Second)), now
		status.LastVideo, status.Position.Latitude = status.LastContact, status.Position.Latitude+1e-4
		if position < streamingCount || (position+second)%20 == 0 {
			modem := wire.ModemStatus{Name: "wwan0", State: "up", RateKbps: 700, EstimateKbps: 2000, RTTMs: 80, Loss: 0.01}
			status.AgentReportedAt, status.Agent = now, wire.AgentStatus{
				Modems: []wire.ModemStatus{modem, modem, modem}, BitrateTargetKbps: 1500, BacklogBytes: uint64(200_000 + position), BacklogFrames: 30,
				Pending: []media.TimeRange{{Start: now - 1e6, End: now}}, CaptureKbps: 1500, CapacityKbps: 6000, SpoolFreeMiB: 9000, Upload: &wire.UploadStatus{},
			}
		}
	}
	changed, _ := s.publisher.collectChanges(s.statuses)
	return changed
}

// BenchmarkState times an index node's work for 100,000 cameras, of which 20,000 stream and 30,000 more are connected.
func BenchmarkState(b *testing.B) {
	s := newStateFleet(b)
	b.Run("one second of changes", func(b *testing.B) {
		var data []byte
		for b.Loop() {
			b.StopTimer()
			var err error
			data, err = cbor.Marshal(s.advanceSecond())
			require.NoError(b, err)
			b.StartTimer()
			var entries []partEntry
			require.NoError(b, rpc.Decoding.Unmarshal(data, &entries))
			s.node.parts.PutEntries(entries...)
			s.node.runTick()
		}
		b.ReportMetric(float64(len(data))/1e6, "MB")
	})
	b.Run("one of 60 nodes falls silent and returns", func(b *testing.B) {
		const nodeCount = 60
		for node := range nodeCount {
			owner := newPublisher(mesh.ProcessID(1000 + node))
			statuses := slices.Clone(s.statuses[node*connectedCount/nodeCount : (node+1)*connectedCount/nodeCount])
			for position := range statuses {
				statuses[position].LastContact = statuses[position].LastContact.Add(time.Millisecond)
			}
			changed, _ := owner.collectChanges(statuses)
			s.node.storeParts(changed)
		}
		for b.Loop() {
			for _, age := range []time.Duration{0, time.Minute} {
				s.node.storeParts([]partEntry{{Key: newPartKey(mesh.NodeID(2), partHeartbeat), Value: &part{Time: s.node.getClusterTime().Add(-age), Process: 1000}}})
				s.node.maintainRows()
			}
		}
	})
	b.Run("the consoles of one node, from the start", func(b *testing.B) {
		var request followRequest
		for _, center := range s.statuses[:consolesPerNode] {
			latitude, longitude := center.Position.Latitude, center.Position.Longitude
			area := client.Area{West: longitude - 0.06, South: latitude - 0.045, East: longitude + 0.06, North: latitude + 0.045}
			request.Areas, request.NewCameras = append(request.Areas, areaRequest{Area: area, Groups: allGroups.Groups}), append(request.NewCameras, center.Camera)
		}
		for b.Loop() {
			s.node.answerFollow(request)
		}
	})
	b.Run("cells of the whole state", func(b *testing.B) {
		var data []byte
		for b.Loop() {
			data, _ = json.Marshal(s.node.rows.buildCells(client.Area{West: -97, South: 37, East: -92, North: 41}, nil))
		}
		b.ReportMetric(float64(len(data))/1e3, "kB")
	})
	for name, search := range map[string]client.CameraSearch{
		"first page": {}, "words": {Words: "unit 214"}, "one digit": {Words: "1"}, "state": {State: client.CameraLive}, "nearest": {Near: s.statuses[0].Camera},
	} {
		search.Limit = 40
		b.Run("search by "+name, func(b *testing.B) {
			for b.Loop() {
				s.node.answerSearch(searchRequest{search, allGroups.Groups})
			}
		})
	}
	for name, run := range map[string]func(){
		"totals": func() { s.node.answerSummarize(allGroups.Groups) },
		"extent": func() { s.node.FindExtent(allGroups.Groups) },
		"describe all": func() {
			for _, camera := range s.node.config.Fleet.ListCameras() {
				s.node.DescribeLocally(camera)
			}
		},
		"save": func() {
			s.node.isUnsaved.Store(true)
			require.NoError(b, s.node.saveStatuses())
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
		})
	}
}
