package api

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/audit/outbox"
	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/config"
)

const (
	oidcCallbackPath = "/api/v1/oidc/callback"
	// oidcCookieName binds a sign-in attempt to the browser that started it. It is no credential.
	oidcCookieName = "fieldcam_oidc_attempt"
)

var errNoSingleSignOn = apierror.Errorf(apierror.NotFound, "single sign-on is not configured")

func newOIDC(accounts *auth.Service, settings config.OIDC) (*auth.OIDC, error) {
	oidcConfig := auth.OIDCConfig{
		Issuer:        settings.Issuer,
		ClientID:      settings.ClientID,
		ClientSecret:  settings.ClientSecret,
		GroupsClaim:   settings.GroupsClaim,
		CheckInterval: settings.CheckInterval,
	}
	for index, role := range settings.Roles {
		grant, err := parseGrant(auth.Role(role.Role), role.CameraGroups)
		if err != nil {
			return nil, fmt.Errorf("oidc.roles[%d].camera_groups: %w", index, err)
		}
		oidcConfig.Roles = append(oidcConfig.Roles, auth.RoleMapping{ClaimValue: role.ClaimValue, Grant: grant})
	}
	return auth.NewOIDC(accounts, oidcConfig)
}

// CheckSingleSignOn ends the sessions of users whom the provider no longer accepts, until ctx ends. It works
// only while isLeader returns true.
func (s *Server) CheckSingleSignOn(ctx context.Context, isLeader func() bool) {
	if s.oidc == nil {
		return
	}
	s.oidc.RunChecks(s.withAccountAudit(ctx, ""), isLeader, func(userName string, reason error) {
		event := s.newEvent("session.end", nil, "single sign-on: "+reason.Error())
		event.Actor = userName
		s.Audit.Record(event)
	})
}

// withAccountAudit returns a context under which each commit of a single sign-on account stores its audit event.
func (s *Server) withAccountAudit(ctx context.Context, source string) context.Context {
	return control.WithOutbox(ctx, func(_ context.Context, ops []control.Op) (added []control.Op, _ error) {
		for _, op := range ops {
			if !strings.HasPrefix(op.Key, userKeys) || op.Action != control.ActionPut {
				continue
			}
			user, err := control.Codec[auth.User]{Version: 1}.Decode(op.Value)
			if err != nil {
				return nil, err
			}
			caller, event := s.newEvent("", nil, ""), outbox.Event{Action: "user.update", Detail: "single sign-on: " + formatAccount(user.Account)}
			if caller.Actor, caller.Source = user.Name, source; op.ExpectedRevision == 0 {
				event.Action = "user.add"
			}
			added = append(added, outbox.Commit{Node: s.Mesh.Self().Node, Caller: caller, Events: []outbox.Event{event}}.NewPutOp())
		}
		return added, nil
	})
}

func (s *Server) extendSession(c *call) (client.Session, error) {
	if s.oidc == nil || s.auth.GetRenewalDeadline(c.principal).IsZero() {
		return client.Session{}, apierror.Errorf(apierror.Invalid, "only a session with renew_within_s can be extended")
	}
	session, err := s.oidc.ExtendSession(c.ctx, c.principal)
	if err != nil {
		return client.Session{}, err
	}
	c.auditAccess("session.start", nil, "extended, because the single sign-on provider is unreachable")
	return s.describeSession(session), nil
}

func (s *Server) startSingleSignOn(c *call) (location string) {
	if s.oidc == nil {
		return formatSignInFailureURL(errNoSingleSignOn)
	}
	// The callback must reach the host that holds the cookie. The provider accepts registered URLs only.
	providerURL, attempt, err := s.oidc.StartSignIn(c.ctx, s.findBrowserOrigin(c.request)+oidcCallbackPath)
	if err != nil {
		return formatSignInFailureURL(err)
	}
	c.setAttemptCookie(attempt, int(auth.OIDCAttemptLifetime.Seconds()))
	return providerURL
}

func (s *Server) finishSingleSignOn(c *call) (location string) {
	user, err := s.verifyCallback(c)
	c.setAttemptCookie("", -1)
	if err != nil {
		return formatSignInFailureURL(err)
	}
	return formatSignInURL(s.oidc.NewSignInCode(user))
}

func (s *Server) verifyCallback(c *call) (user auth.User, err error) {
	if s.oidc == nil {
		return user, errNoSingleSignOn
	}
	cookie, err := c.request.Cookie(oidcCookieName)
	if err != nil {
		return user, apierror.Errorf(apierror.Unauthenticated, "the single sign-on attempt has expired or was started in another browser")
	}
	if refusal := c.query.values.Get("error"); refusal != "" {
		return user, apierror.Errorf(apierror.Unauthenticated, "the single sign-on provider answered %q; ask its administrator", refusal)
	}
	user, err = s.oidc.VerifyCallback(s.withAccountAudit(c.ctx, c.source.String()), cookie.Value, c.query.values.Get("state"), c.query.values.Get("code"))
	if apierror.HasCode(err, apierror.Forbidden) {
		c.principal.Name = user.Name
		c.auditAccess("session.refuse", nil, "single sign-on: "+err.Error())
	}
	return user, err
}

// formatSignInFailureURL returns the user to the sign-in form, which shows the message.
func formatSignInFailureURL(err error) string {
	return "/#error=" + url.QueryEscape(classifyError(err).Message)
}

func (c *call) setAttemptCookie(value string, maxAgeSeconds int) {
	http.SetCookie(c.response, &http.Cookie{
		Name: oidcCookieName, Value: value, Path: oidcCallbackPath, MaxAge: maxAgeSeconds,
		Secure: strings.HasPrefix(c.server.findBrowserOrigin(c.request), "https:"), HttpOnly: true, SameSite: http.SameSiteLaxMode,
	})
}
