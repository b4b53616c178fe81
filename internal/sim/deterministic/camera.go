package deterministic

import (
	"encoding/binary"
	"time"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/wire"
)

// camera is one camera's devices, its viewer and the ground truth that the checks use.
type camera struct {
	sim           *Simulation
	id            media.CameraID
	key           wire.StreamKey
	keyGeneration uint32
	decrypter     wire.BacklogDecrypter
	agent         *agent
	// gateways is nil unless the camera is a gateway camera.
	gateways    *gatewaySet
	viewer      *viewer
	upload      uploadControl
	isCapturing bool
	// isChangingKey is set from the start of a revocation or rotation until the agent has the new key.
	isChangingKey bool
	// hasCopiedSpool is set once a second device has had a copy of the agent's spool.
	hasCopiedSpool bool
	// onPromise, if set, is called once, when a process next promises a higher epoch.
	onPromise func(*node)

	// captures is indexed by the number at the start of each payload.
	captures     []capture
	sentFrames   map[media.Sequence]*sentFrame
	acknowledged media.SequenceSet
	fencingState
	incarnations incarnationHistory
	// firstValidGeneration is one more than the last key generation whose revocation has succeeded.
	firstValidGeneration uint32
}

type capture struct {
	at      media.Instant
	track   media.Track
	payload []byte
	// acceptedEpochs lists the epochs under which a second member could accept the payload.
	acceptedEpochs []media.Epoch
	// isRequired is false for low-rate video, a clone's frame, and one that a fault on the device may have destroyed.
	isRequired bool
}

// sentFrame is the state of the world when a sequence was first sent.
type sentFrame struct {
	at         media.Instant
	sender     *agent
	agentEpoch media.Epoch
	// isRevoked is set while the frame has been sent only under a key whose revocation had succeeded.
	isRevoked bool
	// payload is nil until a viewer or a disk has shown the frame.
	payload []byte
}

func newCamera(s *Simulation, id media.CameraID) *camera {
	c := &camera{
		sim: s, id: id, keyGeneration: 1, isCapturing: true, decrypter: wire.BacklogDecrypter{Camera: id, ClusterKey: s.clusterKey},
		key: wire.StreamKey{
			Camera:    id,
			Private:   s.drawKey(),
			Cluster:   s.clusterKey.Public(),
			Addresses: []string{"balancer.test:1"},
		},
		sentFrames:   map[media.Sequence]*sentFrame{},
		fencingState: fencingState{owners: map[media.Epoch]mesh.ProcessID{}, endedAt: map[media.Epoch]media.Instant{}},
	}
	if addresses := s.listAddresses(nil, id); addresses != nil {
		c.key.Addresses = addresses
	}
	s.control.swapRecord(record.New(id, c.key.Private.Public()))
	c.agent, c.viewer = newAgent(c), newViewer(c)
	s.scheduleAfter(s.drawDuration(100*time.Millisecond, 500*time.Millisecond), c.agent.startRun)
	return c
}

// newPayload records a capture by a and returns its unique payload. A main keyframe needs several packets.
func (c *camera) newPayload(a *agent, track media.Track, isKeyframe bool) []byte {
	size := 16 + c.sim.random.IntN(200)
	if isKeyframe && track == media.TrackVideo {
		size += 1300
	}
	payload := make([]byte, size)
	binary.BigEndian.PutUint32(payload, uint32(len(c.captures)))
	payload[4+copy(payload[4:], payloadMarker)] = byte(c.id)
	binary.BigEndian.PutUint64(payload[size-8:], c.sim.random.Uint64())
	isRequired := (a == c.agent || a.gateway != nil && !a.gateway.isRevoked) && track.Series().IsBackfilled()
	c.captures = append(c.captures, capture{at: c.sim.now, track: track, payload: payload, isRequired: isRequired})
	return payload
}

// exemptCaptures stops requiring the frames captured since the given time to reach the recording.
// Those that were acknowledged are still required.
func (c *camera) exemptCaptures(since media.Instant) {
	for index := len(c.captures) - 1; index >= 0 && c.captures[index].at >= since; index-- {
		c.captures[index].isRequired = false
	}
}

func (c *camera) recordFirstSend(a *agent, sequence media.Sequence) {
	isRevoked := a.keyGeneration < c.firstValidGeneration
	if sent := c.sentFrames[sequence]; sent != nil {
		// A device with a new key uploads what was refused under its old one.
		sent.isRevoked = sent.isRevoked && isRevoked
		if a != sent.sender { // A copy of a spool has the same frames, and need not know the other device's epoch.
			sent.agentEpoch = min(sent.agentEpoch, a.highestEpoch)
		}
		return
	}
	c.sentFrames[sequence] = &sentFrame{at: c.sim.now, sender: a, agentEpoch: a.highestEpoch, isRevoked: isRevoked}
}

func (c *camera) getRecord() *record.Record { return c.sim.control.records[c.id] }
