package auth

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client/apierror"
)

func TestAddUserRefusesInvalidInput(t *testing.T) {
	f := newFixture(t)
	for _, test := range []struct {
		name, password  string
		grant           Grant
		expectedMessage string
	}{
		{"", testPassword, patrolViewer, "name has 0 characters"},
		{"token:admin", testPassword, patrolViewer, "must start with a letter"},
		{"ADMIN", testPassword, patrolViewer, "already in use"},
		{"desk1", "short", patrolViewer, "password has 5 characters"},
		{"desk1", testPassword, Grant{"root", []string{}}, `role "root"`},
		{"desk1", testPassword, Grant{Role: RoleViewer}, "groups is missing"},
	} {
		_, err := f.AddUser(t.Context(), f.admin, test.name, test.password, test.grant)
		require.ErrorContains(t, err, test.expectedMessage)
	}
	require.Len(t, f.ListUsers(f.admin), 1)
}

func TestGroupAdministratorManagesOnlyAccountsWithinTheirGroups(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	actor := f.addAndSignIn(t, "patrol-admin", Grant{RoleAdministrator, []string{"patrol"}}).Principal
	_, err := f.AddUser(ctx, actor, "desk1", testPassword, patrolViewer)
	require.NoError(t, err)
	require.Len(t, f.ListUsers(actor), 2)
	require.Empty(t, f.ListTokens(actor))

	for _, groups := range [][]string{{AllGroups}, {"patrol", "fire"}} {
		grant := Grant{RoleViewer, groups}
		_, err = f.AddUser(ctx, actor, "desk2", testPassword, grant)
		requireCode(t, apierror.Forbidden, err)
		_, err = f.UpdateUser(ctx, actor, "patrol-admin", UserUpdate{Grant: Grant{Groups: groups}})
		requireCode(t, apierror.Forbidden, err)
		_, _, err = f.CreateToken(ctx, actor, "map", grant, time.Time{})
		requireCode(t, apierror.Forbidden, err)
	}
	_, err = f.UpdateUser(ctx, actor, "admin", UserUpdate{Password: new(testPassword)})
	requireCode(t, apierror.NotFound, err)
	requireCode(t, apierror.NotFound, f.DeleteUser(ctx, actor, "admin"))
	requireCode(t, apierror.NotFound, f.RevokeToken(ctx, actor, "admin"))
}

func TestAdministratorCannotRemoveOwnAccess(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	actor := f.addAndSignIn(t, "operator", f.admin.Grant).Principal
	for _, update := range []UserUpdate{{Disabled: new(true)}, {Grant: Grant{Role: RoleViewer}},
		{Grant: Grant{Groups: []string{"patrol"}}}} {
		_, err := f.UpdateUser(ctx, actor, "Operator", update)
		requireCode(t, apierror.Conflict, err)
	}
	requireCode(t, apierror.Conflict, f.DeleteUser(ctx, actor, "operator"))
	requireCode(t, apierror.Conflict, f.RevokeToken(ctx, f.admin, "admin"))
}

func TestNewRoleAppliesToOpenSession(t *testing.T) {
	f := newFixture(t)
	session := f.addAndSignIn(t, "desk1", Grant{RoleSupervisor, []string{AllGroups}})
	_, err := f.UpdateUser(t.Context(), f.admin, "desk1", UserUpdate{Grant: patrolViewer})
	require.NoError(t, err)
	principal, err := f.Authenticate(t.Context(), session.Token)
	require.NoError(t, err)
	require.Equal(t, patrolViewer, principal.Grant)
}

func TestChangePasswordRequiresTheCurrentOneAndReplacesTheSession(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	session := f.addAndSignIn(t, "desk1", patrolViewer)
	_, err := f.ChangePassword(ctx, session.Principal, "wrong", "another password", testSource)
	requireCode(t, apierror.Invalid, err)

	replacement, err := f.ChangePassword(ctx, session.Principal, testPassword, "another password", testSource)
	require.NoError(t, err)
	_, err = f.Authenticate(ctx, replacement.Token)
	require.NoError(t, err)
	_, err = f.Authenticate(ctx, session.Token)
	requireCode(t, apierror.Unauthenticated, err)
	_, err = f.SignIn(ctx, "desk1", "another password", testSource)
	require.NoError(t, err)
}

func TestTokenAndItsSessionsEndOnExpiryOrRevocation(t *testing.T) {
	for _, isRevoked := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f, ctx := newFixture(t), t.Context()
			_, secret, err := f.CreateToken(ctx, f.admin, "map", patrolViewer, time.Now().Add(time.Hour))
			require.NoError(t, err)
			principal, err := f.Authenticate(ctx, secret)
			require.NoError(t, err)
			require.Equal(t, "token:map", principal.Name)
			code, err := f.NewSignInCode(principal, time.Minute)
			require.NoError(t, err)
			session, err := f.SignInWithCode(ctx, code)
			require.NoError(t, err)

			if isRevoked {
				require.NoError(t, f.RevokeToken(ctx, f.admin, "map"))
			} else {
				time.Sleep(time.Hour + time.Second)
			}
			for _, bearer := range []string{secret, session.Token} {
				_, err = f.Authenticate(ctx, bearer)
				requireCode(t, apierror.Unauthenticated, err)
			}
		})
	}
}

