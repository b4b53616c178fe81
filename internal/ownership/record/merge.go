package record

import (
	"cmp"
	"reflect"

	"example.com/fieldcam/internal/cluster/control"
)

// MergeSurviving returns the value of a record that changed after a restored state was saved. The later
// key and any revocation win, and the epoch only rises. isConflict means that current has changed since
// the restore, if only by getting an owner.
func MergeSurviving(current, surviving control.Entry, isConflict bool) ([]byte, error) {
	advanced, err := AdvanceForRestore(surviving, 0)
	if err != nil || !current.Exists() {
		return advanced.Value, err
	}
	present, presentErr := Decode(current)
	merged, err := Decode(advanced)
	if err := cmp.Or(presentErr, err); err != nil {
		return nil, err
	}
	revokesPresentKey := merged.Revoked && merged.PublicKey == present.PublicKey
	if isConflict && (present.Revoked || merged.KeyGeneration <= present.KeyGeneration && !revokesPresentKey) {
		return current.Value, nil
	}
	survivingEpoch := merged.Epoch
	merged.Pair, merged.Unsealed, merged.Revision = present.Pair, present.Unsealed, present.Revision
	if reflect.DeepEqual(merged, present) {
		return current.Value, nil
	}
	// Nobody has sealed the present epoch, so the coordinators must.
	if present.IsAssigned() {
		merged.Unsealed = append(merged.Unsealed, present.Pair)
	}
	merged.clearMembers()
	merged.Epoch = max(merged.Epoch, survivingEpoch)
	return NewSwapOp(merged).Value, nil
}
