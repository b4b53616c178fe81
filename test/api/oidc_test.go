package api_test

import (
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/oauth2"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/sim/localcluster"
)

type claims = map[string]any

type testProvider struct {
	*httptest.Server
	// refreshTokens maps each unused token to the claims of its sign-in, in JSON.
	refreshTokens sync.Map
	// refreshOverrides maps a subject to the claims that a refresh replaces, or to its "error" and "status".
	refreshOverrides sync.Map
	refreshCount     atomic.Int64
}

// refreshClaims returns the claims for the refresh token in r, or writes an error and returns "".
func (p *testProvider) refreshClaims(w http.ResponseWriter, r *http.Request) string {
	defer p.refreshCount.Add(1)
	idToken := claims{"error": "invalid_grant", "status": http.StatusBadRequest}
	if payload, isKnown := p.refreshTokens.Load(r.FormValue("refresh_token")); isKnown {
		clear(idToken)
		_ = json.Unmarshal([]byte(payload.(string)), &idToken)
	}
	if overrides, exists := p.refreshOverrides.Load(idToken["sub"]); exists {
		maps.Copy(idToken, overrides.(claims))
	}
	if idToken["error"] != nil {
		w.WriteHeader(idToken["status"].(int))
		_ = json.NewEncoder(w).Encode(claims{"error": idToken["error"]})
		return ""
	}
	p.refreshTokens.Delete(r.FormValue("refresh_token"))
	if idToken["drop_answer"] != nil {
		_, _ = w.Write([]byte("{"))
		http.NewResponseController(w).Flush()
		panic(http.ErrAbortHandler)
	}
	payload, _ := json.Marshal(idToken)
	return string(payload)
}