func TestClaimMapsToHighestRoleWithOnlyThatRolesGroups(t *testing.T) {
	provider := OIDC{config: OIDCConfig{Roles: []RoleMapping{
		{"fire-command", Grant{RoleSupervisor, []string{"fire"}}},
		{"dispatch", Grant{RoleViewer, []string{AllGroups}}},
		{"air-command", Grant{RoleSupervisor, []string{"drone", "fire"}}},
	}}}
	mapClaim := func(claim any) Grant { return mapGrant(provider.config.Roles, provider.matchGroups(claim)) }
	require.Equal(t, Grant{RoleViewer, []string{AllGroups}}, mapClaim("dispatch"))
	require.Equal(t, Grant{RoleSupervisor, []string{"drone", "fire"}}, mapClaim([]any{"dispatch", "fire-command", "air-command"}))
	require.Zero(t, mapClaim(nil))
	require.Zero(t, mapClaim([]any{map[string]any{}, 1.0, "payroll"}))
}

func TestGroupsEditedFromAStaleListAreRefused(t *testing.T) {
	f := newFixture(t)
	f.addAndSignIn(t, "desk1", patrolViewer)
	update := UserUpdate{Grant: Grant{Groups: []string{"patrol", "fire", "air"}}, ExpectedGroups: []string{"patrol", "fire"}}
	_, err := f.UpdateUser(t.Context(), f.admin, "desk1", update)
	requireCode(t, apierror.Conflict, err)
	update.ExpectedGroups = patrolViewer.Groups
	_, err = f.UpdateUser(t.Context(), f.admin, "desk1", update)
	require.NoError(t, err)
}

func TestOpenSingleSignOnSessionFollowsTheConfiguredRoles(t *testing.T) {
	f := newFixture(t)
	roles := []RoleMapping{{"dispatch", patrolViewer}, {"command", Grant{RoleSupervisor, []string{AllGroups}}}}
	provider, err := NewOIDC(f.Service, OIDCConfig{Roles: roles})
	require.NoError(t, err)
	user, err := provider.provisionUser(t.Context(), &oidc.IDToken{Subject: "1"}, map[string]any{"groups": []any{"dispatch", "command"}})
	require.NoError(t, err)
	session, err := f.SignInWithCode(t.Context(), provider.NewSignInCode(user))
	require.NoError(t, err)

	restarted := f.newNode(t, "k")
	_, err = restarted.Authenticate(t.Context(), session.Token)
	requireCode(t, apierror.Unauthenticated, err)
	_, err = NewOIDC(restarted, OIDCConfig{Roles: roles[:1]})
	require.NoError(t, err)
	principal, err := restarted.Authenticate(t.Context(), session.Token)
	require.NoError(t, err)
	require.Equal(t, patrolViewer, principal.Grant)
}

func TestSignOutWithoutQuorumAppliesAtOnceAndSpreadsLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		session := f.addAndSignIn(t, "desk1", patrolViewer)
		go f.RetrySignOuts(t.Context())
		f.store.SetQuorum(false)
		require.Error(t, f.SignOut(t.Context(), session.Principal))
		_, err := f.Authenticate(t.Context(), session.Token)
		requireCode(t, apierror.Unauthenticated, err)

		f.store.SetQuorum(true)
		time.Sleep(2 * signOutRetryInterval)
		_, err = f.newNode(t, "k").Authenticate(t.Context(), session.Token)
		requireCode(t, apierror.Unauthenticated, err)
	})
}

func TestEntraUserKeepsTheAccountAfterANewAppRegistration(t *testing.T) {
	provider, err := NewOIDC(newFixture(t).Service, OIDCConfig{Roles: []RoleMapping{{"dispatch", patrolViewer}}})
	require.NoError(t, err)
	signIn := func(issuer, subject, objectID string) error {
		claims := map[string]any{"groups": "dispatch", "email": "desk1@example.org", "tid": "tenant", "oid": objectID}
		_, err := provider.provisionUser(t.Context(), &oidc.IDToken{Issuer: issuer, Subject: subject}, claims)
		return err
	}
	const issuer = "https://login.example/tenant/v2.0"
	require.NoError(t, signIn(issuer, "first registration", "1"))
	require.NoError(t, signIn(issuer, "second registration", "1"))
	require.ErrorContains(t, signIn(issuer, "another user", "2"), "delete that account")
	require.ErrorContains(t, signIn("https://other.example", "another provider", "1"), "delete that account")
}

func TestRefusedSingleSignOnEndsTheSessionWithoutAQuorum(t *testing.T) {
	f := newFixture(t)
	provider, err := NewOIDC(f.Service, OIDCConfig{Roles: []RoleMapping{{"dispatch", patrolViewer}}})
	require.NoError(t, err)
	signIn := func(group string) (Session, error) {
		user, err := provider.provisionUser(t.Context(), &oidc.IDToken{Subject: "1"}, map[string]any{"groups": group})
		if err != nil {
			return Session{}, err
		}
		return f.SignInWithCode(t.Context(), provider.NewSignInCode(user))
	}
	session, err := signIn("dispatch")
	require.NoError(t, err)
	f.store.SetQuorum(false)
	_, err = signIn("payroll")
	requireCode(t, apierror.Forbidden, err)
	_, err = f.Authenticate(t.Context(), session.Token)
	requireCode(t, apierror.Unauthenticated, err)

	f.store.SetQuorum(true)
	_, err = signIn("dispatch")
	require.NoError(t, err)
}
