package auth

import (
	"cmp"
	"strings"

	"example.com/fieldcam/internal/cluster/control"
)

// ResolveConflict returns the value of an entry that changed both before a restore, in a state that
// was not restored, and after it. That is the current value, except that a disabled user stays disabled.
func ResolveConflict(current, surviving control.Entry) ([]byte, error) {
	if !strings.HasPrefix(current.Key, userSchema.Prefix) {
		return current.Value, nil
	}
	present, presentErr := userSchema.DecodeEntry(current)
	earlier, err := userSchema.DecodeEntry(surviving)
	if earlier.Value.Disabled {
		present.Value.applyUpdate(UserUpdate{Disabled: new(true)}, nil)
	}
	return userSchema.PutOp(present.Name, present.Value).Value, cmp.Or(presentErr, err)
}
