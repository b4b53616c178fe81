// Package agenttest is the cluster's end of one camera's protocol, for tests of the agent. It runs the real
// shards of an owner and a replica, whose messages and disk writes take no time.
package agenttest

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/eventloop/udpsocket"
	"example.com/fieldcam/internal/ingest/shard"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/coordinator"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/store"
	"example.com/fieldcam/internal/wire"
)

var ownerMember, replicaMember = mesh.Member{Node: 1, Process: 1}, mesh.Member{Node: 2, Process: 1}

// Owner is a state machine like the agent's core. Tests set and read its exported fields.
type Owner struct {
	Key wire.StreamKey
	// Origin is the cluster time at instant zero.
	Origin media.Timestamp
	// Addresses are announced in each Notice.
	Addresses []string
	// OwnerAddress and NodeCount, which is at least 2, apply from the first Poll after NewOwner or RestartNodes.
	OwnerAddress string
	NodeCount    int
	// IsMeshDown drops the messages between the owner and the replica.
	IsMeshDown bool
	// LacksQuorum applies to both nodes.
	LacksQuorum bool
	// Demand is what the viewers need.
	Demand media.Demand
	// Directive is what the agent is told on uploads.
	Directive wire.UploadDirective
	// DesiredRevisions are offered to the agent.
	DesiredRevisions [wire.TopicCount]uint64
	// OnFrame receives every frame that the owner stores.
	OnFrame func(now media.Instant, delivery media.Delivery)
	// OnAgentMessage, if set, receives the agent's messages of talk-back and management.
	OnAgentMessage func(camera media.CameraID, message []byte)
	// Status is the latest that the owner has had.
	Status shard.CameraStatus

	t          testing.TB
	clusterKey wire.PrivateKey
	record     *record.Record
	now        media.Instant
	nodes      []*node // The owner and the replica.
	lastLive   media.SeriesSequences
}

// NewOwner returns the owner of a new camera whose stream key has the given ingest addresses.
func NewOwner(t testing.TB, addresses ...string) *Owner {
	const camera = 214
	o := &Owner{t: t, clusterKey: wire.NewPrivateKey(), NodeCount: 2, Demand: media.DemandWatched}
	o.Key = wire.NewStreamKey(camera, o.clusterKey.Public(), addresses)
	o.record = record.New(camera, o.Key.Private.Public())
	return o
}

// EditRecord changes the camera's record on both nodes.
func (o *Owner) EditRecord(edit func(*record.Record)) {
	o.record = o.record.Clone()
	edit(o.record)
	for _, n := range o.nodes {
		n.group.ApplyUpdate(coordinator.Update{Camera: o.Key.Camera, Record: o.record})
	}
}

// ReviewCamera reports a change of Demand, Directive or DesiredRevisions.
func (o *Owner) ReviewCamera() {
	o.ensureNodes()
	o.nodes[0].group.ReviewCameras([]media.CameraID{o.Key.Camera})
}

// GetGroup returns the owner's shards.
func (o *Owner) GetGroup() *shard.Group {
	o.ensureNodes()
	return o.nodes[0].group
}

// IsUploaded reports whether the owner knows a request of Directive to be complete.
func (o *Owner) IsUploaded(requestID uint32) bool {
	return o.nodes[0].group.IsUploaded(o.Key.Camera, requestID)
}

// AdvanceEpoch ends the session, as a takeover does.
func (o *Owner) AdvanceEpoch() { o.EditRecord(func(r *record.Record) { r.Epoch++ }) }

// RestartNodes starts the next epoch on nodes that know nothing of the earlier ones.
func (o *Owner) RestartNodes() {
	o.nodes = nil
	o.AdvanceEpoch()
}

// RotateKey replaces Key.
func (o *Owner) RotateKey() {
	o.Key.Private = wire.NewPrivateKey()
	o.EditRecord(func(r *record.Record) {
		_, err := record.RotateKey(o.ToClusterTime(o.now), o.Key.Private.Public())(r)
		assert.NoError(o.t, err)
	})
}

