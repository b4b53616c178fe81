package directory

import (
	"cmp"

	"github.com/fxamacker/cbor/v2"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/index"
	"example.com/fieldcam/internal/ingest/shard"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// Status is what a camera's owners last knew of it.
type Status = shard.CameraStatus

// partKind names one part of a status. Each part is replicated by itself, so an unchanged one is not sent, and one that a
// camera's new owner lacks keeps its value.
type partKind uint8

const (
	partContact partKind = iota
	partPosition
	partAgent
	partDetails
	// partHeartbeat belongs to a node. The kinds before it belong to a camera.
	partHeartbeat
)

// partKey has the ID of a camera or a node above a partKind.
type partKey uint64

func newPartKey[ID media.CameraID | mesh.NodeID](id ID, kind partKind) partKey {
	return partKey(id)<<8 | partKey(kind)
}

func (k partKey) getKind() partKind         { return partKind(k) }
func (k partKey) getCamera() media.CameraID { return media.CameraID(k >> 8) }
func (k partKey) getNode() mesh.NodeID      { return mesh.NodeID(k >> 8) }

// part is an immutable value of the replicated table. Its key's kind decides which fields it has.
type part struct {
	// Time is Status.LastContact, PositionTime or AgentReportedAt, or the cluster time of a heartbeat.
	Time media.Timestamp
	// Process made the part, as its publication number Sequence, for a session of Epoch. All are zero for a part from the file.
	Process  mesh.ProcessID
	Sequence uint32
	Epoch    media.Epoch

	Connected, Provisional bool
	LastVideo              media.Timestamp
	Spool                  media.SpoolID
	// Run is that of the session in a partContact, and that of the report in a partAgent or partDetails.
	Run media.RunID

	Position []byte
	// Modems is Agent.Modems in CBOR. It is half of a report, and is decoded only for a request that needs it.
	Modems []byte
	partBody
}

type partEntry = index.Entry[partKey, *part]

// Report is what a node knows of its subcluster, for the nodes of the others.
type Report struct {
	Subcluster control.SubclusterID `cbor:"1,keyasint"`
	// Rank orders the reports of one subcluster. The highest is used.
	Rank int    `cbor:"2,keyasint"`
	Data []byte `cbor:"3,keyasint"`
	// IsOutdated is set in an Overview if no node of the subcluster is heard.
	IsOutdated bool `cbor:"4,keyasint,omitempty"`
}

// supersedes orders the parts of one process by publication, and others by epoch and then by time: a former owner that
// resumes after a pause takes the packets in its socket for new ones. A time that a backward step of cluster time
// has left in the future is the oldest, because it would hide every later report.
func (p *part) supersedes(stored *part, getClusterTime func() media.Timestamp) bool {
	if p.Process == stored.Process && p.Sequence != stored.Sequence {
		return p.Sequence > stored.Sequence
	}
	if p.Epoch != 0 && stored.Epoch != 0 && p.Epoch != stored.Epoch {
		return p.Epoch > stored.Epoch
	}
	now := getClusterTime()
	if isInFuture := p.isInFuture(now); isInFuture != stored.isInFuture(now) {
		return !isInFuture
	}
	return cmp.Or(cmp.Compare(p.Time, stored.Time), cmp.Compare(p.Process, stored.Process)) > 0
}

func (p *part) isInFuture(now media.Timestamp) bool { return p.Time.Sub(now) > shard.ConnectedTimeout }

// cameraParts holds one camera's parts by kind.
type cameraParts [partHeartbeat]*part

// joinStatus is the inverse of appendChangedParts, except for the modems.
func (p *cameraParts) joinStatus(camera media.CameraID) Status {
	status := Status{Camera: camera}
	if contact := p[partContact]; contact != nil {
		status.Connected, status.LastContact, status.LastVideo = contact.Connected, contact.Time, contact.LastVideo
		status.Run, status.Spool, status.Provisional = contact.Run, contact.Spool, contact.Provisional
	}
	if fix := p[partPosition]; fix != nil {
		if position, err := media.ParsePosition(fix.Position); err == nil {
			status.Position, status.PositionTime = position, fix.Time
		}
	}
	if report := p[partAgent]; report != nil && report.Agent != nil {
		status.Agent, status.AgentReportedAt = *report.Agent, report.Time
		status.Agent.Details = p.getDetails()
	}
	return status
}

// decodeModems returns the modems of the latest report.
func (p *cameraParts) decodeModems() (modems []wire.ModemStatus) {
	if report := p[partAgent]; report == nil || len(report.Modems) == 0 || cbor.Unmarshal(report.Modems, &modems) != nil {
		return nil
	}
	return modems
}

// getDetails returns the details of the run that made the latest report, or nil.
func (p *cameraParts) getDetails() *wire.AgentDetails {
	if report, details := p[partAgent], p[partDetails]; report != nil && details != nil && details.Run == report.Run {
		return details.Details
	}
	return nil
}
