package wire

import (
	"hash/crc32"
	"time"

	"example.com/fieldcam/internal/media"
)

// MaxRequests is the longest UploadDirective.Requests. It keeps a Notice within one datagram.
const MaxRequests = 24

// UploadPolicy says when an agent uploads over metered modems. The zero value uploads all footage at once.
type UploadPolicy struct {
	// IsOnDemand defers the footage that nobody watches or requests.
	IsOnDemand bool `cbor:"1,keyasint,omitempty"`
	// UploadWithin is the age from which deferred footage is uploaded. Zero means no limit.
	UploadWithin time.Duration `cbor:"2,keyasint,omitempty"`
	// ModemBudgetBytes is each metered modem's allowance for a calendar month in UTC. Zero means no limit.
	// A budget in the agent's configuration replaces it.
	ModemBudgetBytes int64 `cbor:"3,keyasint,omitempty"`
}

// FootageRequest asks for the capture times from Start until End, from the keyframe before Start. End may be in the future.
type FootageRequest struct {
	_ struct{} `cbor:",toarray"`
	// ID is zero for a request whose progress is not reported.
	ID         uint32
	Start, End media.Timestamp
}

// UploadDirective is the owner's complete instruction on uploads. It replaces the previous one. The owner repeats it
// until a status has its checksum.
type UploadDirective struct {
	Policy UploadPolicy `cbor:"1,keyasint"`
	// Requests has the highest priority first.
	Requests []FootageRequest `cbor:"2,keyasint,omitempty"`
	// Checksum is the owner's result of ComputeChecksum. The agent echoes it, since it may not know every field.
	Checksum uint32 `cbor:"3,keyasint,omitempty"`
}

// ComputeChecksum covers the other fields of d. It never returns zero.
func (d UploadDirective) ComputeChecksum() uint32 {
	d.Checksum = 0
	return max(crc32.ChecksumIEEE(encodeCBOR(d)), 1)
}

// DeferralReason says why an agent keeps unwatched footage off its metered modems. Zero means that it does not.
type DeferralReason uint8

// Reasons for a deferral.
const (
	// DeferralPolicy means UploadPolicy.IsOnDemand.
	DeferralPolicy DeferralReason = iota + 1
	// DeferralBudget means that every modem that works is past its monthly budget.
	DeferralBudget
)

// String returns the name of r in the API, which is empty for zero and for an unknown value.
func (r DeferralReason) String() string {
	return map[DeferralReason]string{DeferralPolicy: "policy", DeferralBudget: "budget"}[r]
}

// OverrideReason says why deferred footage is uploaded over metered modems all the same. Zero means that it is not.
type OverrideReason uint8

// Reasons for an override, in rising order of precedence.
const (
	// OverrideAge uploads the footage that is older than UploadPolicy.UploadWithin.
	OverrideAge OverrideReason = iota + 1
	// OverrideSpoolHalfFull uploads everything, until the spool is well below half full.
	OverrideSpoolHalfFull
	// OverrideDiskFailing uploads everything, and new footage live.
	OverrideDiskFailing
	// OverrideUploadOnly uploads everything, because the agent was started for that.
	OverrideUploadOnly
)

// String returns the name of r in the API, which is empty for zero and for an unknown value.
func (r OverrideReason) String() string {
	return map[OverrideReason]string{
		OverrideAge: "upload_within", OverrideSpoolHalfFull: "spool_half_full", OverrideDiskFailing: "disk_failing", OverrideUploadOnly: "upload_only",
	}[r]
}

// RequestState is the stage of a FootageRequest on the agent.
type RequestState uint8

// Stages of a request.
const (
	// RequestSearching lasts until the agent has found the request's frames in its spool.
	RequestSearching RequestState = iota
	RequestUploading
	// RequestComplete means that every frame of the request that the spool had has a durable acknowledgement.
	RequestComplete
	// RequestBlocked means that the only frames left are withheld, refused or unreadable.
	RequestBlocked
)

// RequestProgress describes one FootageRequest. The sizes are estimates, and cover all spooled series.
type RequestProgress struct {
	_     struct{} `cbor:",toarray"`
	ID    uint32
	State RequestState
	// RemainingKiB has no durable acknowledgement. TotalKiB is its highest value in this run.
	RemainingKiB, TotalKiB uint32
}

// ModemBudget is a modem's traffic in the current month, of all cameras of its vehicle, in both directions and with IP and UDP headers.
type ModemBudget struct {
	_         struct{} `cbor:",toarray"`
	UsedBytes int64
	// LimitBytes is zero if the modem has no budget.
	LimitBytes int64
}

// IsExhausted reports whether the modem is past its budget.
func (b ModemBudget) IsExhausted() bool { return b.LimitBytes > 0 && b.UsedBytes >= b.LimitBytes }

// HasRecentVideo reports whether the source gave a picture in the last few seconds. An idle agent reports each change of this at once.
func (s *AgentStatus) HasRecentVideo() bool {
	const staleCaptureSeconds = 3
	return s.CaptureAgeSeconds < staleCaptureSeconds
}

// UploadStatus says how an agent follows its UploadDirective.
type UploadStatus struct {
	// DirectiveChecksum is that of the latest directive of this run, or zero.
	DirectiveChecksum uint32         `cbor:"1,keyasint,omitempty"`
	Deferral          DeferralReason `cbor:"2,keyasint,omitempty"`
	Override          OverrideReason `cbor:"3,keyasint,omitempty"`
	// IsIdle says that the agent has nothing to send. It then sends a Heartbeat every HeartbeatInterval, and a status only every
	// IdleStatusInterval and when its state changes.
	IsIdle bool `cbor:"4,keyasint,omitempty"`
	// Requests lists the directive's requests that have an ID, in its order. A status that is too large omits the last ones.
	Requests []RequestProgress `cbor:"5,keyasint,omitempty"`
	// RequestKbps is the rate at which requested footage is being sent.
	RequestKbps uint32 `cbor:"6,keyasint,omitempty"`
	// Budgets is indexed like AgentStatus.Modems. It is nil if no modem has a budget.
	Budgets []ModemBudget `cbor:"7,keyasint,omitempty"`
}
