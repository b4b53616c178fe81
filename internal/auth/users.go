package auth

import (
	"context"
	"crypto/rand"
	"slices"
	"time"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/control"
)

// User is a local or single sign-on account.
type User struct {
	Account
	Disabled bool `json:"disabled,omitempty"`
	// Password is nil, and OIDCSubject is set, for a single sign-on account.
	Password    *passwordHash `json:"password,omitempty"`
	OIDCSubject string        `json:"oidc_subject,omitempty"`
	// OIDCObject identifies a user of Microsoft Entra ID, whose subject differs in each app registration.
	OIDCObject string `json:"oidc_object,omitempty"`
	// OIDCGroups are the values of the groups claim that matched a role at the last sign-in.
	OIDCGroups []string `json:"oidc_groups,omitempty"`
	// Generation is random. Replacing it ends all of the user's sessions.
	Generation string `json:"generation"`
	// PasswordChangedAt orders passwords across a restore. It is zero for the first password, and always rises.
	PasswordChangedAt int64 `json:"password_changed_at_ns,omitempty"`
	// PasswordRevision orders the passwords that earlier releases have set.
	PasswordRevision control.Revision `json:"password_revision,omitempty"`
}

var userSchema = control.Schema[User]{Prefix: "auth/users/", Version: 1, Tracking: control.TrackWrites}

// UserUpdate changes the fields that are not empty or nil.
type UserUpdate struct {
	Grant
	Password *string
	Disabled *bool
	// ExpectedGroups are the groups from which Groups was edited. If set, the user must still have them.
	ExpectedGroups []string
	// OnRead, if set, receives the user as it is before each attempt.
	OnRead func(User)
}

// ListUsers returns the users that actor may manage, by name.
func (s *Service) ListUsers(actor Principal) []User { return listAccounts(s.users, actor) }

// AddUser creates a local account.
func (s *Service) AddUser(ctx context.Context, actor Principal, name, password string, grant Grant) (User, error) {
	account, err := newAccount(actor, name, grant)
	if err != nil {
		return User{}, err
	}
	hash, err := s.hashNewPassword(ctx, password)
	if err != nil {
		return User{}, err
	}
	user := User{Account: account, Password: hash, Generation: rand.Text()}
	return user, insertAccount(ctx, s.store, userSchema, user)
}

// UpdateUser changes an account. Open sessions get a new role or new groups at once, and end if
// the password changes or the user is disabled.
func (s *Service) UpdateUser(ctx context.Context, actor Principal, name string, update UserUpdate) (User, error) {
	name, err := parseAccountName(name)
	if err != nil {
		return User{}, err
	}
	var hash *passwordHash
	if update.Password != nil {
		if hash, err = s.hashNewPassword(ctx, *update.Password); err != nil {
			return User{}, err
		}
	}
	row, err := userSchema.ModifyRow(ctx, s.store, name, func(row *control.Row[User]) error {
		user := &row.Value
		if !row.Exists() || !actor.Includes(user.getAccount().Grant) {
			return newNotFoundError(name)
		}
		if user.OIDCSubject != "" && (hash != nil || update.Role != "" || update.Groups != nil) {
			return apierror.Errorf(apierror.Invalid, "the single sign-on provider sets the password, role and groups of user %q", name)
		}
		if update.ExpectedGroups != nil && !slices.Equal(update.ExpectedGroups, user.Groups) {
			return apierror.Errorf(apierror.Conflict, "someone has changed the camera groups of %s to %q; edit them again",
				name, user.Groups)
		}
		if update.OnRead != nil {
			update.OnRead(*user)
		}
		user.applyUpdate(update, hash)
		// No one can reduce their own permissions, so the last administrator cannot be lost.
		if actor.Name == name && (user.Disabled || !user.Includes(actor.Grant)) {
			return errOwnAccount
		}
		return actor.checkDelegation(user.Grant)
	})
	return row.Value, err
}

func (u *User) applyUpdate(update UserUpdate, password *passwordHash) {
	if update.Role != "" {
		u.Role = update.Role
	}
	if update.Groups != nil {
		u.Groups = update.Groups
	}
	if password != nil {
		u.Password, u.PasswordChangedAt = password, max(time.Now().UnixNano(), u.PasswordChangedAt+1)
	}
	if update.Disabled != nil {
		u.Disabled = *update.Disabled
	}
	if password != nil || u.Disabled {
		u.Generation = rand.Text()
	}
}

// DeleteUser deletes an account, which ends its sessions.
func (s *Service) DeleteUser(ctx context.Context, actor Principal, name string) error {
	return deleteAccount(ctx, s.store, userSchema, actor, name, !actor.credential.IsToken)
}
