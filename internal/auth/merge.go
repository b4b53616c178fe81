package auth

import (
	"cmp"
	"crypto/rand"

	"example.com/fieldcam/internal/cluster/control"
)

// MergeUsers is the control.MergeFunc of users. In a conflict, the later password, role and groups win, and
// sessions that either side has ended stay ended. A user that either side has disabled or deleted is disabled.
func MergeUsers(current, surviving control.Entry, isConflict bool) ([]byte, error) {
	if !isConflict {
		return surviving.Value, nil
	}
	presentRow, presentErr := userSchema.DecodeEntry(current)
	earlierRow, err := userSchema.DecodeEntry(surviving)
	present, earlier := presentRow.Value, earlierRow.Value
	merged := present
	switch {
	case earlier.CreatedAt.After(present.CreatedAt): // The name was given to a new account.
		merged = earlier
	case earlier.CreatedAt.Equal(present.CreatedAt):
		merged.adoptLaterFields(earlier)
	}
	merged.Disabled = present.Disabled || earlier.Disabled || !surviving.Exists()
	if present.Generation != earlier.Generation {
		merged.Generation = rand.Text()
	}
	return userSchema.PutOp(presentRow.Name, merged).Value, cmp.Or(presentErr, err)
}

// MergeAbandonedUser keeps the current password, role and groups, and disables a user that an abandoned restore has disabled.
// The revisions of that restore are dropped, because they may exceed those of later changes.
func MergeAbandonedUser(current, abandoned control.Entry) ([]byte, error) {
	other, err := userSchema.DecodeEntry(abandoned)
	if !current.Exists() {
		other.Value.PasswordRevision, other.Value.RoleRevision, other.Value.GroupsRevision = 0, 0, 0
		return userSchema.PutOp(other.Name, other.Value).Value, err
	}
	present, presentErr := userSchema.DecodeEntry(current)
	if other.Value.Disabled && !present.Value.Disabled {
		present.Value.Disabled, present.Value.Generation = true, rand.Text()
	}
	return userSchema.PutOp(present.Name, present.Value).Value, cmp.Or(presentErr, err)
}

// AdoptLostEdits is the control.RollbackMergeFunc of users. Both entries may have the same revisions above rollbackRevision, so a
// field of later with such a revision wins, unless the field was edited after the restore.
func AdoptLostEdits(later, lost control.Entry, rollbackRevision control.Revision) ([]byte, error) {
	lostRow, err := userSchema.DecodeEntry(lost)
	if err != nil {
		return nil, err
	}
	for _, revision := range []*control.Revision{&lostRow.Value.PasswordRevision, &lostRow.Value.RoleRevision, &lostRow.Value.GroupsRevision} {
		*revision = control.ClampLostRevision(*revision, rollbackRevision)
	}
	lost.Value = userSchema.PutOp(lostRow.Name, lostRow.Value).Value
	return MergeUsers(lost, later, true)
}

// adoptLaterFields prefers other at equal revisions, because earlier releases changed a field and not its revision.
func (u *User) adoptLaterFields(other User) {
	if other.PasswordRevision >= u.PasswordRevision {
		u.Password, u.PasswordRevision = other.Password, other.PasswordRevision
	}
	if other.RoleRevision >= u.RoleRevision {
		u.Role, u.RoleRevision = other.Role, other.RoleRevision
	}
	if other.GroupsRevision >= u.GroupsRevision {
		u.Groups, u.GroupsRevision = other.Groups, other.GroupsRevision
	}
}
