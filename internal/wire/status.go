package wire

import (
	"slices"
	"strings"
	"time"

	"example.com/fieldcam/internal/media"
)

// MaxStatusSize is the largest encoded AgentStatus. It leaves room in one datagram for the transport's header.
const MaxStatusSize = BasePlaintextSize - 24

// ModemStatus describes one path as the agent sees it.
type ModemStatus struct {
	// Name is at most 32 bytes.
	Name         string  `json:"name" cbor:"1,keyasint,omitempty"`
	State        string  `json:"state" cbor:"2,keyasint,omitempty"`
	RateKbps     uint32  `json:"rate_kbps" cbor:"3,keyasint,omitempty"`
	EstimateKbps uint32  `json:"estimate_kbps" cbor:"4,keyasint,omitempty"`
	RTTMs        uint32  `json:"rtt_ms" cbor:"5,keyasint,omitempty"`
	Loss         float32 `json:"loss" cbor:"6,keyasint,omitempty"`
	// Transport is that of the route that last carried the path's data.
	Transport Transport `json:"transport" cbor:"7,keyasint,omitempty"`
}

// AgentStatus goes from the agent to the owner about once a second, unless UploadStatus.IsIdle is set.
type AgentStatus struct {
	// SentAt is the agent's monotonic time. A Notice echoes it.
	SentAt            media.Instant `json:"-" cbor:"1,keyasint,omitempty"`
	Modems            []ModemStatus `json:"modems" cbor:"2,keyasint,omitempty"`
	BitrateTargetKbps uint32        `json:"bitrate_target_kbps" cbor:"3,keyasint,omitempty"`
	// BacklogBytes and BacklogFrames count spooled frames with no durable acknowledgement.
	BacklogBytes  uint64 `json:"backlog_bytes" cbor:"4,keyasint,omitempty"`
	BacklogFrames uint64 `json:"backlog_frames" cbor:"5,keyasint,omitempty"`
	// Pending covers the capture times of the backlog in at most MaxRanges ranges.
	Pending   []media.TimeRange `json:"pending" cbor:"6,keyasint,omitempty"`
	SpoolFull bool              `json:"spool_full" cbor:"7,keyasint,omitempty"`
	// LostFrames counts captured frames that the spool could not keep: this run's, and those that earlier runs left unreported.
	LostFrames uint64 `json:"lost_frames" cbor:"8,keyasint,omitempty"`
	// RefusedFrames counts frames that the cluster refused and the spool keeps.
	RefusedFrames uint64 `json:"refused_frames" cbor:"9,keyasint,omitempty"`
	// CaptureAgeSeconds is the time since the newest frame of main video was captured, or since the start of the run if
	// there is none, rounded down. It is valid only from an agent that sends Details.
	CaptureAgeSeconds uint32 `json:"capture_age_s" cbor:"10,keyasint,omitempty"`
	// CaptureKbps is the rate at which the sources produce frames that are spooled.
	CaptureKbps uint32 `json:"capture_kbps" cbor:"11,keyasint,omitempty"`
	// ShortOfCapacity is set while the paths carry less than the live stream, and LowRate while low-rate video replaces main video.
	ShortOfCapacity bool `json:"short_of_capacity" cbor:"12,keyasint,omitempty"`
	LowRate         bool `json:"low_rate" cbor:"13,keyasint,omitempty"`
	// CapacityKbps is the estimated capacity of all paths.
	CapacityKbps uint32 `json:"capacity_kbps" cbor:"17,keyasint,omitempty"`
	// RateLimitKbps is the RateLimit that the agent applies, or zero.
	RateLimitKbps uint32 `json:"rate_limit_kbps" cbor:"14,keyasint,omitempty"`
	// LowKbps is the rate of the low-rate video, or zero if there is none.
	LowKbps uint32 `json:"-" cbor:"20,keyasint,omitempty"`
	// BacklogUrgent says that the agent applies RateLimit.UrgentKbps.
	BacklogUrgent bool `json:"-" cbor:"21,keyasint,omitempty"`
	// SpoolFreeMiB is the camera's part of the free space in its vehicle's spool, rounded up. Zero means unknown or full.
	SpoolFreeMiB uint32 `json:"-" cbor:"22,keyasint,omitempty"`
	// Epoch is the session's, from the Welcome or a later Notice. An agent that ignores Notice.Epoch omits it.
	Epoch media.Epoch `json:"-" cbor:"23,keyasint,omitempty"`
	// Fix is the newest GPS fix of this run, or nil.
	Fix *Fix `json:"-" cbor:"15,keyasint,omitempty"`
	// Details is nil in most statuses; the receiver keeps the previous ones.
	Details *AgentDetails `json:"-" cbor:"16,keyasint,omitempty"`
	// Upload is nil if the agent cannot follow an UploadDirective.
	Upload *UploadStatus `json:"-" cbor:"24,keyasint,omitempty"`
	// HasSourceEnded says that the agent runs in a gateway, and that the camera has no source there.
	HasSourceEnded bool `json:"-" cbor:"25,keyasint,omitempty"`
}

