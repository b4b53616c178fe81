package auth

import (
	"context"
	"crypto/rand"
	"slices"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/control"
)

// provisionUser creates or updates the account of a verified ID token. Accounts are matched by
// subject, never by name, so a rename at the provider neither takes over another account nor
// escapes a disabled one. An unchanged account needs no quorum.
func (o *OIDC) provisionUser(ctx context.Context, idToken *oidc.IDToken, claims map[string]any) (User, error) {
	subject := idToken.Issuer + " " + idToken.Subject
	grant := o.mapGrant(claims[o.config.GroupsClaim])
	if grant.Role == "" {
		return User{}, apierror.Errorf(apierror.Forbidden, "claim %q of your account matches no role in oidc.roles", o.config.GroupsClaim)
	}

	o.service.syncAccounts(ctx)
	rows := o.service.users.Rows()
	index := slices.IndexFunc(rows, func(row control.Row[User]) bool { return row.Value.OIDCSubject == subject })
	if index < 0 {
		user := User{Account: Account{Name: chooseAccountName(claims, subject), Grant: grant, CreatedBy: "single sign-on", CreatedAt: time.Now()}, OIDCSubject: subject, Generation: rand.Text()}
		return user, insertAccount(ctx, o.service.store, userSchema, user)
	}

	user := rows[index].Value
	if user.Disabled {
		return User{}, apierror.Errorf(apierror.Forbidden, "account %q is disabled", user.Name)
	}
	if user.Role == grant.Role && slices.Equal(user.Groups, grant.Groups) {
		return user, nil
	}
	user.Grant = grant
	_, err := o.service.store.Commit(ctx, userSchema.PutOp(user.Name, user).IfRevision(rows[index].Revision))
	return user, err
}

// mapGrant returns the highest role that claim, a string or a list, matches. Only mappings of that
// role contribute groups: merging the others would raise the role on their groups.
func (o *OIDC) mapGrant(claim any) Grant {
	values, isList := claim.([]any)
	if !isList {
		values = []any{claim}
	}
	var grant Grant
	for _, mapping := range o.config.Roles {
		if !slices.Contains(values, any(mapping.ClaimValue)) || !mapping.Role.Includes(grant.Role) {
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