// SetWithheld replaces the withheld capture times, in a new epoch.
func (o *Owner) SetWithheld(times ...media.TimeRange) {
	o.EditRecord(func(r *record.Record) { r.Withheld, r.Epoch = times, r.Epoch+1 })
}

func (o *Owner) ensureNodes() {
	if o.nodes == nil {
		o.nodes = []*node{newNode(o, ownerMember), newNode(o, replicaMember)}
		o.EditRecord(func(*record.Record) {})
	}
}

// HandleDatagram queues a datagram for the next Poll. source is the caller's number for the sender's address.
func (o *Owner) HandleDatagram(now media.Instant, source uint32, datagram []byte) {
	o.ensureNodes()
	received := udpsocket.Datagram{Data: datagram, ArrivedAt: now}
	binary.BigEndian.PutUint32(received.From[:], source)
	o.nodes[0].ReceiveDatagram(&received)
}

// Poll runs both nodes until neither has input, and passes each datagram for the agent to send.
func (o *Owner) Poll(now media.Instant, send func(source uint32, datagram []byte)) {
	o.ensureNodes()
	o.now = now
	for hasInput := true; hasInput; {
		hasInput = o.pollNode(o.nodes[0], send)
		hasInput = o.pollNode(o.nodes[1], send) || hasInput
	}
	assert.Zero(o.t, o.nodes[0].group.Drops(shard.DropMalformed), "the agent sent a malformed datagram")
	for _, status := range o.nodes[0].AppendStatuses(nil, now) {
		o.Status = status
	}
}

func (o *Owner) pollNode(n *node, send func(source uint32, datagram []byte)) (hasInput bool) {
	n.published = nil
	n.ApplyEffects(n.Poll(o.now), &shard.Outputs{
		Fanout:             n,
		HandleReport:       o.handleReport,
		HandleAgentMessage: o.OnAgentMessage,
		SendDatagram:       func(to *udpsocket.Endpoint, data []byte) { send(binary.BigEndian.Uint32(to[:]), bytes.Clone(data)) },
		SendMessage: func(to mesh.NodeID, kind mesh.Kind, parts ...[]byte) bool {
			if o.IsMeshDown {
				return true
			}
			o.nodes[to-1].group.HandleMessage(n.member, kind, slices.Concat(parts...))
			hasInput = true
			return true
		},
		AppendFrame: func(frame media.Frame, epoch media.Epoch) error {
			n.group.HandleCommit([]store.Commit{{Camera: frame.Camera, Epoch: epoch, Range: frame.Sequence.ToRange()}}, nil)
			if hasInput = true; n == o.nodes[0] {
				frame.RetainPayload()
				frame.SetBuffer(nil)
				o.reportFrame(media.Delivery{Frame: frame, Live: n.published.Contains(frame.Sequence)})
			}
			return nil
		},
	})
	return hasInput || n.HasBacklog()
}

func (o *Owner) reportFrame(delivery media.Delivery) {
	if delivery.Live {
		assert.True(o.t, o.lastLive.Advance(delivery.Sequence), "live sequences must rise")
	}
	delivery.Payload = bytes.Clone(delivery.Payload)
	o.OnFrame(o.now, delivery)
}

// handleReport stands in for the control plane, which enrolls a spool and assigns its camera.
func (o *Owner) handleReport(report coordinator.Report) {
	if report.Spool == 0 {
		return
	}
	o.EditRecord(func(r *record.Record) {
		if r.AddSpool(report.Spool); !r.IsAssigned() {
			r.Configuration = record.Configuration{Epoch: r.Epoch + 1, Owner: ownerMember, Replica: replicaMember}
		}
	})
}

// ReadHello opens a Hello, for a test that answers it as no node of this release would.
func (o *Owner) ReadHello(datagram []byte) (*wire.Handshake, error) {
	return wire.NewResponder(o.clusterKey, rand.Reader).ReadHello(datagram)
}

// ToClusterTime converts an instant.
func (o *Owner) ToClusterTime(instant media.Instant) media.Timestamp {
	return o.Origin.Add(instant.Sub(0))
}
