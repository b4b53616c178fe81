package directory

import (
	"time"

	"github.com/fxamacker/cbor/v2"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/media"
)

// contactResolution is the advance of LastContact that is published by itself.
const contactResolution = 900 * time.Millisecond

// publisher turns the statuses of this process's shards into the parts that have changed. It does no I/O.
type publisher struct {
	process  mesh.ProcessID
	sequence uint32
	// published has the values of the last published parts of each camera that the shards list.
	published map[media.CameraID]*publishedStatus
}

type publishedStatus struct {
	Status
	// sequence is that of the last collectChanges that listed the camera.
	sequence uint32
}

// collectChanges takes all statuses of the shards. A camera that they no longer list is disconnected, and its keys are released.
func (p *publisher) collectChanges(statuses []Status) (changed []partEntry, released []partKey) {
	p.sequence++
	for index := range statuses {
		status := &statuses[index]
		previous := p.published[status.Camera]
		if previous == nil {
			previous = &publishedStatus{}
			p.published[status.Camera] = previous
		}
		previous.sequence = p.sequence
		changed = p.appendChangedParts(changed, status, &previous.Status)
	}
	for camera, previous := range p.published {
		if previous.sequence != p.sequence {
			final := previous.Status
			final.Connected = false
			changed, released = p.appendChangedParts(changed, &final, &previous.Status), appendPartKeys(released, camera)
			delete(p.published, camera)
		}
	}
	return changed, released
}

func appendPartKeys(keys []partKey, camera media.CameraID) []partKey {
	for kind := range partHeartbeat {
		keys = append(keys, newPartKey(camera, kind))
	}
	return keys
}

// appendChangedParts appends the parts in which status differs from published, and copies those to published.
func (p *publisher) appendChangedParts(entries []partEntry, status, published *Status) []partEntry {
	appendPart := func(kind partKind, value part) {
		if value.Process, value.Sequence = p.process, p.sequence; kind != partPosition { // A position has its capture time.
			value.Epoch = status.Epoch
		}
		entries = append(entries, partEntry{Key: newPartKey(status.Camera, kind), Value: &value})
	}
	if hasContactChanged(status, published) {
		appendPart(partContact, part{
			Time: status.LastContact, Connected: status.Connected, LastVideo: status.LastVideo,
			Run: status.Run, Spool: status.Spool, Provisional: status.Provisional,
		})
		published.Camera, published.Connected, published.Epoch = status.Camera, status.Connected, status.Epoch
		published.LastContact, published.LastVideo = status.LastContact, status.LastVideo
		published.Run, published.Spool, published.Provisional = status.Run, status.Spool, status.Provisional
	}
	if status.PositionTime != published.PositionTime {
		appendPart(partPosition, part{Time: status.PositionTime, Position: status.Position.Append(nil)})
		published.PositionTime = status.PositionTime
	}
	if status.AgentReportedAt != published.AgentReportedAt {
		agent, run := status.Agent, status.Run
		if details := agent.Details; details != nil {
			if run = details.Run; details != published.Agent.Details {
				appendPart(partDetails, part{Time: status.AgentReportedAt, Run: run, partBody: partBody{Details: details}})
			}
		}
		published.AgentReportedAt, published.Agent.Details = status.AgentReportedAt, agent.Details
		modems, _ := cbor.Marshal(agent.Modems) // It has only strings and numbers.
		agent.Fix, agent.Details, agent.Modems = nil, nil, nil
		appendPart(partAgent, part{Time: status.AgentReportedAt, Run: run, Modems: modems, partBody: partBody{Agent: &agent}})
	}
	return entries
}

func hasContactChanged(status, published *Status) bool {
	return status.Connected != published.Connected || status.Provisional != published.Provisional || status.Epoch != published.Epoch ||
		status.Run != published.Run || status.Spool != published.Spool || hasRecentVideo(status) != hasRecentVideo(published) ||
		status.LastContact.Sub(published.LastContact).Abs() >= contactResolution
}
