package auth

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
	"golang.org/x/sync/errgroup"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/wait"
)

const (
	// uncheckedSessionLifetime limits a single sign-on session about which the provider cannot be asked.
	uncheckedSessionLifetime = 15 * time.Minute
	checkPollInterval        = time.Second
	maxConcurrentChecks      = 16
	// refreshCommitTimeout bounds what the lack of a quorum adds to a sign-in.
	refreshCommitTimeout = 3 * time.Second
)

// refusalCodes are the OAuth errors that concern the user. Others, such as invalid_client after the client
// secret has expired, would end every session at once.
var refusalCodes = []string{"invalid_grant", "access_denied", "interaction_required", "login_required", "consent_required", invalidRequestCode}

// invalidRequestCode is how some providers refuse a token, and how others refuse one kind of client authentication.
const invalidRequestCode = "invalid_request"

// refreshGrant is the provider's refresh token from a user's latest sign-in. Its row has the user's name.
type refreshGrant struct {
	Token   string `json:"token"`
	Issuer  string `json:"issuer"`
	Subject string `json:"subject"`
	// AuthStyle is the kind of client authentication with which Token was issued. An earlier release stored none.
	AuthStyle oauth2.AuthStyle `json:"auth_style,omitempty"`
	// Generation is the User.Generation of the sessions that depend on Token, and ExpiresAt the end of the last.
	Generation string    `json:"generation"`
	ExpiresAt  time.Time `json:"expires_at"`
	// MayBeUsed is set after a request whose answer, which may have replaced Token, was lost. A refusal then says nothing
	// about the user, whose sessions are unchecked until RenewBy.
	MayBeUsed bool      `json:"may_be_used,omitempty"`
	RenewBy   time.Time `json:"renew_by,omitzero"`
}

var refreshSchema = control.Schema[refreshGrant]{Prefix: "auth/refresh-tokens/", Version: 1}

// saveRefreshToken does not fail a sign-in: without the row, limitSingleSignOn shortens the session.
func (o *OIDC) saveRefreshToken(ctx context.Context, user User, subject, token string, style oauth2.AuthStyle) {
	ctx, cancel := context.WithTimeout(ctx, refreshCommitTimeout)
	defer cancel()
	err := errors.New("the provider issued no refresh token; allow the refresh_token grant and the scope offline_access for oidc.client_id")
	if token != "" {
		_, err = o.service.store.Commit(ctx, refreshSchema.PutOp(user.Name, refreshGrant{
			Token: token, AuthStyle: style, Issuer: o.config.Issuer, Subject: subject, Generation: user.Generation,
			ExpiresAt: time.Now().Add(oidcCodeLifetime + o.service.sessionLifetime),
		}))
	}
	if err != nil {
		o.service.logger.Warn("shortening a single sign-on session that cannot be checked", "user", user.Name, "error", err)
	}
}

// limitSingleSignOn returns the lifetime of a new session of subject, which ends no later than its checks.
func (s *Service) limitSingleSignOn(ctx context.Context, subject credential) time.Duration {
	s.syncAccounts(ctx)
	lifetime := uncheckedSessionLifetime
	if row, _ := s.refreshGrants.Get(subject.Account); row.Value.Generation == subject.Generation {
		lifetime = max(lifetime, time.Until(row.Value.ExpiresAt))
	}
	return min(lifetime, s.sessionLifetime)
}

func (p Principal) isExtendable() bool {
	return p.credential.ExtendableUntil.After(p.credential.ExpiresAt)
}

// GetRenewalDeadline returns when the session of principal ends early because the provider cannot be asked about it, or the zero time.
func (s *Service) GetRenewalDeadline(principal Principal) time.Time {
	if principal.isExtendable() {
		return principal.credential.ExpiresAt
	}
	if row, _ := s.refreshGrants.Get(principal.credential.Account); row.Value.Generation == principal.credential.Generation {
		return row.Value.RenewBy
	}
	return time.Time{}
}

