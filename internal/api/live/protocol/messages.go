// Package protocol defines the live viewing protocol, for the WebSocket handler and the Go client.
// docs/viewer-protocol.md describes it.
//
// It imports media and the record framing of replaystream, and starts no goroutine.
package protocol

import (
	"time"

	"example.com/fieldcam/internal/media"
)

const (
	// Name is the WebSocket subprotocol. It carries the format version.
	Name = "fieldcam.live.v2"
	// NameV1 is the subset of Name without further tracks and RequestUpdate.
	NameV1 = "fieldcam.live.v1"
	// HeartbeatInterval is the longest time for which a working node sends nothing.
	HeartbeatInterval = 100 * time.Millisecond
	// StandbyInterval replaces it on a connection that stands by.
	StandbyInterval = time.Second
	// MaxRoundTrip is the longest round trip that windows and timeouts follow.
	MaxRoundTrip = time.Second
	// MaxSubscriptions limits the open feeds of one connection.
	MaxSubscriptions = 256
	// MaxRequestSize limits a Request, in bytes.
	MaxRequestSize = 1 << 10
	// MaxMessageSize limits a message from the node, so that it fits one TLS record.
	MaxMessageSize = 16<<10 - 4
)

// SupportedNames returns the subprotocols, newest first.
func SupportedNames() []string { return []string{Name, NameV1} }

// Clock is a reading of the viewer's monotonic clock, in microseconds from any origin.
type Clock int64

// RequestType says what a Request asks for.
type RequestType string

// The request types.
const (
	RequestSubscribe   RequestType = "subscribe"
	RequestUnsubscribe RequestType = "unsubscribe"
	// RequestUpdate replaces a subscription's Tracks, Codecs, DecoderLimited and KeyframesOnly.
	RequestUpdate RequestType = "update"
	// RequestAck answers the oldest unanswered RecordAckRequest.
	RequestAck RequestType = "ack"
	// RequestStandby makes a connection without subscriptions stand by for Node, or, if that is zero, ends that.
	RequestStandby RequestType = "standby"
)

// Request is one text message from the viewer.
type Request struct {
	Type RequestType `json:"type"`
	// Clock is read before the request is sent.
	Clock        Clock          `json:"clock_us"`
	Subscription uint32         `json:"subscription,omitempty"`
	Camera       media.CameraID `json:"camera,omitempty"`
	// After is the last sequence received of the main series, and Epoch the highest epoch received.
	After media.Sequence `json:"after,string,omitempty"`
	Epoch media.Epoch    `json:"epoch,omitempty"`
	// Tracks has an entry, by name, for each track that the viewer accepts besides video and position.
	Tracks map[string]TrackRequest `json:"tracks,omitempty"`
	// Codecs names the video codecs that the viewer decodes. H.264 is always one of them.
	Codecs []string `json:"codecs,omitempty"`
	// DecoderLimited asks for the low-rate video whatever the connection's capacity.
	DecoderLimited bool `json:"decoder_limited,omitempty"`
	// KeyframesOnly asks for only the keyframes of the video, and for those of the low rate if Tracks has it.
	KeyframesOnly bool `json:"keyframes_only,omitempty"`
	// OnLowRate says that the last picture received was of the low-rate video.
	OnLowRate bool `json:"on_low_rate,omitempty"`
	// FollowsMoves says that the viewer tries the Addresses of a NoticeRedirect first.
	FollowsMoves bool `json:"follows_moves,omitempty"`
	// Node is from the NoticeNode of the viewer's primary connection.
	Node uint16 `json:"node,omitempty"`
}

// TrackRequest asks for one further track.
type TrackRequest struct {
	// After is the last sequence received of the track's series.
	After media.Sequence `json:"after,string,omitempty"`
}

// AcceptedSeries returns the series of r.Tracks. It ignores unknown names, which a later version may define.
func (r *Request) AcceptedSeries() (accepted media.SeriesSet) {
	for track := range media.Track(media.TrackCount) {
		if _, isAccepted := r.Tracks[track.String()]; isAccepted {
			accepted |= media.NewSeriesSet(track.Series())
		}
	}
	return accepted
}

// LastSequences returns the last sequence that the viewer received of each series.
func (r *Request) LastSequences() (last media.SeriesSequences) {
	last.Advance(r.After)
	for _, track := range r.Tracks {
		last.Advance(track.After)
	}
	return last
}

// NoticeType says what a Notice reports.
type NoticeType string

// The notice types.
const (
	// NoticeAddresses gives the base URLs of the cluster's nodes.
	NoticeAddresses NoticeType = "addresses"
	// NoticeState says whether a subscription's camera is offline, whether its main video is in a codec that the viewer did not name,
	// and whether the node lacks the bandwidth for it.
	NoticeState NoticeType = "state"
	// NoticeSourceDelay gives the media.SourceDelay of a subscription's following frames. Until one comes, it is the default.
	NoticeSourceDelay NoticeType = "source_delay"
	// NoticeRoundTrip gives the connection's shortest round trip in DelayMs, unless that is negligible.
	NoticeRoundTrip NoticeType = "round_trip"
	// NoticeEnded says that the node refused or ended a subscription, and why.
	NoticeEnded NoticeType = "ended"
	// NoticeRedirect advises the viewer to move to another node, which Addresses may name. The connection goes on meanwhile.
	NoticeRedirect NoticeType = "redirect"
	// NoticeNoQuorum advises the viewer to move if it finds a node with a quorum. It is repeated while this node has none.
	NoticeNoQuorum NoticeType = "no_quorum"
	// NoticeNode gives this node's ID in Node, and in Addresses the nodes that suit a standby connection.
	NoticeNode NoticeType = "node"
	// NoticeStandby accepts a RequestStandby, and is repeated while the connection stands by. NoticeRedirect refuses or ends it.
	NoticeStandby NoticeType = "standby"
	// NoticePrimaryLate says on a standby connection that the primary node's heartbeats have stopped. It is repeated while they do.
	NoticePrimaryLate NoticeType = "primary_late"
)

// Notice is the JSON body of a RecordNotice.
type Notice struct {
	Type         NoticeType `json:"type"`
	Subscription uint32     `json:"subscription,omitempty"`
	Offline      bool       `json:"offline,omitempty"`
	Message      string     `json:"message,omitempty"`
	Addresses    []string   `json:"addresses,omitempty"`
	DelayMs      int64      `json:"delay_ms,omitempty"`
	Node         uint16     `json:"node,omitempty"`
	// UnsupportedCodec is the name of a media.VideoCodec.
	UnsupportedCodec string `json:"unsupported_codec,omitempty"`
	// BandwidthLimit is BandwidthKeyframes, BandwidthRefused or empty.
	BandwidthLimit string `json:"bandwidth_limit,omitempty"`
}

// What a subscription gets while its node lacks the outgoing bandwidth for every viewer's low rate.
const (
	// BandwidthKeyframes is only the keyframes of the video.
	BandwidthKeyframes = "keyframes"
	// BandwidthRefused is nothing, until there is room.
	BandwidthRefused = "refused"
)
