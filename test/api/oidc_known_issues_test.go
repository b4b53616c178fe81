//go:build knownissues

package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/sim/localcluster"
)

// After the dropped answer, the provider has no valid refresh token of the user, as after a removal.
func TestKnownIssueRemovalAfterALostRefreshAnswerEndsTheSession(t *testing.T) {
	provider := startProvider(t)
	f := newFixture(t, localcluster.Options{Configure: func(_ int, node *config.Node) {
		node.OIDC.Issuer, node.OIDC.ClientID, node.OIDC.ClientSecret = provider.URL, "fieldcam", "secret"
		node.OIDC.CheckInterval = time.Second
		node.OIDC.Roles = []config.OIDCRole{{ClaimValue: "command", Role: "supervisor", CameraGroups: []string{"Patrol"}}}
	}})
	code := f.runSingleSignOn(t, claims{"drop_answer": true}).Get("code")
	session, err := f.newClient(t, 0, "").SignIn(t.Context(), client.SignInRequest{Code: code})
	require.NoError(t, err)
	userClient := f.newClient(t, 0, session.Token)
	waitUntil(t, "the provider refuses the token", func() bool {
		session, err = userClient.GetSession(t.Context())
		return apierror.HasCode(err, apierror.Unauthenticated) || session.RenewWithinSeconds != 0
	})
	requireCode(t, apierror.Unauthenticated, err)
}
