package auth

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"example.com/fieldcam/client/apierror"
)

const (
	// OIDCAttemptLifetime is the time that a user has to sign in at the provider.
	OIDCAttemptLifetime = 10 * time.Minute

	oidcRequestTimeout = 10 * time.Second
	oidcCodeLifetime   = 30 * time.Second
)

// OIDCConfig configures single sign-on.
type OIDCConfig struct {
	Issuer, ClientID, ClientSecret string
	// GroupsClaim is the ID token claim that Roles are matched against. It defaults to "groups".
	GroupsClaim string
	Roles       []RoleMapping
	// CheckInterval is the time between two checks of a signed-in user at the provider.
	CheckInterval time.Duration
}

// RoleMapping gives a grant to the users whose groups claim contains ClaimValue.
type RoleMapping struct {
	ClaimValue string
	Grant
}

// OIDC signs users in through the authorization code flow with PKCE. It keeps no state per attempt,
// so the callback may reach another node.
type OIDC struct {
	service    *Service
	config     OIDCConfig
	httpClient *http.Client
	// provider is discovered on first use, so that a node starts while the provider is down.
	provider atomic.Pointer[oidc.Provider]
}

// oidcAttempt is kept by the browser, signed, between the redirect and the callback.
type oidcAttempt struct {
	State       string `json:"state"`
	Nonce       string `json:"nonce"`
	Verifier    string `json:"verifier"`
	RedirectURL string `json:"redirect_url"`
}

// NewOIDC validates config. It must precede any use of service, and does not contact the provider.
func NewOIDC(service *Service, config OIDCConfig) (*OIDC, error) {
	for _, mapping := range config.Roles {
		if err := mapping.validate(); err != nil {
			return nil, fmt.Errorf("configure single sign-on for claim value %q: %w", mapping.ClaimValue, err)
		}
	}
	config.GroupsClaim = cmp.Or(config.GroupsClaim, "groups")
	service.roleMappings = config.Roles
	return &OIDC{service: service, config: config, httpClient: &http.Client{Timeout: oidcRequestTimeout}}, nil
}

// StartSignIn returns the provider's URL, and a value that the browser must present at redirectURL.
func (o *OIDC) StartSignIn(ctx context.Context, redirectURL string) (providerURL, signedAttempt string, err error) {
	provider, err := o.discoverProvider(oidc.ClientContext(ctx, o.httpClient))
	if err != nil {
		return "", "", err
	}
	attempt := oidcAttempt{State: rand.Text(), Nonce: rand.Text(), Verifier: oauth2.GenerateVerifier(), RedirectURL: redirectURL}
	providerURL = o.newOAuthConfig(provider, redirectURL).AuthCodeURL(attempt.State, oidc.Nonce(attempt.Nonce),
		oauth2.S256ChallengeOption(attempt.Verifier))
	return providerURL, signClaim(o.service, purposeOIDCState, attempt, OIDCAttemptLifetime), nil
}

// NewSignInCode returns a code for Service.SignInWithCode, for a user that VerifyCallback accepted.
func (o *OIDC) NewSignInCode(user User) string {
	return signClaim(o.service, purposeSignInCode, credential{Account: user.Name, Generation: user.Generation}, oidcCodeLifetime)
}

// VerifyCallback returns the user of the provider's callback. It also returns a known user who is refused.
func (o *OIDC) VerifyCallback(ctx context.Context, signedAttempt, state, authorizationCode string) (User, error) {
	attempt, err := verifyClaim[oidcAttempt](o.service, purposeOIDCState, signedAttempt)
	if err != nil {
		return User{}, err
	}
	if state != attempt.State {
		return User{}, apierror.Errorf(apierror.Unauthenticated, "parameter state belongs to another single sign-on attempt")
	}
	ctx = oidc.ClientContext(ctx, o.httpClient)
	provider, err := o.discoverProvider(ctx)
	if err != nil {
		return User{}, err
	}
	tokens, style, err := requestTokens(o.newOAuthConfig(provider, attempt.RedirectURL), 0, func(config *oauth2.Config) (*oauth2.Token, error) {
		return config.Exchange(ctx, authorizationCode, oauth2.VerifierOption(attempt.Verifier))
	})
	if err != nil {
		return User{}, apierror.Errorf(apierror.Unauthenticated, "exchange the authorization code: %v", err)
	}
	idToken, err := o.verifyIDToken(ctx, provider, tokens)
	if err != nil {
		return User{}, err
	}
	if idToken.Nonce != attempt.Nonce {
		return User{}, apierror.Errorf(apierror.Unauthenticated, "the ID token's nonce belongs to another single sign-on attempt")
	}
	// go-oidc accepts a token without a subject, and all such users would share one account.
	if idToken.Subject == "" {
		return User{}, apierror.Errorf(apierror.Unauthenticated, `the ID token has no claim "sub"`)
	}
	claims, err := o.readClaims(ctx, provider, tokens, idToken)
	if err != nil {
		return User{}, err
	}
	user, err := o.provisionUser(ctx, idToken, claims)
	if err == nil {
		o.saveRefreshToken(ctx, user, idToken.Subject, tokens.RefreshToken, style)
	}
	return user, err
}

func (o *OIDC) verifyIDToken(ctx context.Context, provider *oidc.Provider, tokens *oauth2.Token) (*oidc.IDToken, error) {
	rawIDToken, _ := tokens.Extra("id_token").(string)
	idToken, err := provider.Verifier(&oidc.Config{ClientID: o.config.ClientID}).Verify(ctx, rawIDToken)
	if err != nil {
		return nil, apierror.Errorf(apierror.Unauthenticated, "verify the ID token: %v", err)
	}
	return idToken, nil
}

func (o *OIDC) discoverProvider(ctx context.Context) (*oidc.Provider, error) {
	if provider := o.provider.Load(); provider != nil {
		return provider, nil
	}
	provider, err := oidc.NewProvider(ctx, o.config.Issuer)
	if err != nil {
		return nil, apierror.Errorf(apierror.Unavailable, "single sign-on provider %s is unavailable; use a local account: %v",
			o.config.Issuer, err)
	}
	o.provider.Store(provider)
	return provider, nil
}

func (o *OIDC) newOAuthConfig(provider *oidc.Provider, redirectURL string) *oauth2.Config {
	scopes := []string{oidc.ScopeOpenID, "profile", "email"}
	// Some providers send the claim only for a scope of the same name; others refuse unknown scopes.
	var metadata struct {
		Scopes []string `json:"scopes_supported"`
	}
	_ = provider.Claims(&metadata) // A provider need not list its scopes.
	for _, scope := range []string{o.config.GroupsClaim, oidc.ScopeOfflineAccess} {
		if slices.Contains(metadata.Scopes, scope) {
			scopes = append(scopes, scope)
		}
	}
	return &oauth2.Config{
		ClientID:     o.config.ClientID,
		ClientSecret: o.config.ClientSecret,
		Endpoint:     provider.Endpoint(),
		RedirectURL:  redirectURL,
		Scopes:       scopes,
	}
}
