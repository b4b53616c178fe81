// Package history holds everything that a simulation observed, and writes it as JSON Lines. The
// checker works from a History alone.
//
// It imports only media and starts no goroutine. Instant 0 is the start of warm-up, and media.Never
// stands for something that did not happen. While a simulation runs, each slice has one writer.
package history

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"example.com/fieldcam/internal/media"
)

// History is the record of one run.
type History struct {
	// Origin is the UTC time of instant 0.
	Origin media.Timestamp
	// The measured time is [WarmupEnd, CaptureEnd). End is the end of the drain.
	WarmupEnd, CaptureEnd, End media.Instant
	NodeMemoryBytes            int64

	Cameras     []*Camera
	Revocations []*Revocation
	Nodes       []*Node
	Cells       []Cell
	LinkFaults  []*LinkFault
	Alerts      []*Alert
	Consoles    []*Console
	// LacksHoldings is set if the nodes' data directories could not be read.
	LacksHoldings bool
	// SiteTrafficBytes is what the nodes of different sites sent to each other, or nil if that was not counted.
	SiteTrafficBytes *int64
	// BottleneckUtilization is nil unless an event limited the rate of the site's link or of a node's port.
	BottleneckUtilization *float64
}

// IsMeasured reports whether instant is in the measured time.
func (h *History) IsMeasured(instant media.Instant) bool {
	return h.WarmupEnd <= instant && instant < h.CaptureEnd
}

// Camera is everything that concerns one stream key.
type Camera struct {
	ID    media.CameraID
	Group string
	// IsOnDemand is set if the camera had the on_demand policy until the end of capture.
	IsOnDemand bool
	// Devices holds the camera itself, then its clones.
	Devices []*Device
	// Reconnects are the instants at which the camera's first path returned or its agent restarted.
	Reconnects    []media.Instant
	Subscriptions []*Subscription
	// Replays are those of replay events. FinalReplay is the whole recording after the drain.
	Replays         []*Replay
	FinalReplay     Replay
	FootageRequests []*FootageRequest
	SettingsChanges []*SettingsChange
	Timelines       []*Timeline
	// Holdings are recorded after the drain, and only if a timeline reported footage as unavailable or lost.
	Holdings []Holding
}

// Device is one spool and the successive agents that ran on it.
type Device struct {
	// Series holds the frames of each sequence series in capture order.
	Series   [media.SeriesCount][]Frame
	Sessions []Session
	Refusals []Refusal
	// KeyframeRequests are those that came from outside the agent.
	KeyframeRequests []media.Instant
	// UplinkBytes counts packets, with IP and UDP headers, up to the request to revoke the key.
	UplinkBytes int64
	// MeteredBytes counts, for an on_demand camera and each second until the end of capture, the packets of both
	// directions on metered paths, with IP and UDP headers.
	MeteredBytes []int32
}

// Hash is the XXH64 of a payload.
type Hash uint64

// HashPayload returns the hash of payload.
func HashPayload(payload []byte) Hash { return Hash(xxhash.Sum64(payload)) }

// Frame is one captured frame and what its agent reported about it. That of a backlog has a negative Captured.
type Frame struct {
	Captured, FirstSent, Acknowledged media.Instant
	Hash                              Hash
	// Sequence is 0 until the frame is first sent.
	Sequence   media.Sequence
	AckEpoch   media.Epoch
	Size       int32
	Track      media.Track
	IsKeyframe bool
	// CopyCount is the number of running nodes whose data directories hold the frame after the drain.
	CopyCount uint8
	// IsArchived reports whether an object in the bucket holds the frame after the drain.
	IsArchived bool
}

// IsUnderReplicated reports whether f was acknowledged, has fewer than two copies and is not archived.
func (f *Frame) IsUnderReplicated() bool {
	return f.Acknowledged != media.Never && f.CopyCount < 2 && !f.IsArchived
}

// Session is a handshake that an agent accepted.
type Session struct {
	Time  media.Instant
	Epoch media.Epoch
	// Owner is the random ID of the owner's process.
	Owner uint64
	// OwnerNode is the owner's index in History.Nodes, or -1 for a node that is not listed there.
	OwnerNode int
}