// Fix is a GPS fix.
type Fix struct {
	_ struct{} `cbor:",toarray"`
	// Time is the capture time, in cluster time.
	Time media.Timestamp
	// Position is for media.ParsePosition.
	Position []byte
}

// AgentDetails is the part of the status that is sent at the start of a session, when an error changes, and about every 10 s.
type AgentDetails struct {
	// Version is at most 32 bytes.
	Version string `cbor:"1,keyasint,omitempty"`
	// SourceError is why the main source delivers no video, and LowSourceError likewise for the low-rate source.
	SourceError    string `cbor:"2,keyasint,omitempty"`
	LowSourceError string `cbor:"3,keyasint,omitempty"`
	// An agent changes Run whenever the counters in Usage restart at zero, as after a change of its modems. The owner moves that value
	// to UsageRun, and sets Run to that of the session.
	Run      media.RunID `cbor:"4,keyasint,omitempty"`
	UsageRun media.RunID `cbor:"-"`
	// Usage is indexed like AgentStatus.Modems.
	Usage []ModemUsage `cbor:"5,keyasint,omitempty"`
	// OrphanedBacklogs belong to cameras that have a spool on this device and are no longer configured there.
	OrphanedBacklogs []OrphanedBacklog `cbor:"6,keyasint,omitempty"`
	// AudioError is why the recorded sound is wrong.
	AudioError string `cbor:"7,keyasint,omitempty"`
	// IsDelayUnknown says that nothing bounds the delay between the camera and this agent, which runs in a gateway.
	IsDelayUnknown bool `cbor:"8,keyasint,omitempty"`
	// SpoolError is why the disk of the spool fails.
	SpoolError string `cbor:"12,keyasint,omitempty"`
	// HasReport says that the agent sends a Report in this session.
	HasReport bool `cbor:"9,keyasint,omitempty"`
	// The owner sets IsManageable from Hello.AcceptsManagement, and Report to the session's latest one.
	IsManageable bool    `cbor:"10,keyasint,omitempty"`
	Report       *Report `cbor:"11,keyasint,omitempty"`
}

// OrphanedBacklog is a backlog that no agent uploads.
type OrphanedBacklog struct {
	_      struct{} `cbor:",toarray"`
	Camera media.CameraID
	Bytes  int64
	Spool  media.SpoolID
}

// ModemUsage counts one camera's bytes on one modem since the start of its run, with IP and UDP headers.
type ModemUsage struct {
	_             struct{} `cbor:",toarray"`
	SentBytes     uint64
	ReceivedBytes uint64
	Unmetered     bool
}

// RateLimit asks an agent to send at most Kbps on its metered paths for Duration from the arrival of its Notice.
// It replaces any earlier limit, so a Duration of zero ends one.
type RateLimit struct {
	Kbps     uint32        `cbor:"1,keyasint,omitempty"`
	Duration time.Duration `cbor:"2,keyasint,omitempty"`
	// UrgentKbps replaces Kbps from a backlog of a tenth of the spool. It is an equal share of the capacity that watched
	// low-rate video leaves. Zero in either means no limit.
	UrgentKbps uint32 `cbor:"3,keyasint,omitempty"`
	// CoversWatched keeps the limit on the camera's backfill while it is watched. Its live video is never limited then.
	CoversWatched bool `cbor:"4,keyasint,omitempty"`
	// ForcesLowRate makes a watched camera send low-rate video in place of main video, if its viewers can take that.
	ForcesLowRate bool `cbor:"5,keyasint,omitempty"`
	// ExemptPaths has bit i set if path i avoids the bottleneck.
	ExemptPaths uint8 `cbor:"6,keyasint,omitempty"`
}

