package auth

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"reflect"
	"slices"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/control"
)

// provisionUser creates or updates the account of a verified ID token. Accounts are matched by the
// provider's identifiers, never by name, so a rename at the provider neither takes over another
// account nor escapes a disabled one. An unchanged account needs no quorum. If a known user is
// refused, the result holds the account, for the audit log.
func (o *OIDC) provisionUser(ctx context.Context, idToken *oidc.IDToken, claims map[string]any) (User, error) {
	subject, object := idToken.Issuer+" "+idToken.Subject, findObjectID(idToken.Issuer, claims)
	o.service.syncAccounts(ctx)
	row := o.findUser(subject, object)
	user := row.Value
	user.OIDCSubject, user.OIDCObject = subject, cmp.Or(object, user.OIDCObject)
	user.OIDCGroups = o.matchGroups(claims[o.config.GroupsClaim])
	user.Grant = mapGrant(o.config.Roles, user.OIDCGroups)
	if o.service.isSignedOut(user.Generation) {
		user.Generation = rand.Text()
	}
	switch {
	case user.Disabled:
		return user, apierror.Errorf(apierror.Forbidden, "account %q is disabled; a fieldcam administrator can enable it", user.Name)
	case user.Role == "":
		return user, errors.Join(o.explainMissingRole(claims), o.withdrawAccess(ctx, row))
	case !row.Exists():
		user.Name = chooseAccountName(claims, subject)
		return o.createUser(ctx, user)
	case reflect.DeepEqual(user, row.Value):
		return user, nil
	}
	_, err := o.service.store.Commit(ctx, userSchema.PutOp(user.Name, user).IfRevision(row.Revision))
	if reflect.DeepEqual(user.Grant, o.service.computeGrant(row.Value)) {
		return user, nil // The stored account gives the right permissions, so a failed update need not keep the user out.
	}
	return user, err
}

// findUser returns the row with either identifier. It does not exist at a first sign-in.
func (o *OIDC) findUser(subject, object string) control.Row[User] {
	for _, row := range o.service.users.Rows() {
		if row.Value.OIDCSubject == subject || object != "" && row.Value.OIDCObject == object {
			return row
		}
	}
	return control.Row[User]{}
}

func (o *OIDC) createUser(ctx context.Context, user User) (User, error) {
	user.CreatedBy, user.CreatedAt = "single sign-on", time.Now()
	user.Generation = rand.Text()
	err := insertAccount(ctx, o.service.store, userSchema, user)
	if apierror.HasCode(err, apierror.Conflict) {
		return User{}, apierror.Errorf(apierror.Forbidden, "name %q is already in use, by a local account or by another identity of the "+
			"provider, as after a new app registration; have a fieldcam administrator delete that account, then sign in again", user.Name)
	}
	return user, err
}

// withdrawAccess ends the sessions of a user to whom the provider no longer gives a role.
func (o *OIDC) withdrawAccess(ctx context.Context, row control.Row[User]) error {
	if !row.Exists() {
		return nil
	}
	// The user must not be able to keep the sessions by abandoning the request.
	_, err := userSchema.Modify(context.WithoutCancel(ctx), o.service.store, row.Name, func(user *User, exists bool) error {
		if !exists {
			return newNotFoundError(row.Name)
		}
		user.Groups, user.OIDCGroups = []string{}, nil
		user.Generation = rand.Text()
		return nil
	})
	if errors.Is(err, control.ErrUnavailable) {
		o.service.pendingSignOuts.Store(row.Value.Generation, signOut{time.Now().Add(o.service.sessionLifetime)})
	}
	return err
}

// getAccount returns the account with the grant that its manager needs. A user whose access was withdrawn has no
// groups, but gets them back at the next sign-in.
func (u User) getAccount() Account {
	if u.OIDCSubject != "" && len(u.Groups) == 0 {
		u.Groups = []string{AllGroups}
	}
	return u.Account
}

// computeGrant applies the present oidc.roles, so that a removed entry also ends in open sessions.
func (s *Service) computeGrant(user User) Grant {
	// An account from an earlier release has no OIDCGroups until its next sign-in.
	if user.OIDCSubject == "" || user.OIDCGroups == nil && s.roleMappings != nil {
		return user.Grant
	}
	return mapGrant(s.roleMappings, user.OIDCGroups)
}

// matchGroups returns the values of claim, a string or a list, that have a role.
func (o *OIDC) matchGroups(claim any) (matches []string) {
	values, isList := claim.([]any)
	if !isList {
		values = []any{claim}
	}
	for _, mapping := range o.config.Roles {
		if slices.Contains(values, any(mapping.ClaimValue)) {
			matches = append(matches, mapping.ClaimValue)
		}
	}
	return matches
}

// mapGrant returns the highest role that claimValues match. Only mappings of that role contribute
// groups: merging the others would raise the role on their groups.
func mapGrant(mappings []RoleMapping, claimValues []string) Grant {
	var grant Grant
	for _, mapping := range mappings {
		if !slices.Contains(claimValues, mapping.ClaimValue) || !mapping.Role.Includes(grant.Role) {
			continue
		}
		if mapping.Role != grant.Role {
			grant = Grant{Role: mapping.Role, Groups: []string{}}
		}
		grant.Groups = append(grant.Groups, mapping.Groups...)
	}
	slices.Sort(grant.Groups)
	grant.Groups = slices.Compact(grant.Groups)
	return grant
}
