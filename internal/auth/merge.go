package auth

import (
	"cmp"
	"crypto/rand"
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/control"
)

// restoreTokenLifetime leaves the time for every disk to return, and for the accounts to be entered again.
const restoreTokenLifetime = 7 * 24 * time.Hour

// NewRestoreToken returns the write of an administrator's API token that no other history knows, and its secret. A merge may
// withdraw all other administrators, since it does not add their successors.
func NewRestoreToken() (control.Op, string) {
	name, now := "restore-"+NormalizeName(rand.Text()[:6]), time.Now()
	account, secret := Account{name, Grant{RoleAdministrator, []string{AllGroups}}, "cluster restore", now}, newTokenSecret(name)
	return tokenSchema.PutOp(name, Token{account, now.Add(restoreTokenLifetime), computeDigest(secret)}), secret
}

// MergeTokens revokes a token that the other history has revoked or replaced, and adds none.
var MergeTokens = tokenSchema.NewMergeFunc(func(m *control.Merge[Token]) {
	if m.IsChanged && m.Current != nil && (m.Other == nil || m.Other.CreatedAt.After(m.Current.CreatedAt) && !m.IsQuarantined) {
		m.Current = nil
	}
	if m.IsChanged && m.Current == nil && m.Other != nil {
		m.ListUnapplied("API token %q was created, as %s of the groups %q.", m.Name, m.Other.Role, m.Other.Groups)
	}
})

// MergeUsers applies what the other history has withdrawn from a user, and the later password. It gives no right.
var MergeUsers = userSchema.NewMergeFunc(func(m *control.Merge[User]) {
	current, other := m.Current, m.Other
	switch {
	case !m.IsChanged || current == nil && other == nil:
	case current == nil && other.Disabled: // Single sign-on would create it again.
		m.Current = other
	case m.IsQuarantined:
		if current != nil && !current.Disabled && (other == nil || other.Disabled) {
			current.Disabled, current.Generation = true, rand.Text()
		}
	case other == nil:
		m.Current = nil
	case current == nil || other.CreatedAt.After(current.CreatedAt): // The name was given to a new account.
		if m.Current = nil; other.Disabled {
			m.Current = other
		} else if other.OIDCSubject == "" {
			m.ListUnapplied("User %q was added, as %s of the groups %q.", m.Name, other.Role, other.Groups)
		}
	case other.CreatedAt.Before(current.CreatedAt):
		current.Disabled = current.Disabled || other.Disabled
	default:
		if current.Disabled && !other.Disabled {
			m.ListUnapplied("User %q was enabled.", m.Name)
		}
		if !current.Includes(other.Grant) && other.OIDCSubject == "" {
			m.ListUnapplied("User %q was %s of the groups %q.", m.Name, other.Role, other.Groups)
		}
		current.restrictTo(other)
	}
})

func (u *User) restrictTo(other *User) {
	if u.Role.Includes(other.Role) {
		u.Role = other.Role
	}
	if u.CoversGroup(AllGroups) {
		u.Groups = other.Groups
	}
	u.Groups = slices.DeleteFunc(u.Groups, func(group string) bool { return !other.CoversGroup(group) })
	u.OIDCGroups = slices.DeleteFunc(u.OIDCGroups, func(group string) bool { return !slices.Contains(other.OIDCGroups, group) })
	// Both orders are equal if the earliest releases have changed it.
	if cmp.Or(cmp.Compare(other.PasswordChangedAt, u.PasswordChangedAt), cmp.Compare(other.PasswordRevision, u.PasswordRevision)) >= 0 {
		u.Password, u.PasswordChangedAt, u.PasswordRevision = other.Password, other.PasswordChangedAt, other.PasswordRevision
	}
	if u.Disabled = u.Disabled || other.Disabled; u.Generation != other.Generation { // Either side may have ended the other's sessions.
		u.Generation = rand.Text()
	}
}
