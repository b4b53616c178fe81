package core

import (
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/fieldcam/internal/agent/route"
	"example.com/fieldcam/internal/agent/speech"
	"example.com/fieldcam/internal/agent/spool"
	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/media"
)

// Config configures one agent run.
type Config struct {
	// Key is the camera's stream key in its text form.
	Key string
	// Version is the agent's release, which the cluster shows.
	Version string
	// FS and Directory locate the spool, which is created if it does not exist.
	FS        vfs.FS
	Directory string
	// Budget is the disk space that the cameras of a vehicle share. Nil means spool.NewBudget(SpoolLimit).
	Budget     *spool.Budget
	SpoolLimit int64
	// PathCount is the number of modems. Paths are indexed from 0.
	PathCount int
	// PathNames, if set, names each path in the status.
	PathNames []string
	// Modems, if set, holds for each path the view of its modem that the cameras of a vehicle share.
	Modems []*bond.Modem
	// MaxBitrate is the encoder's nominal rate in bit/s. MinBitrate is the lowest rate that it can
	// follow, or zero for an encoder that ignores BitrateTarget and keyframe requests.
	MinBitrate, MaxBitrate int
	// SourceDelay bounds how much Sample.Captured is later than the true capture.
	SourceDelay media.SourceDelay
	// IsUploadOnly makes the run upload its whole backlog under any upload policy.
	IsUploadOnly bool
	// WallClock is the camera's own, possibly wrong, UTC time at the instant passed to New. It dates
	// only the frames of a run that never reaches the cluster.
	WallClock media.Timestamp
	// SpeechOutput plays talk-back. Without one, each talk is refused.
	SpeechOutput speech.Output
	// Manager serves the management channel. Without one, the cluster cannot manage the camera.
	Manager Manager
	// Random supplies identifiers and keys. Nil means crypto/rand.
	Random   io.Reader
	Observer Observer
	// StartDiskJob, if set, hands a job to another goroutine. That calls Execute, and the driver then
	// calls CompleteDiskJob. By default disk I/O runs inline, which suits a file system in memory.
	StartDiskJob func(*spool.Job)
}

// Sample is the content of one frame of any track.
type Sample struct {
	Track    media.Track
	Keyframe bool
	// Codec is that of a video sample.
	Codec media.VideoCodec
	// Damaged sets media.FlagDamaged.
	Damaged bool
	// Captured is the decoding timestamp on the driver's clock. It is not later than the call that
	// passes the sample.
	Captured media.Instant
	// Uncertainty bounds the error of Captured.
	Uncertainty time.Duration
	// ExtraAge is how long before Captured the sample may have been captured. It adds to Uncertainty and to the age that viewers see.
	ExtraAge time.Duration
	// IsTimeEstimated sets media.FlagEstimatedTime, however well the clock is measured.
	IsTimeEstimated bool
	// FollowsLoss says that samples of the track were lost since the previous one.
	FollowsLoss bool
	// MayFollowLoss says that nothing shows whether the source paused or samples were lost.
	MayFollowLoss      bool
	PresentationOffset time.Duration
	// Payload must not be modified after it has been passed to Capture.
	Payload []byte
}

// FrameID names a frame on the camera, also before it has a sequence.
type FrameID struct {
	Run media.RunID
	// Index is the number of frames of Series that the run captured before this one.
	Index  uint32
	Series media.Series
}

// Datagram is one UDP payload to send.
type Datagram struct {
	Path int
	// Port names the source port. The driver keeps each path's ports in a bond.PortTable.
	Port bond.PortIndex
	// Address is the ingest address as "host:port". It is constant while Port is open.
	Address string
	// Route is the way to Address. It is nil without Core.SetBind.
	Route   *route.Route
	Payload []byte
}

// Observer receives a Core's events. Each field may be nil. Callbacks must not call the Core.
// The frames that they report include the loss and pause events that the Core makes itself.
type Observer struct {
	// OnFirstSent reports the first time that this run sends any byte of a frame.
	OnFirstSent func(now media.Instant, frame FrameID, sequence media.Sequence, epoch media.Epoch)
	// OnDurable reports a frame's durable acknowledgement, once per frame and run. A run that follows
	// a crash may send a frame, and report it, again.
	OnDurable func(now media.Instant, frame FrameID, sequence media.Sequence, epoch media.Epoch)
	// OnSession reports each accepted handshake, whether or not the epoch has changed, and each later epoch of a session.
	OnSession func(now media.Instant, session SessionInfo)
	// OnRefusal reports that the cluster refused a handshake, as a RefusalError. The Core keeps its
	// spool and retries.
	OnRefusal func(now media.Instant, reason error)
	// OnKeyringChange reports that a session has changed the result of Core.GetKeyring.
	OnKeyringChange func()
	// OnLiveGap reports that the sender found its own queue late or undecodable, and so asked for a keyframe.
	OnLiveGap func(now media.Instant)
}

// SessionInfo is what the owner announced in a handshake.
type SessionInfo struct {
	Epoch       media.Epoch
	Incarnation media.Incarnation
	// OwnerNode and OwnerProcess identify the process that announced the epoch.
	OwnerNode    uint16
	OwnerProcess uint64
	// Provisional is true until an operator approves this spool.
	Provisional bool
}