// Notice goes from the owner to the agent in answer to a session's first AgentStatus, and about
// every 10 s after that.
type Notice struct {
	// StatusSentAt echoes AgentStatus.SentAt. ClusterTime was read between that instant and the
	// arrival of this Notice.
	StatusSentAt    media.Instant   `cbor:"1,keyasint,omitempty"`
	ClusterTime     media.Timestamp `cbor:"2,keyasint,omitempty"`
	TimeUncertainty time.Duration   `cbor:"3,keyasint,omitempty"`
	// Addresses are the cluster's current ingest addresses, as host:port.
	Addresses    []string     `cbor:"4,keyasint,omitempty"`
	Alternatives Alternatives `cbor:"20,keyasint,omitempty"`
	// RateLimit may also be sent alone, in a Notice whose ClusterTime is zero.
	RateLimit *RateLimit `cbor:"5,keyasint,omitempty"`
	// Epoch, if not zero, is a later epoch of the same owner in which the session continues.
	Epoch media.Epoch `cbor:"6,keyasint,omitempty"`
	// NoQuorum says that the owner has no quorum, so other nodes may have started a later epoch.
	NoQuorum bool `cbor:"7,keyasint,omitempty"`
	// Upload is set while the agent's status shows another directive.
	Upload *UploadDirective `cbor:"8,keyasint,omitempty"`
}

// Encode returns the CBOR form of s. Until that fits MaxStatusSize, it shortens the error texts, the list of orphaned backlogs,
// the list of requests and the list of pending ranges, in that order.
func (s AgentStatus) Encode() []byte {
	data := encodeCBOR(s)
	if len(data) > MaxStatusSize && s.Details != nil {
		s.Details = new(*s.Details)
		for _, text := range []*string{&s.Details.SpoolError, &s.Details.AudioError, &s.Details.LowSourceError, &s.Details.SourceError} {
			excess := min(max(len(data)-MaxStatusSize, 0), len(*text))
			*text = strings.ToValidUTF8((*text)[:len(*text)-excess], "")
			data = encodeCBOR(s)
		}
	}
	for len(data) > MaxStatusSize && s.removeListEntry() {
		data = encodeCBOR(s)
	}
	return data
}

// removeListEntry reports whether it could shorten a list of s. It modifies nothing that s shares with its copies.
func (s *AgentStatus) removeListEntry() bool {
	switch last := len(s.Pending) - 1; {
	case s.Details != nil && len(s.Details.OrphanedBacklogs) > 0:
		s.Details = new(*s.Details)
		s.Details.OrphanedBacklogs = s.Details.OrphanedBacklogs[1:]
	case s.Upload != nil && len(s.Upload.Requests) > 1:
		s.Upload = new(*s.Upload)
		s.Upload.Requests = s.Upload.Requests[:len(s.Upload.Requests)-1]
	case last > 0:
		merged := media.TimeRange{Start: min(s.Pending[last-1].Start, s.Pending[last].Start), End: max(s.Pending[last-1].End, s.Pending[last].End)}
		s.Pending = append(slices.Clip(s.Pending[:last-1]), merged)
	default:
		return false
	}
	return true
}

// Encode returns the CBOR form of n.
func (n Notice) Encode() []byte { return encodeCBOR(n) }

// ParseAgentStatus decodes the result of AgentStatus.Encode.
func ParseAgentStatus(data []byte) (AgentStatus, error) {
	// The limit of 64 TiB keeps the sum over all cameras within the API's signed integers.
	const maxBacklogBytes = 1 << 46
	status, err := decodeCBOR[AgentStatus](data)
	status.BacklogBytes = min(status.BacklogBytes, maxBacklogBytes)
	if upload := status.Upload; upload != nil && (len(upload.Budgets) != len(status.Modems) || len(upload.Budgets) == 0) {
		upload.Budgets = nil
	}
	if status.Details != nil {
		for index, backlog := range status.Details.OrphanedBacklogs {
			status.Details.OrphanedBacklogs[index].Bytes = min(max(backlog.Bytes, 0), maxBacklogBytes)
		}
	}
	return status, err
}

// ParseNotice decodes the result of Notice.Encode.
func ParseNotice(data []byte) (Notice, error) { return decodeCBOR[Notice](data) }
