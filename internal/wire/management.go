package wire

import "example.com/fieldcam/internal/media"

// A message of the management channel is one of these tags and a CBOR map.
const (
	readTag = alertAnswerTag + 1 + iota
	chunkTag
	offerTag
	reportTag
)

// Limits of the management channel, in bytes. They keep every message within one datagram.
const (
	// ChunkSize is the size of Chunk.Data in every chunk but the last of an object.
	ChunkSize       = 1024
	MaxNameSize     = 200
	MaxArgumentSize = 512
	MaxReportSize   = 500
	// MaxAnswerSize limits the answer to a call, and MaxDocumentSize a desired state.
	MaxAnswerSize   = 1 << 20
	MaxDocumentSize = 64 << 10
)

// ReadChunkCount is the number of bits in Read.Mask.
const ReadChunkCount = 16

// ReadID names one transfer. Its reader draws it.
type ReadID uint64

// Read asks for chunks of an object. A node reads the answer to a call from an agent, and an agent reads a desired state or a file
// from its owner. Each Read is complete in itself, so that any owner can serve or forward it.
type Read struct {
	ID ReadID `cbor:"1,keyasint"`
	// Name is a method of the agent, Topic.GetDocumentName, or the name of a file.
	Name     string `cbor:"2,keyasint"`
	Argument []byte `cbor:"3,keyasint,omitempty"`
	// Bit i of Mask asks for the chunk at Offset + i*ChunkSize.
	Offset int64  `cbor:"4,keyasint,omitempty"`
	Mask   uint16 `cbor:"5,keyasint"`
	// SessionKey and Spool are set only between nodes. The owner passes the Read on only to a session with both, so that
	// an owner with an outdated record cannot let a revoked or replaced device answer.
	SessionKey PublicKey     `cbor:"6,keyasint,omitzero"`
	Spool      media.SpoolID `cbor:"7,keyasint,omitempty"`
}

// ListOffsets returns the offsets that r asks for in an object of size bytes. If r.Offset is not below size, that is r.Offset
// alone, whose empty chunk tells the size.
func (r *Read) ListOffsets(size int64) (offsets []int64) {
	if r.Offset >= size {
		return []int64{r.Offset}
	}
	for index := range int64(ReadChunkCount) {
		if r.Mask&(1<<index) != 0 && index*ChunkSize < size-r.Offset {
			offsets = append(offsets, r.Offset+index*ChunkSize)
		}
	}
	return offsets
}

// ReadFailure says why a Read has no data.
type ReadFailure uint8

// The holder of the object reports ReadFailed, and a camera's owner the others.
const (
	// ReadFailed has its error text in Chunk.Data.
	ReadFailed ReadFailure = iota + 1
	// ReadOffline means that the owner has no session with Read.SessionKey and Read.Spool.
	ReadOffline
	// ReadUnsupported means that the agent has not set Hello.AcceptsManagement.
	ReadUnsupported
	// ReadUnapproved means that the session is provisional.
	ReadUnapproved
)

// Chunk answers a Read.
type Chunk struct {
	ID     ReadID `cbor:"1,keyasint"`
	Offset int64  `cbor:"2,keyasint,omitempty"`
	// Size and Version describe the whole object. Version changes with its content.
	Size    int64       `cbor:"3,keyasint,omitempty"`
	Version uint64      `cbor:"4,keyasint,omitempty"`
	Data    []byte      `cbor:"5,keyasint,omitempty"`
	Failure ReadFailure `cbor:"6,keyasint,omitempty"`
	// SentMicros is a node's monotonic time, from which an agent measures the queue of its downlink. Agents omit it.
	SentMicros int64 `cbor:"7,keyasint,omitempty"`
}

// NewFailedChunk returns the Chunk that ends the transfer id with err.
func NewFailedChunk(id ReadID, err error) Chunk {
	text := []byte(err.Error())
	return Chunk{ID: id, Failure: ReadFailed, Data: text[:min(len(text), ChunkSize)]}
}

// Topic is a kind of desired state.
type Topic uint8

// The topics.
const (
	TopicSettings Topic = iota
	TopicUpgrade
	TopicCount
)

// GetDocumentName returns the Read.Name of a camera's desired state of t. The object's Chunk.Version is its revision.
func (t Topic) GetDocumentName() string {
	return [TopicCount]string{"desired/settings", "desired/upgrade"}[t]
}

// Offer tells an agent the revisions of its desired state. The owner repeats it while the agent's Report has others.
type Offer struct {
	// Revisions is zero for a topic with no desired state.
	Revisions [TopicCount]uint64 `cbor:"1,keyasint"`
	// ReportNumber acknowledges a Report.
	ReportNumber uint32 `cbor:"2,keyasint,omitempty"`
}

// TopicReport is an agent's state of one topic.
type TopicReport struct {
	_ struct{} `cbor:",toarray"`
	// Revision is that of the latest desired state that the agent has handled, whatever the outcome.
	Revision uint64
	// Data has at most MaxReportSize bytes, which the channel does not interpret.
	Data []byte
}

// Report goes from the agent to the owner at the start of a session and on a change, until an Offer acknowledges it. An agent
// whose run has had nothing to report sends none.
type Report struct {
	// Number rises with each change in a run.
	Number uint32                  `cbor:"1,keyasint"`
	Topics [TopicCount]TopicReport `cbor:"2,keyasint"`
}

// GetReport returns the agent's state of topic, which is zero if d is nil or the agent has reported none.
func (d *AgentDetails) GetReport(topic Topic) TopicReport {
	if d == nil || d.Report == nil {
		return TopicReport{}
	}
	return d.Report.Topics[topic]
}

// IsManagementMessage reports whether message has the tag of a type in this file.
func IsManagementMessage(message []byte) bool {
	return len(message) > 0 && message[0] >= readTag && message[0] <= reportTag
}

// Encode returns the message of r.
func (r Read) Encode() []byte { return encodeTagged(readTag, r) }

// Encode returns the message of c.
func (c Chunk) Encode() []byte { return encodeTagged(chunkTag, c) }

// Encode returns the message of o.
func (o Offer) Encode() []byte { return encodeTagged(offerTag, o) }

// Encode returns the message of r.
func (r Report) Encode() []byte { return encodeTagged(reportTag, r) }

// ParseRead decodes the result of Read.Encode, and returns false for any other message.
func ParseRead(message []byte) (Read, bool) {
	read, isValid := parseTagged[Read](readTag, message)
	return read, isValid && read.Offset >= 0 && len(read.Name) <= MaxNameSize && len(read.Argument) <= MaxArgumentSize
}

// ParseChunk decodes the result of Chunk.Encode, and returns false for any other message.
func ParseChunk(message []byte) (Chunk, bool) {
	chunk, isValid := parseTagged[Chunk](chunkTag, message)
	return chunk, isValid && chunk.Offset >= 0 && chunk.Size >= 0 && len(chunk.Data) <= ChunkSize
}

// ParseOffer decodes the result of Offer.Encode, and returns false for any other message.
func ParseOffer(message []byte) (Offer, bool) { return parseTagged[Offer](offerTag, message) }

// ParseReport decodes the result of Report.Encode, and returns false for any other message.
func ParseReport(message []byte) (Report, bool) {
	report, isValid := parseTagged[Report](reportTag, message)
	for _, topic := range report.Topics {
		isValid = isValid && len(topic.Data) <= MaxReportSize
	}
	return report, isValid
}
