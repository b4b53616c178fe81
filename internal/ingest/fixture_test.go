package ingest

import (
	"crypto/rand"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/cluster/mesh/meshtest"
	"example.com/fieldcam/internal/ingest/shard"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership"
	"example.com/fieldcam/internal/ownership/coordinator"
	"example.com/fieldcam/internal/wire"
)

const (
	testCamera    media.CameraID = 214
	enrolledSpool media.SpoolID  = 7
	testTimeout                  = 30 * time.Second
	retryInterval                = 50 * time.Millisecond
)

// Indexes into fixture.services.
const (
	ownerIndex = iota
	replicaIndex
	edgeIndex
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// fixture is three ingest services on real meshes, with one camera whose record the test controls.
type fixture struct {
	t        *testing.T
	key      wire.StreamKey
	meshes   *meshtest.Cluster
	services []*Service
	record   atomic.Pointer[ownership.Record]
}

// fakeFanout discards a shard's effects.
type fakeFanout struct{}

func (fakeFanout) Publish(media.Epoch, media.Delivery)                             {}
func (fakeFanout) SetMembers(_ media.CameraID, _ media.Epoch, _, _, _ mesh.NodeID) {}
func (fakeFanout) PublishRecovered(media.Epoch, media.Delivery)                    {}
func (fakeFanout) PublishAccepted(media.Epoch, media.Delivery)                     {}
func (fakeFanout) RemoveCamera(media.CameraID)                                     {}
func (fakeFanout) SetConnected(media.CameraID, bool)                               {}

func newFixture(t *testing.T) *fixture {
	clusterKey := wire.NewPrivateKey()
	f := &fixture{t: t, key: wire.NewStreamKey(testCamera, clusterKey.Public(), nil)}
	t.Cleanup(func() { // The loop has stopped by then.
		for _, service := range f.services {
			service.Close()
		}
	})
	f.meshes = meshtest.New(t, 3)
	f.record.Store(&ownership.Record{Camera: testCamera, PublicKey: f.key.Private.Public(), EnrolledSpool: enrolledSpool})
	for index, m := range f.meshes.Meshes {
		service, err := New(Config{
			Config: shard.Config{
				ShardCount:    3 + index,
				Limits:        shard.Limits{Reorder: 1 << 20, Inbox: 1 << 20, Replication: 1 << 20},
				ClusterKey:    clusterKey,
				Demand:        func(media.CameraID) media.Demand { return media.DemandWatched },
				Health:        func() mesh.Health { return mesh.Health{} },
				LacksQuorum:   func() bool { return false },
				ListAddresses: func(media.CameraID) []string { return nil },
				Logger:        slog.New(slog.DiscardHandler),
			},
			Outputs:       shard.Outputs{Fanout: fakeFanout{}, HandleReport: func(coordinator.Report) {}},
			ListenAddress: "127.0.0.1:0",
			Loop:          f.meshes.Loops[index],
			Mesh:          m,
		})
		require.NoError(t, err)
		f.services = append(f.services, service)
	}
	f.assignPair(ownerIndex, replicaIndex)
	return f
}

func (f *fixture) editRecord(edit func(*ownership.Record)) {
	record := *f.record.Load()
	edit(&record)
	f.record.Store(&record)
	for _, service := range f.services {
		service.ApplyUpdate(coordinator.Update{Camera: testCamera, Record: &record})
	}
}

func (f *fixture) assignPair(owner, replica int) {
	f.editRecord(func(record *ownership.Record) {
		record.Epoch, record.Owner, record.Replica = record.Epoch+1, f.meshes.Meshes[owner].Self(), f.meshes.Meshes[replica].Self()
	})
}

// path is a camera's socket to one node.
type path struct {
	*fixture
	conn net.Conn
}

func (f *fixture) dialPath(index int) path {
	conn, err := net.Dial("udp", f.services[index].Address().String())
	require.NoError(f.t, err)
	f.t.Cleanup(func() { conn.Close() })
	return path{f, conn}
}

// sendUntil resends request, as an agent would, until isDone accepts a reply, which is empty after a timeout.
func (p path) sendUntil(request []byte, isDone func(reply []byte) bool) {
	p.t.Helper()
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); {
		_, err := p.conn.Write(request)
		require.NoError(p.t, err)
		require.NoError(p.t, p.conn.SetReadDeadline(time.Now().Add(retryInterval)))
		for size := -1; size != 0; {
			reply := make([]byte, wire.MaxDatagramSize)
			if size, _ = p.conn.Read(reply); isDone(reply[:size]) {
				return
			}
		}
	}
	p.t.Fatal("timed out waiting for the expected result")
}

// sendUntilDropped sends request until the node at index counts another drop for reason.
func (p path) sendUntilDropped(request []byte, index int, reason shard.DropReason) {
	p.t.Helper()
	before := p.services[index].Drops(reason)
	p.sendUntil(request, func([]byte) bool { return p.services[index].Drops(reason) > before })
}

type handshakeResult struct {
	welcome wire.Welcome
	keys    *wire.Session
	// hello and firstPacket are the datagrams that were accepted.
	hello, firstPacket []byte
}

// completeHandshake follows Resets until a Welcome arrives, and starts the session if it grants one.
func (p path) completeHandshake(key wire.StreamKey, hello wire.Hello) (result handshakeResult) {
	p.t.Helper()
	var token wire.Token
	for isAnswered := false; !isAnswered; {
		initiator, err := wire.NewInitiator(key, wire.SessionID(hello.Run), token, hello, rand.Reader)
		require.NoError(p.t, err)
		result.hello = initiator.AppendHello(nil, 0)
		p.sendUntil(result.hello, func(reply []byte) bool {
			if reset, err := wire.ParseReset(reply); err == nil {
				token = reset.Token
				return token != initiator.Token()
			}
			result.welcome, result.keys, err = initiator.ReadWelcome(reply)
			isAnswered = err == nil
			return isAnswered
		})
	}
	if result.keys != nil {
		var err error
		result.firstPacket, err = result.keys.Encrypt(nil, wire.Packet{})
		require.NoError(p.t, err)
		p.sendUntilDropped(result.firstPacket, int(result.welcome.OwnerNode-1), shard.DropReplayed)
	}
	return result
}
