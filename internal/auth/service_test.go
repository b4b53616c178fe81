package auth

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/control/controltest"
)

const testPassword = "correct horse battery"

var (
	testSource   = netip.MustParseAddr("192.0.2.1")
	patrolViewer = Grant{RoleViewer, []string{"patrol"}}
)

type fixture struct {
	*Service
	store       *controltest.Store
	credentials Credentials
	admin       Principal
}

func newFixture(t testing.TB) fixture {
	ops, credentials := NewFirstAdministrator()
	f := fixture{store: controltest.NewStore(), credentials: credentials}
	_, err := f.store.Commit(t.Context(), ops...)
	require.NoError(t, err)
	f.Service = f.newNode(t, "k")
	f.admin, err = f.Authenticate(t.Context(), credentials.APIToken)
	require.NoError(t, err)
	return f
}

func (f fixture) newNode(t testing.TB, keyByte string) *Service {
	service, err := New(Config{Store: f.store, SigningKey: []byte(strings.Repeat(keyByte, minSigningKeySize))})
	require.NoError(t, err)
	t.Cleanup(service.Close)
	return service
}

func (f fixture) addAndSignIn(t testing.TB, name string, grant Grant) Session {
	_, err := f.AddUser(t.Context(), f.admin, name, testPassword, grant)
	require.NoError(t, err)
	session, err := f.SignIn(t.Context(), name, testPassword, testSource)
	require.NoError(t, err)
	return session
}

func requireCode(t testing.TB, expected apierror.Code, err error) {
	t.Helper()
	require.True(t, apierror.HasCode(err, expected), "expected code %s, actual error: %v", expected, err)
}

func TestFirstAdministratorHasRandomSecretsThatAreNotStored(t *testing.T) {
	f := newFixture(t)
	_, other := NewFirstAdministrator()
	require.NotEqual(t, other.Password, f.credentials.Password)
	_, err := f.Authenticate(t.Context(), other.APIToken)
	requireCode(t, apierror.Unauthenticated, err)

	f.store.Watch("auth/", func(update control.Update) {
		require.Len(t, update.Entries, 2)
		for _, entry := range update.Entries {
			require.NotContains(t, string(entry.Value), f.credentials.Password)
			require.NotContains(t, string(entry.Value), f.credentials.APIToken)
		}
	})()
}

func TestSignInWithoutQuorumIsValidOnEveryNodeOfTheCluster(t *testing.T) {
	f := newFixture(t)
	f.store.SetQuorum(false)
	session, err := f.SignIn(t.Context(), " Admin ", f.credentials.Password, testSource)
	require.NoError(t, err)

	principal, err := f.newNode(t, "k").Authenticate(t.Context(), session.Token)
	require.NoError(t, err)
	require.Equal(t, "admin", principal.Name)
	_, err = f.newNode(t, "x").Authenticate(t.Context(), session.Token)
	requireCode(t, apierror.Unauthenticated, err)
}

func TestSessionEnds(t *testing.T) {
	updateUser := func(t *testing.T, f fixture, update UserUpdate) {
		_, err := f.UpdateUser(t.Context(), f.admin, "desk1", update)
		require.NoError(t, err)
	}
	for name, endSession := range map[string]func(*testing.T, fixture, Session){
		"at its expiry": func(*testing.T, fixture, Session) { time.Sleep(DefaultSessionLifetime + time.Second) },
		"on sign-out":   func(t *testing.T, f fixture, s Session) { require.NoError(t, f.SignOut(t.Context(), s.Principal)) },
		"on a password reset": func(t *testing.T, f fixture, _ Session) {
			updateUser(t, f, UserUpdate{Password: new("another password")})
		},
		"on disabling, even after enabling": func(t *testing.T, f fixture, _ Session) {
			updateUser(t, f, UserUpdate{Disabled: new(true)})
			_, err := f.SignIn(t.Context(), "desk1", testPassword, testSource)
			requireCode(t, apierror.Unauthenticated, err)
			updateUser(t, f, UserUpdate{Disabled: new(false)})
		},
		"on deletion, even if the name is reused": func(t *testing.T, f fixture, _ Session) {
			require.NoError(t, f.DeleteUser(t.Context(), f.admin, "desk1"))
			f.addAndSignIn(t, "desk1", patrolViewer)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t)
				session := f.addAndSignIn(t, "desk1", patrolViewer)
				_, err := f.Refresh(session.Principal)
				require.NoError(t, err)

				endSession(t, f, session)
				_, err = f.Refresh(session.Principal)
				requireCode(t, apierror.Unauthenticated, err)
				_, err = f.newNode(t, "k").Authenticate(t.Context(), session.Token)
				requireCode(t, apierror.Unauthenticated, err)
			})
		})
	}
}

func TestSignOutPurgesExpiredRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		require.NoError(t, f.SignOut(t.Context(), f.addAndSignIn(t, "desk1", patrolViewer).Principal))
		time.Sleep(2 * DefaultSessionLifetime)
		require.NoError(t, f.SignOut(t.Context(), f.addAndSignIn(t, "desk2", patrolViewer).Principal))
		require.Equal(t, 1, f.signOuts.Len())
	})
}

func TestFailedSignInsAreLimitedWithoutLockingOutOtherAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		for range failureLimits[0].burst {
			_, err := f.SignIn(t.Context(), "admin", "wrong", testSource)
			requireCode(t, apierror.Unauthenticated, err)
		}
		_, err := f.SignIn(t.Context(), "ADMIN", f.credentials.Password, testSource)
		requireCode(t, apierror.RateLimited, err)

		other := testSource.Next()
		for f.failures.findBuckets("admin", other)[0] == f.failures.findBuckets("admin", testSource)[0] {
			other = other.Next()
		}
		_, err = f.SignIn(t.Context(), "admin", f.credentials.Password, other)
		require.NoError(t, err)

		time.Sleep(failureLimits[0].interval + time.Second)
		_, err = f.SignIn(t.Context(), "admin", f.credentials.Password, testSource)
		require.NoError(t, err)
	})
}

func TestFailuresAreLimitedAcrossAddressesAndAcrossUsers(t *testing.T) {
	limiter, source := newFailureLimiter(), testSource
	for index := range 200 {
		source = source.Next()
		limiter.findBuckets("admin", source).countFailure()
		limiter.findBuckets(fmt.Sprint("user", index), testSource).countFailure()
	}
	requireCode(t, apierror.RateLimited, limiter.findBuckets("admin", source.Next()).checkLimits())
	requireCode(t, apierror.RateLimited, limiter.findBuckets("another", testSource).checkLimits())
}

func TestClaimsAreValidOnlyForTheirPurposeResourceAndLifetime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		ticket := f.NewDownloadTicket(f.admin, "/a")
		code, err := f.NewSignInCode(f.admin, time.Minute)
		require.NoError(t, err)
		_, err = f.AuthenticateDownload(t.Context(), ticket, "/a")
		require.NoError(t, err)
		session, err := f.SignInWithCode(t.Context(), code)
		require.NoError(t, err)

		_, err = f.NewSignInCode(session.Principal, time.Minute)
		requireCode(t, apierror.Invalid, err)
		_, err = f.AuthenticateDownload(t.Context(), ticket, "/b")
		requireCode(t, apierror.Unauthenticated, err)
		_, err = f.Authenticate(t.Context(), code)
		requireCode(t, apierror.Unauthenticated, err)
		_, err = f.SignInWithCode(t.Context(), session.Token)
		requireCode(t, apierror.Unauthenticated, err)

		time.Sleep(time.Minute + time.Second)
		_, err = f.AuthenticateDownload(t.Context(), ticket, "/a")
		require.ErrorContains(t, err, "expired")
		_, err = f.SignInWithCode(t.Context(), code)
		require.ErrorContains(t, err, "expired")
	})
}

func FuzzAuthenticate(f *testing.F) {
	fixture := newFixture(f)
	session := fixture.addAndSignIn(f, "desk1", patrolViewer)
	for _, seed := range []string{"", session.Token, session.Token + "A", fixture.credentials.APIToken, "fct1.YWRtaW4.", "fcs1.."} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, bearer string) {
		_, err := fixture.Authenticate(t.Context(), bearer)
		require.Equal(t, bearer == session.Token || bearer == fixture.credentials.APIToken, err == nil)
	})
}