// ExtendSession lengthens an unchecked session if the provider is unreachable, so that its outage signs nobody out.
func (o *OIDC) ExtendSession(ctx context.Context, principal Principal) (Session, error) {
	if _, err := oidc.NewProvider(oidc.ClientContext(ctx, o.httpClient), o.config.Issuer); err == nil || ctx.Err() != nil {
		return Session{}, apierror.Errorf(apierror.Conflict, "single sign-on provider %s is available; sign in through it", o.config.Issuer)
	}
	if !principal.isExtendable() {
		return Session{}, apierror.Errorf(apierror.Unavailable, "single sign-on provider %s is unreachable; the session continues", o.config.Issuer)
	}
	return o.service.signSession(principal, min(uncheckedSessionLifetime, time.Until(principal.credential.ExtendableUntil))), nil
}

// RunChecks asks the provider about every signed-in user once in each CheckInterval, until ctx ends. isLeader
// selects one node, because a provider may accept each refresh token only once.
func (o *OIDC) RunChecks(ctx context.Context, isLeader func() bool, onRefusal func(userName string, reason error)) {
	var checkedAt time.Time
	for wait.Sleep(ctx, checkPollInterval) == nil {
		if time.Since(checkedAt) < o.config.CheckInterval || !isLeader() || o.service.store.Sync(ctx) != nil {
			continue
		}
		checkedAt = time.Now()
		var checks errgroup.Group
		checks.SetLimit(maxConcurrentChecks)
		for _, row := range o.service.refreshGrants.Rows() {
			checks.Go(func() error {
				err := o.checkUser(oidc.ClientContext(ctx, o.httpClient), row)
				if apierror.HasCode(err, apierror.Forbidden) {
					onRefusal(row.Name, err)
					return nil
				}
				return err
			})
		}
		if err := checks.Wait(); err != nil && ctx.Err() == nil {
			o.service.logger.Warn("cannot check users at the single sign-on provider; their sessions continue", "error", err)
		}
	}
}

// checkUser applies the provider's present claims. An error with the code Forbidden means that the sessions have ended.
func (o *OIDC) checkUser(ctx context.Context, row control.Row[refreshGrant]) error {
	user, _ := o.service.users.Get(row.Name)
	if user.Value.Generation != row.Value.Generation || time.Now().After(row.Value.ExpiresAt) {
		_, err := o.service.store.CommitEach(ctx, []control.Op{refreshSchema.DeleteOp(row.Name).IfRevision(row.Revision)})
		return err
	}
	endSessions := func(reason string) error {
		// The row may be from before a sign-in, or before another node used the token.
		if current, err := refreshSchema.Read(ctx, o.service.store, row.Name); err != nil || current.Revision != row.Revision {
			return err
		}
		return errors.Join(apierror.Errorf(apierror.Forbidden, "%s", reason), o.withdrawAccess(ctx, user))
	}
	if row.Value.Issuer != o.config.Issuer { // One provider's token must not reach another.
		return endSessions("oidc.issuer has changed")
	}
	provider, err := o.discoverProvider(ctx)
	if err != nil {
		return err
	}
	var isSent atomic.Bool
	trace := &httptrace.ClientTrace{WroteHeaders: func() { isSent.Store(true) }}
	grant := row.Value
	tokens, style, err := requestTokens(o.newOAuthConfig(provider, ""), grant.AuthStyle, func(config *oauth2.Config) (*oauth2.Token, error) {
		return config.TokenSource(httptrace.WithClientTrace(ctx, trace), &oauth2.Token{RefreshToken: grant.Token}).Token()
	})
	switch code := findRefusalCode(err); {
	case err == nil:
		grant.Token, grant.AuthStyle, grant.MayBeUsed, grant.RenewBy = tokens.RefreshToken, style, false, time.Time{}
	case code == "":
		grant.MayBeUsed = grant.MayBeUsed || isSent.Load() && isAnswerLost(err)
	case grant.MayBeUsed && grant.RenewBy.IsZero():
		grant.RenewBy = time.Now().Add(uncheckedSessionLifetime)
	case time.Now().After(grant.RenewBy):
		return endSessions(fmt.Sprintf("the provider answered %q", code))
	}
	if grant != row.Value {
		err = errors.Join(err, o.updateGrant(ctx, row, grant))
	}
	if err != nil {
		return err
	}
	return o.applyRefreshedClaims(ctx, provider, tokens, grant)
}

