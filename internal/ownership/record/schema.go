package record

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// KeyPrefix precedes the decimal camera ID in the key of each record.
const KeyPrefix = "ownership/"

// A restore skips the reservation, restoreEpochMargin epochs, and one more for each restoreEpochInterval of the
// backup's age.
const (
	restoreEpochMargin   = 1024 * ReservedEpochCount
	restoreEpochInterval = 10 * time.Second
)

var schema = control.Schema[Record]{Prefix: KeyPrefix, Version: 1}

// FormatKey returns the key of camera's record.
func FormatKey(camera media.CameraID) string { return schema.Key(formatName(camera)) }

func formatName(camera media.CameraID) string { return strconv.FormatUint(uint64(camera), 10) }

// ParseKey returns the camera whose record has key.
func ParseKey(key string) (media.CameraID, error) {
	camera, err := strconv.ParseUint(strings.TrimPrefix(key, KeyPrefix), 10, 32)
	if err != nil {
		return 0, fmt.Errorf("parse ownership key %q: %w", key, err)
	}
	return media.CameraID(camera), nil
}

// NewSwapOp returns the write of r on the condition that the stored record is still at r.Revision.
func NewSwapOp(r *Record) control.Op {
	return schema.PutOp(formatName(r.Camera), *r).IfRevision(r.Revision)
}

// Decode parses an entry that exists.
func Decode(entry control.Entry) (*Record, error) {
	camera, err := ParseKey(entry.Key)
	if err != nil {
		return nil, err
	}
	row, err := schema.DecodeEntry(entry)
	if err != nil {
		return nil, err
	}
	row.Value.Camera, row.Value.Revision = camera, entry.Revision
	return &row.Value, nil
}

// AdvanceForRestore returns the entry to restore from a backup of the given age. A record loses its
// members and skips the epochs that may have been used since the backup. Other entries are unchanged.
func AdvanceForRestore(entry control.Entry, age time.Duration) (control.Entry, error) {
	if !strings.HasPrefix(entry.Key, KeyPrefix) {
		return entry, nil
	}
	restored, err := Decode(control.Entry{Key: entry.Key, Value: entry.Value, Revision: 1})
	if err != nil {
		return entry, err
	}
	restored.skipEpochs(age)
	restored.Unsealed = nil
	entry.Value = NewSwapOp(restored).Value
	return entry, nil
}

// AdvanceForRollback is AdvanceForRestore for the entry of a record whose members may be running.
func AdvanceForRollback(entry control.Entry, age time.Duration) (control.Entry, error) {
	rolledBack, err := Decode(entry)
	if err == nil {
		rolledBack.skipEpochs(age)
		entry.Value = NewSwapOp(rolledBack).Value
	}
	return entry, err
}

// NewRecovered returns the replacement of a record that no backup has. As in a restore, it skips the epochs that a camera of the
// given age can have used, counted from highestStored. It has the second KeyGeneration, because the first key is lost.
func NewRecovered(camera media.CameraID, publicKey wire.PublicKey, highestStored media.Epoch, age time.Duration) *Record {
	recovered := &Record{Camera: camera, Configuration: Configuration{Epoch: highestStored}, PublicKey: publicKey, KeyGeneration: 2}
	recovered.IsUnplaced = true
	recovered.HasReplacedSpool = true // Any number of devices may have used the lost key.
	recovered.skipEpochs(age)
	return recovered
}

// skipEpochs passes the epochs that a cluster can have used in the given time. Any subcluster may have served them.
func (r *Record) skipEpochs(age time.Duration) {
	r.HasUnknownFootage, r.Delegation = true, nil // Its gateways may have been revoked since.
	skipped := restoreEpochMargin + int64(max(age, 0)/restoreEpochInterval)
	// Half of the remaining epochs are kept, so that a wrong clock cannot exhaust them.
	r.skipToEpoch(r.GetEndEpoch() + media.Epoch(min(skipped, int64(media.MaxEpoch-min(r.Epoch, media.MaxEpoch))/2)))
}