// startProvider runs a provider whose authorization code is a PKCE challenge, a space, and the
// claims of the ID token to issue. Its UserInfo endpoint answers with the claim "userinfo". It issues a refresh
// token, which is valid once, unless the claim "no_refresh" is set.
func startProvider(t *testing.T) *testProvider {
	provider := &testProvider{}
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	discovery := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "1", Algorithm: oidc.RS256}}}
	mux := http.NewServeMux()
	mux.Handle("/", discovery)
	mux.HandleFunc("/.well-known/openid-configuration", func(w http.ResponseWriter, r *http.Request) {
		recorder, metadata := httptest.NewRecorder(), claims{"userinfo_endpoint": "http://" + r.Host + "/userinfo"}
		discovery.ServeHTTP(recorder, r)
		_ = json.NewDecoder(recorder.Body).Decode(&metadata)
		_ = json.NewEncoder(w).Encode(metadata)
	})
	mux.HandleFunc("/userinfo", func(w http.ResponseWriter, r *http.Request) {
		var accessToken claims
		_ = json.Unmarshal([]byte(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")), &accessToken)
		_ = json.NewEncoder(w).Encode(accessToken["userinfo"])
	})
	mux.HandleFunc("POST /token", func(w http.ResponseWriter, r *http.Request) {
		challenge, payload, _ := strings.Cut(r.FormValue("code"), " ")
		isRefresh := r.FormValue("grant_type") == "refresh_token"
		if _, secret, _ := r.BasicAuth(); secret != "secret" ||
			!isRefresh && challenge != oauth2.S256ChallengeFromVerifier(r.FormValue("code_verifier")) {
			w.Header().Set("Content-Type", "application/json")
			w.WriteHeader(http.StatusBadRequest)
			_ = json.NewEncoder(w).Encode(claims{"error": "invalid_request"})
			return
		}
		w.Header().Set("Content-Type", "application/json")
		if isRefresh {
			if payload = provider.refreshClaims(w, r); payload == "" {
				return
			}
		}
		response := claims{"access_token": payload, "id_token": oidctest.SignIDToken(key, "1", oidc.RS256, payload)}
		if token := rand.Text(); !strings.Contains(payload, "no_refresh") {
			response["refresh_token"] = token
			provider.refreshTokens.Store(token, payload)
		}
		if strings.Contains(payload, "no_id_token") {
			delete(response, "id_token")
		}
		_ = json.NewEncoder(w).Encode(response)
	})
	provider.Server = httptest.NewServer(mux)
	t.Cleanup(provider.Close)
	discovery.SetIssuer(provider.URL)
	return provider
}

// runSingleSignOn acts as the browser and returns the fragment of the final console URL. overrides
// replace claims, and the callback's "state".
func (f fixture) runSingleSignOn(t *testing.T, overrides claims) url.Values {
	response := f.sendRequest(t, "", "GET /api/v1/oidc/start")
	location, err := url.Parse(response.header.Get("Location"))
	require.NoError(t, err)
	if request := location.Query(); location.IsAbs() {
		idToken := claims{
			"iss": "http://" + location.Host, "aud": "fieldcam", "exp": time.Now().Add(time.Hour).Unix(), "nonce": request.Get("nonce"),
			"sub": "1", "preferred_username": "Desk1@example.org", "groups": []string{"command"}, "state": request.Get("state"),
		}
		maps.Copy(idToken, overrides)
		maps.DeleteFunc(idToken, func(_ string, value any) bool { return value == nil })
		payload, err := json.Marshal(idToken)
		require.NoError(t, err)
		callback := url.Values{"state": {idToken["state"].(string)}, "code": {request.Get("code_challenge") + " " + string(payload)}}
		cookie, _, _ := strings.Cut(response.header.Get("Set-Cookie"), ";")
		response = f.sendRequest(t, "", "GET /api/v1/oidc/callback?"+callback.Encode(), "Cookie", cookie)
	}
	fragment, err := url.ParseQuery(strings.TrimPrefix(response.header.Get("Location"), "/#"))
	require.NoError(t, err)
	return fragment
}

func TestSingleSignOn(t *testing.T) {
	t.Parallel()
	provider := startProvider(t)
	f, ctx := newFixture(t, localcluster.Options{Configure: func(_ int, node *config.Node) {
		node.OIDC.Issuer, node.OIDC.ClientID, node.OIDC.ClientSecret = provider.URL, "fieldcam", "secret"
		node.OIDC.CheckInterval = time.Second
		node.OIDC.Roles = []config.OIDCRole{
			{ClaimValue: "command", Role: "supervisor", CameraGroups: []string{"Patrol"}},
			{ClaimValue: "dispatch", Role: "viewer", CameraGroups: []string{"Patrol"}},
		}
	}}), t.Context()

	session, err := f.newClient(t, 1, "").SignIn(ctx, client.SignInRequest{Code: f.runSingleSignOn(t, nil).Get("code")})
	require.NoError(t, err)
	require.Equal(t, client.Identity{Name: "desk1@example.org", Role: supervisor, Groups: []string{"patrol"}}, session.User)

	for expected, overrides := range map[string]claims{
		"parameter state": {"state": "other"},
		"nonce":           {"nonce": "other"},
		"audience":        {"aud": "other"},
		"expired":         {"exp": 1},
		"matches no role": {"sub": "6", "groups": "payroll"},
		"group overage": {"sub": "6", "groups": nil, "_claim_names": claims{"groups": "a"},
			"_claim_sources": claims{"a": claims{}}},
		"app registration sends": {"sub": "6", "groups": nil, "userinfo": claims{"sub": "6"}},
		`no claim "sub"`:         {"sub": nil},
		"subject differs":        {"groups": nil, "userinfo": claims{"sub": "2", "groups": "command"}},
		"already in use":         {"sub": "2", "preferred_username": "admin"},
	} {
		require.Contains(t, f.runSingleSignOn(t, overrides).Get("error"), expected)
	}

	for expectedName, overrides := range map[string]claims{
		`^guest@example\.org$`: {"sub": "3", "preferred_username": "guest#EXT#@example.org", "email": "guest@example.org"},
		`^sso-.{12}$`:          {"sub": "provider|4", "preferred_username": "Desk 4"},
		`^desk5$`: {"sub": "5", "preferred_username": "desk5", "groups": nil,
			"userinfo": claims{"sub": "5", "groups": "command"}},
	} {
		other, err := f.newClient(t, 0, "").SignIn(ctx, client.SignInRequest{Code: f.runSingleSignOn(t, overrides).Get("code")})
		require.NoError(t, err)
		require.Regexp(t, expectedName, other.User.Name)
	}

	require.Contains(t, f.runSingleSignOn(t, claims{"groups": "payroll"}).Get("error"), "add you to a group")
	require.NotEmpty(t, f.runSingleSignOn(t, nil).Get("code"))
	_, err = f.newClient(t, 0, session.Token).GetSession(ctx)
	requireCode(t, apierror.Unauthenticated, err)
	waitForAuditEvent(t, f.admin, client.AuditFilter{Actor: session.User.Name, Action: "session.refuse"})
	session, err = f.newClient(t, 0, "").SignIn(ctx, client.SignInRequest{Code: f.runSingleSignOn(t, nil).Get("code")})
	require.NoError(t, err)

	_, err = f.admin.UpdateUser(ctx, session.User.Name, client.UserUpdate{Disabled: new(true)})
	require.NoError(t, err)
	require.Contains(t, f.runSingleSignOn(t, claims{"preferred_username": "renamed"}).Get("error"), "is disabled")
	_, err = f.newClient(t, 0, session.Token).GetSession(ctx)
	requireCode(t, apierror.Unauthenticated, err)

	t.Run("sessions follow the provider", func(t *testing.T) { f.checkSessionsFollowProvider(t, provider) })
	t.Run("the provider's changes of an account are audited", func(t *testing.T) {
		waitForAuditEvent(t, f.admin, client.AuditFilter{Actor: "demoted", Action: "user.add", Text: "supervisor"})
		waitForAuditEvent(t, f.admin, client.AuditFilter{Actor: "demoted", Action: "user.update", Text: "viewer"})
	})
	t.Run("a lost answer to a refresh leaves time for a renewal", func(t *testing.T) {
		code := f.runSingleSignOn(t, claims{"sub": "lost", "preferred_username": "lost", "drop_answer": true}).Get("code")
		session, err := f.newClient(t, 0, "").SignIn(ctx, client.SignInRequest{Code: code})
		require.NoError(t, err)
		own, token := f.newClient(t, 0, session.Token), session.Token
		waitUntil(t, "the provider refuses the used token", func() bool {
			session, err = own.GetSession(ctx)
			return err != nil || session.RenewWithinSeconds != 0
		})
		require.NoError(t, err)
		require.InDelta(t, 15*60, session.RenewWithinSeconds, 60)
		require.Equal(t, http.StatusConflict, f.sendRequest(t, token, "POST /api/v1/session/extension").status)
	})
	t.Run("a withdrawn account is outside other groups", func(t *testing.T) {
		require.NotEmpty(t, f.runSingleSignOn(t, claims{"sub": "withdrawn", "preferred_username": "withdrawn"}).Get("code"))
		require.NotEmpty(t, f.runSingleSignOn(t, claims{"sub": "withdrawn", "groups": "payroll"}).Get("error"))
		outsider := f.newClient(t, 0, f.addUser(t, "fire-admin", client.RoleAdministrator, "fire"))
		_, err := outsider.UpdateUser(ctx, "withdrawn", client.UserUpdate{Disabled: new(true)})
		requireCode(t, apierror.NotFound, err)
		requireCode(t, apierror.NotFound, outsider.DeleteUser(ctx, "withdrawn"))
		require.NoError(t, f.admin.DeleteUser(ctx, "withdrawn"))
	})

	const extension = "POST /api/v1/session/extension"
	unchecked, err := f.newClient(t, 1, "").SignIn(ctx, client.SignInRequest{
		Code: f.runSingleSignOn(t, claims{"sub": "extended", "preferred_username": "extended", "no_refresh": true}).Get("code"),
	})
	require.NoError(t, err)
	require.Equal(t, http.StatusConflict, f.sendRequest(t, unchecked.Token, extension).status)
	provider.Close()
	var extended client.Session
	require.NoError(t, json.Unmarshal([]byte(f.sendRequest(t, unchecked.Token, extension).body), &extended))
	extendedClient := f.newClient(t, 2, extended.Token)
	extended, err = extendedClient.GetSession(ctx)
	require.NoError(t, err)
	require.InDelta(t, 15*60, extended.RenewWithinSeconds, 60)
	t.Run("a sign-out ends the token from before an extension", func(t *testing.T) {
		require.NoError(t, extendedClient.SignOut(ctx))
		_, err := f.newClient(t, 2, unchecked.Token).GetSession(ctx)
		requireCode(t, apierror.Unauthenticated, err)
	})
	require.Contains(t, f.runSingleSignOn(t, nil).Get("error"), "exchange the authorization code")
	require.NotEmpty(t, f.addUser(t, "local", viewer, "*"))
}

func (f fixture) checkSessionsFollowProvider(t *testing.T, provider *testProvider) {
	signIn := func(subject string, overrides claims) client.Session {
		overrides["sub"], overrides["preferred_username"] = subject, subject
		session, err := f.newClient(t, 1, "").SignIn(t.Context(), client.SignInRequest{Code: f.runSingleSignOn(t, overrides).Get("code")})
		require.NoError(t, err)
		return session
	}
	assert.WithinDuration(t, time.Now().Add(15*time.Minute), signIn("unchecked", claims{"no_refresh": true}).ExpiresAt.Time(), time.Minute)

	const signedOut client.Role = ""
	tests := map[string]struct {
		overrides claims
		expected  client.Role
	}{
		"unchanged":        {claims{}, supervisor},
		"provider-failure": {claims{"error": "invalid_grant", "status": http.StatusBadGateway}, supervisor},
		"expired-secret":   {claims{"error": "invalid_client", "status": http.StatusUnauthorized}, supervisor},
		"demoted":          {claims{"groups": "dispatch"}, viewer},
		"removed":          {claims{"error": "invalid_grant", "status": http.StatusBadRequest}, signedOut},
		"invalid-request":  {claims{"error": "invalid_request", "status": http.StatusBadRequest}, signedOut},
		"transferred":      {claims{"groups": "payroll"}, signedOut},
		"userinfo-only":    {claims{"no_id_token": true, "userinfo": claims{"sub": "userinfo-only", "groups": "payroll"}}, signedOut},
	}
	clients := map[string]*client.Client{}
	for subject, test := range tests {
		session := signIn(subject, claims{})
		require.WithinDuration(t, time.Now().Add(16*time.Hour), session.ExpiresAt.Time(), time.Minute)
		clients[subject] = f.newClient(t, 2, session.Token)
		provider.refreshOverrides.Store(subject, test.overrides)
	}
	waitForRoles := func() {
		for subject, test := range tests {
			waitUntil(t, "the role of "+subject+" is the expected one", func() bool {
				session, err := clients[subject].GetSession(t.Context())
				return session.User.Role == test.expected && (err == nil || apierror.HasCode(err, apierror.Unauthenticated))
			})
		}
	}
	waitForRoles()
	waitForAuditEvent(t, f.admin, client.AuditFilter{Actor: "removed", Action: "session.end", Text: "invalid_grant"})
	laterCount := provider.refreshCount.Load() + int64(2*len(tests))
	waitUntil(t, "the replaced refresh tokens are used", func() bool { return provider.refreshCount.Load() >= laterCount })
	waitForRoles()
}