// isAnswerLost reports whether the provider may have served a request that was sent and failed with err.
func isAnswerLost(err error) bool {
	answer, hasAnswer := errors.AsType[*oauth2.RetrieveError](err)
	return !hasAnswer || answer.Response.StatusCode == http.StatusGatewayTimeout
}

// updateGrant waits for a quorum, because the token in row may be used up.
func (o *OIDC) updateGrant(ctx context.Context, row control.Row[refreshGrant], grant refreshGrant) (err error) {
	for err = control.ErrUnavailable; errors.Is(err, control.ErrUnavailable) && ctx.Err() == nil; {
		_, err = o.service.store.CommitEach(ctx, []control.Op{refreshSchema.PutOp(row.Name, grant).IfRevision(row.Revision)})
	}
	return err
}

// requestTokens calls request with knownStyle, the kind of client authentication that last succeeded, and with the other kind
// if the provider may need that. knownStyle is zero if there is none. Package oauth2 also tries both, but it tells neither which
// succeeded nor the first error.
func requestTokens(
	config *oauth2.Config, knownStyle oauth2.AuthStyle, request func(*oauth2.Config) (*oauth2.Token, error),
) (*oauth2.Token, oauth2.AuthStyle, error) {
	styles := []oauth2.AuthStyle{oauth2.AuthStyleInHeader, oauth2.AuthStyleInParams}
	if knownStyle == styles[1] {
		slices.Reverse(styles)
	}
	isCertainRefusal := func(err error) bool { return findRefusalCode(err) != "" && findRefusalCode(err) != invalidRequestCode }
	config.Endpoint.AuthStyle = styles[0]
	tokens, err := request(config)
	answer, hasAnswer := errors.AsType[*oauth2.RetrieveError](err)
	if !hasAnswer || knownStyle != 0 && (isCertainRefusal(err) || answer.Response.StatusCode >= http.StatusInternalServerError) {
		return tokens, styles[0], err
	}
	config.Endpoint.AuthStyle = styles[1]
	tokens, otherErr := request(config)
	// invalidRequestCode concerns the token only in answer to the known kind, or to both.
	if otherErr == nil || !isCertainRefusal(err) && (isCertainRefusal(otherErr) || knownStyle == 0 && findRefusalCode(otherErr) == "") {
		return tokens, styles[1], otherErr
	}
	return nil, styles[0], err
}

// findRefusalCode returns the one of refusalCodes in err, or "".
func findRefusalCode(err error) string {
	answer, hasAnswer := errors.AsType[*oauth2.RetrieveError](err)
	if hasAnswer && answer.Response.StatusCode < http.StatusInternalServerError && slices.Contains(refusalCodes, answer.ErrorCode) {
		return answer.ErrorCode
	}
	return ""
}

// applyRefreshedClaims allows for a response without an ID token (OpenID Connect Core section 12.2).
func (o *OIDC) applyRefreshedClaims(ctx context.Context, provider *oidc.Provider, tokens *oauth2.Token, grant refreshGrant) (err error) {
	var claims map[string]any
	idToken := &oidc.IDToken{Issuer: grant.Issuer, Subject: grant.Subject}
	if rawIDToken, _ := tokens.Extra("id_token").(string); rawIDToken != "" {
		if idToken, err = o.verifyIDToken(ctx, provider, tokens); err != nil {
			return err
		}
		if idToken.Subject != grant.Subject {
			return fmt.Errorf("the refreshed ID token has subject %q instead of %q", idToken.Subject, grant.Subject)
		}
		claims, err = o.readClaims(ctx, provider, tokens, idToken)
	} else if provider.UserInfoEndpoint() != "" {
		// Some providers put the groups only in ID tokens.
		if claims, err = fetchUserInfo(ctx, provider, tokens, grant.Subject); claims[o.config.GroupsClaim] == nil {
			return err
		}
	}
	if err == nil && claims != nil {
		_, err = o.provisionUser(ctx, idToken, claims)
	}
	return err
}
