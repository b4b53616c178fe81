package recording

import (
	"errors"
	"maps"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

var (
	// ErrInvalidArgument is wrapped by every error that the caller's input causes.
	ErrInvalidArgument = errors.New("invalid argument")
	// ErrNotFound is wrapped when the named legal hold does not exist.
	ErrNotFound = errors.New("not found")
	// ErrBusy is wrapped when this node already runs its maximum number of replays or exports.
	ErrBusy = errors.New("too many concurrent requests")
	// ErrUnavailable is wrapped when the nodes that a complete answer needs do not respond.
	ErrUnavailable = errors.New("recordings are unavailable")
)

// State says whether a time range is recorded, or why it is not.
type State string

const (
	// StateSaved marks video that can be replayed.
	StateSaved State = "saved"
	// StateLowRate marks a range that has low-rate video and no main video, if both series were requested.
	StateLowRate State = "low_rate"
	// StateLost marks footage that was captured and is gone.
	StateLost State = "lost"
	// StateNeverConnected marks the time since the registration of a camera that has never connected.
	StateNeverConnected State = "never_connected"
	// StateUnknown marks a range without footage for which nothing proves a reason.
	StateUnknown State = "unknown"
	// StateNotUploaded marks a range whose frames, if there are any, are still on the camera.
	StateNotUploaded State = "not_uploaded"
	// StateNeverCaptured marks a range in which the camera produced no video.
	StateNeverCaptured State = "never_captured"
	// StateExpired marks a range that is past its retention period.
	StateExpired State = "expired"
	// StateUnavailable marks a range whose content is unknown, because nodes that may hold it are
	// unreachable or have a failed disk.
	StateUnavailable State = "unavailable"
)

// mayBeDeleted says of every State whether its footage can have been recorded and be gone.
var mayBeDeleted = map[State]bool{
	StateExpired: true, StateLost: true, StateUnavailable: true,
	StateSaved: false, StateLowRate: false, StateNotUploaded: false, StateNeverCaptured: false, StateNeverConnected: false, StateUnknown: false,
}

// ListStates returns every State.
func ListStates() []State { return slices.Sorted(maps.Keys(mayBeDeleted)) }

// Interval is a time range of one camera with a single State.
type Interval struct {
	media.TimeRange
	State State `json:"state" cbor:"3,keyasint"`
}

// Item is one element of a replay: a gap if Gap is not nil, otherwise a frame.
type Item struct {
	Frame media.Frame
	Gap   *Interval
	// GapTrack is the track that Gap describes.
	GapTrack media.Track
}

// Area is a latitude and longitude box.
type Area = store.Area

// Fix is a recorded position.
type Fix = store.Fix

// Sighting summarizes one camera's fixes inside an Area.
type Sighting = store.Sighting

// Hold is a legal hold: its footage outlasts retention. One case may have several holds.
type Hold struct {
	// ID, CreatedAt, IntactFrom and IntactTimes are assigned by AddHold.
	ID         string           `json:"id"`
	CaseNumber string           `json:"case_number"`
	Cameras    []media.CameraID `json:"cameras"`
	media.TimeRange
	Note      string          `json:"note"`
	CreatedBy string          `json:"created_by"`
	CreatedAt media.Timestamp `json:"created_at"`
	// IntactFrom is the capture time from which nothing had expired at CreatedAt. Zero means CreatedAt.
	IntactFrom media.Timestamp `json:"intact_from,omitzero"`
	// IntactTimes has, for each camera of which earlier footage had not expired either, all such times within the hold.
	IntactTimes map[media.CameraID][]media.TimeRange `json:"intact_times,omitempty"`
}

// RetentionRule deletes the footage of a camera group once it is older than Period.
type RetentionRule struct {
	Group  string        `json:"group"`
	Period time.Duration `json:"period_ns"`
}

// Status is the state of a subcluster's recordings as one of its nodes last computed it, or the result of MergeStatuses.
type Status struct {
	// CheckedAt is the time up to which stored frames were compared. It is zero until then.
	CheckedAt media.Timestamp `json:"checked_at"`
	// RepairComplete is set when every frame that a running node stored before CheckedAt has two
	// copies on running nodes that are not draining, and no node has since stopped, restarted or
	// begun to drain.
	RepairComplete bool `json:"repair_complete"`
	// UnderReplicatedBytes estimates the footage with fewer than two such copies.
	UnderReplicatedBytes int64 `json:"under_replicated_bytes"`
	// DeferredBytes is the part of UnderReplicatedBytes that waits for a lost domain, since new video needs the free space.
	DeferredBytes int64 `json:"deferred_bytes,omitempty"`
	// SingleDomainBytes estimates the footage whose two copies are in one of several failure domains.
	SingleDomainBytes int64 `json:"single_domain_bytes,omitempty"`
	// UnavailableBytes estimates the footage that was seen earlier and is on no running node. It
	// omits what was already missing when this node started.
	UnavailableBytes int64 `json:"unavailable_bytes"`
	// RepairProgress is the repaired share, 0 to 1, of the peak of UnderReplicatedBytes.
	RepairProgress float64 `json:"repair_progress"`
	// DaysLeft is the time until the disks are full at the recent net growth rate. It is nil when
	// the recordings do not grow.
	DaysLeft *float64     `json:"days_left"`
	Nodes    []NodeStatus `json:"nodes"`
	// DeletionPause is a sentence that says why expired footage is kept until ResumeDeletion, or "".
	DeletionPause string `json:"deletion_pause,omitempty"`
	// Archive is nil if no node has an archive and the cluster never had one.
	Archive *ArchiveStatus `json:"archive,omitempty"`
}

// NodeStatus is the storage state of one node. For an unreachable node it is the last known one.
type NodeStatus struct {
	Node      uint16             `json:"node"`
	Reachable bool               `json:"reachable"`
	Disks     []store.DiskStatus `json:"disks"`
	// Evacuated is set when the node is out of service or unreachable and all of its footage has two
	// copies on other nodes or a verified object, so that removing it loses no copy.
	Evacuated bool `json:"evacuated"`
	// EvacuationBlocker is a clause that says why such a node is not Evacuated. IsEvacuationStuck is set if repair cannot change that.
	EvacuationBlocker string `json:"evacuation_blocker,omitempty"`
	IsEvacuationStuck bool   `json:"evacuation_stuck,omitempty"`
}
