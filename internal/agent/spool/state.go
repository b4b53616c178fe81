package spool

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// The state is kept in two identical files:
//
//	0       3         4      8                 12
//	| "FCS" | version | size | CRC-32C of both | CBOR | padding |
//
// The checksum covers the bytes before it and the CBOR. The files are overwritten in place, one
// after the other, so a torn write or a flipped bit leaves one intact, and a full disk does not
// prevent a save.
const (
	formatVersion   = 3
	stateMagic      = "FCS"
	stateHeaderSize = 12
	stateBlockSize  = 4096
	// maxSavedRanges bounds frameLog.Released and OmittedCounts. The next run sends the frames of further ranges again.
	maxSavedRanges = 4096
)

var (
	stateFileNames  = []string{"state.0", "state.1"}
	errCorruptState = errors.New("the state file is damaged")
)

// Metadata is what the agent remembers across runs besides its frames.
type Metadata struct {
	// HighestEpoch is the highest epoch that the agent has accepted.
	HighestEpoch media.Epoch `cbor:"1,keyasint"`
	// Addresses are the ingest addresses that the cluster last announced.
	Addresses    []string          `cbor:"2,keyasint"`
	Alternatives wire.Alternatives `cbor:"20,keyasint,omitempty"`
	// ClusterTime is when WallClockOffset was measured, or zero if it never was.
	ClusterTime media.Timestamp `cbor:"3,keyasint"`
	// WallClockOffset is cluster time minus the camera's wall clock.
	WallClockOffset time.Duration `cbor:"4,keyasint"`
	// LastContact is the latest known cluster time at which a run had a session.
	LastContact media.Timestamp `cbor:"5,keyasint"`
	// UploadPolicy is the one that the cluster last announced.
	UploadPolicy UploadPolicy `cbor:"6,keyasint,omitzero"`
	// ModemUsage is indexed by the modem's name.
	ModemUsage map[string]ModemUsage `cbor:"7,keyasint,omitempty"`
	// Alerts has the newest alerts, oldest first.
	Alerts []AlertReceipt `cbor:"8,keyasint,omitempty"`
}

// AlertReceipt is what the cluster has said of an alert, which is the frame at Index in the event series of Run.
type AlertReceipt struct {
	Run      media.RunID     `cbor:"1,keyasint"`
	Index    uint32          `cbor:"2,keyasint"`
	Press    media.PressID   `cbor:"3,keyasint"`
	RaisedAt media.Timestamp `cbor:"4,keyasint"`
	// Sequence and ReceivedAt are zero until the durable ack.
	Sequence       media.Sequence  `cbor:"5,keyasint,omitempty"`
	ReceivedAt     media.Timestamp `cbor:"6,keyasint,omitempty"`
	AcknowledgedAt media.Timestamp `cbor:"7,keyasint,omitempty"`
	AcknowledgedBy string          `cbor:"8,keyasint,omitempty"`
}

// UploadPolicy is the stored form of wire.UploadPolicy.
type UploadPolicy struct {
	IsOnDemand       bool          `cbor:"1,keyasint,omitempty"`
	UploadWithin     time.Duration `cbor:"2,keyasint,omitempty"`
	ModemBudgetBytes int64         `cbor:"3,keyasint,omitempty"`
}

// ModemUsage is the stored form of bond.MonthlyUsage.
type ModemUsage struct {
	Month int   `cbor:"1,keyasint,omitempty"`
	Bytes int64 `cbor:"2,keyasint,omitempty"`
}

type state struct {
	ID       media.SpoolID `cbor:"1,keyasint"`
	Camera   string        `cbor:"2,keyasint"`
	Metadata Metadata      `cbor:"3,keyasint"`
	Runs     []*run        `cbor:"4,keyasint"` // oldest first
	// MissingFrameCount is the number of frames that an Open did not find, and of which the cluster has not been told.
	MissingFrameCount int `cbor:"5,keyasint,omitempty"`
}

func (s *state) encode() []byte {
	for l := range s.allLogs {
		if l.unscanned {
			continue
		}
		l.ReleasedBelow = l.FrameCount
		if len(l.pending) > 0 {
			l.ReleasedBelow = uint32(l.pending[0].Start)
		}
		released := l.listReleased(newIndexRange(l.ReleasedBelow, l.FrameCount))
		l.Released = appendIndexRanges(nil, released[:min(len(released), maxSavedRanges)])
		l.OmittedCounts = nil
		for _, stored := range l.segments {
			if stored.omittedCount > 0 && len(l.OmittedCounts) < maxSavedRanges {
				l.OmittedCounts = append(l.OmittedCounts, [2]uint32{stored.first, stored.omittedCount})
			}
		}
	}
	body, err := cbor.Marshal(s)
	if err != nil {
		panic(err) // every field has an encodable type
	}
	data := binary.BigEndian.AppendUint32(append([]byte(stateMagic), formatVersion), uint32(len(body)))
	data = append(binary.BigEndian.AppendUint32(data, checksumState(data, body)), body...)
	return append(data, make([]byte, stateBlockSize-len(data)%stateBlockSize)...)
}

func checksumState(header, body []byte) uint32 {
	return crc32.Update(crc32.Checksum(header, castagnoli), castagnoli, body)
}

// parseState decodes a state file. Any error other than errCorruptState means that the file is
// intact and must not be replaced.
func parseState(data []byte) (state, error) {
	if len(data) < stateHeaderSize || !bytes.HasPrefix(data, []byte(stateMagic)) {
		return state{}, errCorruptState
	}
	size := binary.BigEndian.Uint32(data[4:])
	body := data[stateHeaderSize:]
	if uint64(size) > uint64(len(body)) || checksumState(data[:8], body[:size]) != binary.BigEndian.Uint32(data[8:]) {
		return state{}, errCorruptState
	}
	return decodeState(data[len(stateMagic)], body[:size])
}

func decodeState(version uint8, body []byte) (state, error) {
	if version > formatVersion {
		return state{}, fmt.Errorf("format version %d is newer than supported version %d", version, formatVersion)
	}
	var decoded state
	var version1 struct {
		MainLogs []frameLog `cbor:"4,keyasint"`
	}
	err := cbor.Unmarshal(body, &decoded)
	if err == nil && version == 1 {
		err = cbor.Unmarshal(body, &version1)
	}
	if err != nil {
		return state{}, fmt.Errorf("decode state: %w", err)
	}
	for i, r := range decoded.Runs {
		if r == nil {
			return state{}, fmt.Errorf("decode state: run %d is null", i)
		}
		if version == 1 {
			r.Logs[media.SeriesMain] = version1.MainLogs[i]
		}
		r.linkLogs()
	}
	for l := range decoded.allLogs {
		// Format version 2 has idle periods and presumed losses, which count no frame and prove nothing.
		l.Gaps = slices.DeleteFunc(l.Gaps, func(g gap) bool { return g.LostFrames == 0 })
		if l.Version2Unwritten.LostFrames > 0 {
			l.Unwritten, l.Version2Unwritten = []gap{l.Version2Unwritten}, gap{}
		}
	}
	return decoded, nil
}
