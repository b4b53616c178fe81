// Package agenttest is the cluster's end of one camera's protocol, for tests of the agent. It runs
// the real handshake and receiver, and acknowledges each frame at once.
package agenttest

import (
	"cmp"
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/bond/receiver"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// Owner is a state machine like the agent's core. Tests set and read its exported fields.
type Owner struct {
	Key wire.StreamKey
	// Origin is the cluster time at instant zero.
	Origin   media.Timestamp
	Epoch    media.Epoch
	Refusal  wire.Refusal
	Withheld []media.TimeRange
	// Addresses are announced in each Notice.
	Addresses []string
	// LastLive is reported in each Welcome. While it is zero, each run gets a new incarnation.
	LastLive media.SeriesSequences
	// OwnerAddress and NodeCount are announced in each Welcome.
	OwnerAddress string
	NodeCount    uint8
	// Format is the newest transport format that the owner speaks.
	Format uint8
	// Demand is what the viewers need from each new session.
	Demand media.Demand
	// CheckFrame, if set, returns the reason for which a frame is refused, or zero.
	CheckFrame func(media.Frame) media.FrameRefusal
	// OnFrame receives every frame, decrypted, including repeats.
	OnFrame func(now media.Instant, delivery media.Delivery)

	Hello  wire.Hello       // the latest
	Status wire.AgentStatus // the latest, with the latest details

	t           testing.TB
	clusterKey  wire.PrivateKey
	decrypter   wire.BacklogDecrypter
	now         media.Instant
	token       wire.Token
	issuedCount uint8
	handshake   *wire.Handshake // until its session's first packet
	session     *wire.Session
	receiver    *receiver.Receiver
	delivered   []outcome
}

type outcome struct {
	sequence media.Sequence
	refusal  media.FrameRefusal
}

// NewOwner returns the owner of a new camera whose stream key has the given ingest addresses.
func NewOwner(t testing.TB, addresses ...string) *Owner {
	const camera = 214
	clusterKey := wire.NewPrivateKey()
	return &Owner{
		t: t, clusterKey: clusterKey, token: 1, Epoch: 1, Format: wire.LatestFormat, Demand: media.DemandWatched,
		Key:       wire.NewStreamKey(camera, clusterKey.Public(), addresses),
		decrypter: wire.BacklogDecrypter{Camera: camera, ClusterKey: clusterKey},
	}
}

// EndSession forgets the session, as a takeover does.
func (o *Owner) EndSession() { o.handshake, o.session, o.token = nil, nil, o.token+1 }

// HandleDatagram returns the immediate answer to datagram, or nil.
func (o *Owner) HandleDatagram(now media.Instant, datagram []byte) []byte {
	o.now = now
	header, err := wire.ParseHeader(datagram)
	switch {
	case !assert.NoError(o.t, err):
	case header.Type == wire.TypeHello:
		return o.answerHello(header, datagram)
	case o.session == nil || header.Session != o.session.ID():
		return wire.AppendReset(nil, header, wire.ResetUnknownSession, o.token)
	case header.Type == wire.TypeOwnerQuery:
		return wire.AppendOwnerReply(nil, header)
	default:
		o.handleData(datagram)
	}
	return nil
}

func (o *Owner) answerHello(header wire.Header, datagram []byte) []byte {
	if o.handshake != nil && o.handshake.Matches(datagram) {
		return o.handshake.AppendWelcome(nil, header.Path)
	}
	handshake, err := wire.NewResponder(o.clusterKey, rand.Reader).ReadHello(datagram)
	if err != nil {
		return wire.AppendReset(nil, header, wire.ResetUnknownKey, 0)
	}
	if token, _ := wire.ParseHelloToken(datagram); token != o.token {
		return wire.AppendReset(nil, header, wire.ResetStaleToken, o.token)
	}
	welcome := wire.Welcome{
		Refusal: o.Refusal, Epoch: o.Epoch, Incarnation: handshake.Hello.Incarnation,
		Withheld: o.Withheld, OwnerAddress: o.OwnerAddress, NodeCount: o.NodeCount, ClusterTime: o.ToClusterTime(o.now),
	}
	welcome.SetResumeAfter(o.LastLive)
	welcome.Format = min(handshake.Hello.Format, o.Format)
	if handshake.PublicKey != o.Key.Private.Public() {
		welcome.Refusal = wire.RefusalWrongKey
	}
	if welcome.Refusal == 0 && (welcome.Incarnation == 0 || o.LastLive == media.SeriesSequences{}) {
		welcome.Incarnation = media.NewIncarnation(o.Epoch, o.issuedCount)
		o.issuedCount++
	}
	o.handshake, o.Hello = handshake, handshake.Hello
	o.session, err = handshake.Answer(welcome)
	assert.NoError(o.t, err)
	o.receiver = receiver.New(o.now, receiver.Config{
		Camera:      o.Key.Camera,
		Budget:      receiver.NewBudget(64 << 20),
		ResumeAfter: o.LastLive,
		Deliver:     o.deliverFrame,
	})
	o.receiver.SetDemand(o.Demand)
	return handshake.AppendWelcome(nil, header.Path)
}

func (o *Owner) handleData(datagram []byte) {
	packet, err := o.session.Decrypt(nil, datagram)
	if !assert.NoError(o.t, err) || !assert.NoError(o.t, o.receiver.HandlePacket(o.now, packet)) {
		return
	}
	if o.handshake != nil {
		o.handshake, o.token = nil, o.token+1
	}
	for _, frame := range o.delivered {
		if frame.refusal != 0 {
			o.receiver.MarkRefused(o.now, frame.sequence.ToRange(), frame.refusal)
		} else {
			o.receiver.MarkDurable(o.now, frame.sequence.ToRange())
		}
	}
	o.delivered = o.delivered[:0]
	if message := o.receiver.Message(); message != nil {
		details := o.Status.Details
		o.Status, err = wire.ParseAgentStatus(message)
		o.Status.Details = cmp.Or(o.Status.Details, details)
		assert.NoError(o.t, err)
		o.receiver.SendMessage(wire.Notice{StatusSentAt: o.Status.SentAt, ClusterTime: o.ToClusterTime(o.now), Addresses: o.Addresses}.Encode())
	}
}

func (o *Owner) deliverFrame(delivery media.Delivery) {
	if delivery.Flags&media.FlagEncrypted != 0 {
		var err error
		delivery.Payload, err = o.decrypter.Decrypt(delivery.Payload)
		assert.NoError(o.t, err)
	}
	if delivery.Live {
		assert.True(o.t, o.LastLive.Advance(delivery.Sequence), "live sequences must rise")
	}
	assert.True(o.t, delivery.HasValidTrack())
	result := outcome{sequence: delivery.Sequence}
	if o.CheckFrame != nil {
		result.refusal = o.CheckFrame(delivery.Frame)
	}
	if delivery.Sequence.Series().IsBackfilled() {
		o.delivered = append(o.delivered, result)
	}
	if result.refusal == 0 {
		o.OnFrame(o.now, delivery)
	}
}

// NextDatagram returns a datagram that is due for the agent, or nil.
func (o *Owner) NextDatagram(now media.Instant) (wire.PathID, []byte) {
	if o.session == nil || o.receiver.Deadline() > now {
		return 0, nil
	}
	packet, ok := o.receiver.NextPacket(now, make([]byte, wire.MaxPlaintextSize))
	if !ok {
		return 0, nil
	}
	datagram, err := o.session.Encrypt(nil, packet)
	assert.NoError(o.t, err)
	return packet.Path, datagram
}

// ToClusterTime converts an instant.
func (o *Owner) ToClusterTime(instant media.Instant) media.Timestamp {
	return o.Origin.Add(instant.Sub(0))
}
