package api

import (
	"errors"
	"net/url"
	"strings"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/media"
)

func (s *Server) getSignInMethods(*call) (client.SignInMethods, error) {
	return client.SignInMethods{OIDC: s.oidc != nil}, nil
}

func (s *Server) signIn(c *call, request client.SignInRequest) (client.Session, error) {
	var (
		session auth.Session
		err     error
	)
	if request.Code != "" {
		session, err = s.auth.SignInWithCode(c.ctx, request.Code)
	} else {
		session, err = s.auth.SignIn(c.ctx, request.Username, request.Password, c.source)
	}
	// After a wrong password, session has the name if it is a user's. Other text is not recorded,
	// since it is often a password typed into the wrong field.
	c.principal = session.Principal
	if err != nil {
		if request.Code == "" && apierror.HasCode(err, apierror.Unauthenticated) {
			c.auditAccess("session.refuse", nil, "wrong user name or password, or disabled account")
		}
		return client.Session{}, err
	}
	c.auditAccess("session.start", nil, "")
	return s.describeSession(session), nil
}

func (s *Server) getSession(c *call) (client.Session, error) {
	return s.describeSession(auth.Session{Principal: c.principal}), nil
}

func (s *Server) signOut(c *call) (noContent, error) {
	return c.auditSuccess(s.auth.SignOut(c.ctx, c.principal), "session.end", nil, "")
}

func (s *Server) changePassword(c *call, change client.PasswordChange) (client.Session, error) {
	session, err := s.auth.ChangePassword(c.ctx, c.principal, change.CurrentPassword, change.NewPassword, c.source)
	if errors.Is(err, auth.ErrWrongPassword) {
		c.auditAccess("session.refuse", nil, "wrong current password in a password change")
	}
	if err != nil {
		return client.Session{}, err
	}
	c.auditChange("user.update", nil, session.Name+": password changed")
	return s.describeSession(session), nil
}

func (s *Server) createSignInLink(c *call, request client.SignInLinkRequest) (client.Link, error) {
	lifetime := time.Duration(request.LifetimeSeconds) * time.Second
	code, err := s.auth.NewSignInCode(c.principal, lifetime)
	if err != nil {
		return client.Link{}, err
	}
	return client.Link{URL: formatSignInURL(code)}, c.requireAudit(c.newEvent("session.link", nil, "valid for "+lifetime.String()))
}

// formatSignInURL puts the code in the fragment, which browsers send to no server or proxy.
func formatSignInURL(code string) string { return "/#code=" + code }

// createDownloadLink grants nothing: the route checks the permissions when the link is used. An
// export is validated here too, because a browser does not show the error of a download.
func (s *Server) createDownloadLink(c *call, request client.DownloadLinkRequest) (client.Link, error) {
	target, err := url.ParseRequestURI(request.Path)
	if err != nil || !strings.HasPrefix(request.Path, "/api/v1/") {
		return client.Link{}, apierror.Errorf(apierror.Invalid, "path %q is not a path under /api/v1/", request.Path)
	}
	var estimatedBytes int64
	query := target.Query()
	if target.Path == exportPath {
		c.query.values = query
		if estimatedBytes, err = s.checkExport(c); err != nil {
			return client.Link{}, err
		}
	}
	query.Set(ticketParameter, s.auth.NewDownloadTicket(c.principal, target.Path+"?"+query.Encode()))
	target.RawQuery = query.Encode()
	return client.Link{URL: target.String(), EstimatedBytes: estimatedBytes}, nil
}

func (s *Server) describeSession(session auth.Session) client.Session {
	description := client.Session{
		Token:       session.Token,
		ExpiresAt:   convertOptionalTime(session.SessionExpiry()),
		User:        describeIdentity(session.Name, session.Grant),
		HasPassword: session.HasPassword,
		Addresses:   s.Nodes.ListViewerAddresses(),
	}
	for _, node := range s.Nodes.List() {
		if node.PredatesRestore {
			description.PendingAddresses = append(description.PendingAddresses, node.APIURL)
		}
	}
	if deadline := s.auth.GetRenewalDeadline(session.Principal); !deadline.IsZero() {
		description.RenewWithinSeconds = max(1, int64(time.Until(deadline)/time.Second))
	}
	return description
}

func convertOptionalTime(value time.Time) media.Timestamp {
	if value.IsZero() {
		return 0
	}
	return media.NewTimestamp(value)
}