// Refusal is a handshake that the cluster refused.
type Refusal struct {
	Time   media.Instant
	Reason string
}

// Subscription is one feed of one viewer, across the viewer's reconnects.
type Subscription struct {
	Viewer    int
	IsLimited bool
	// Start is the scheduled time of the request. End is the scheduled time at which the viewer
	// closes the feed, or the end of capture. Deliveries can follow End.
	Start, End media.Instant
	// Deliveries are in the order in which the socket delivered them.
	Deliveries []Delivery
	Gaps       []Gap
	Samples    []Sample
}

// Delivery is a frame that a viewer's socket delivered.
type Delivery struct {
	Time media.Instant
	// PlayoutDelay is the time from Time until the viewer client's jitter buffer released the frame.
	PlayoutDelay time.Duration
	Sequence     media.Sequence
	Hash         Hash
	Epoch        media.Epoch
	IsKeyframe   bool
	// IsHidden is set for a video frame that the viewer client chose not to display.
	IsHidden bool
}

// Gap is a gap message that came after DeliveryCount deliveries and before the next.
type Gap struct {
	DeliveryCount int
	Range         media.SequenceRange
}

// Sample is one reading of a view's mark.
type Sample struct {
	Time   media.Instant
	IsLive bool
}

// Replay is one read of a recording through the API.
type Replay struct {
	Requested, FirstFrame media.Instant
	Range                 media.TimeRange
	Frames                []ReplayedFrame
	Gaps                  []ReplayedGap
	// Error is empty unless the read failed.
	Error string
}

// SettingsChange is one camera of a settings_change event. Applied is when the camera list first showed its revision as applied.
type SettingsChange struct{ Requested, Applied media.Instant }

// FootageRequest is one client of a footage_request event.
type FootageRequest struct {
	// Completed is the end of the first replay in which nothing of the range awaited its upload.
	Requested, Completed media.Instant
	// Bound is the least time in which the camera's links could carry the footage beside its live video.
	Bound time.Duration
	// Replay is the client's last replay. Its Range is the requested one.
	Replay Replay
}

// ReplayedFrame is a frame that a replay returned.
type ReplayedFrame struct {
	Sequence    media.Sequence
	Hash        Hash
	CaptureTime media.Timestamp
	IsKeyframe  bool
	// IsEstimated is the frame's flag, and UncertaintyMs its stated bound on the error of CaptureTime.
	IsEstimated   bool
	UncertaintyMs uint32
}

// ReplayedGap is a range for which a replay reported no frames of Track.
type ReplayedGap struct {
	media.TimeRange
	Reason string
	Track  media.Track
}

// Revocation is one key_revoke event.
type Revocation struct {
	Cameras              []media.CameraID
	Requested, Succeeded media.Instant
}

// Node is what happened to the successive processes of one node.
type Node struct {
	Site         int
	Faults       []Fault
	Crashes      []Crash
	PeakRSSBytes int64
	// CPUTime covers the measured time.
	CPUTime time.Duration
	// FinalCPUTime covers the measured time's last FinalWindow. It is 0 for a node that was not running at its end.
	FinalCPUTime time.Duration
}

// Cell is the use of one shared uplink in the measured time.
type Cell struct {
	Name        string
	Utilization float64
}

// FinalWindow is the end of the measured time in which the nodes' CPU times are compared.
const FinalWindow = 5 * time.Second

// LinkFault is a site_link event.
type LinkFault struct {
	Sites      [2]int
	Start, End media.Instant
}

// Fault is a node event. That of a site has the same Start on all its nodes. The time before a node_add
// event is a fault of that type.
type Fault struct {
	Type       string
	Start, End media.Instant
	// Recovered is when the node first passed its readiness check after End.
	Recovered media.Instant
	// IsSiteWide is set if the event named the node's site.
	IsSiteWide bool
	// IsNodeUnknown is set for an operator's fault that may have hit any node. It is listed for node 0.
	IsNodeUnknown bool
	// Disk is the scenario's disk option, or empty for a manual fault.
	Disk string
	// BytesPerSecond is the rate limit of the node's port, or zero.
	BytesPerSecond float64
}

// Crash is an exit that no event asked for.
type Crash struct {
	Reason string
}
