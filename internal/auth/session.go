package auth

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/netip"
	"time"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/control"
)

const (
	maxSignInCodeLifetime  = 7 * 24 * time.Hour
	downloadTicketLifetime = time.Minute
)

// ErrWrongPassword is the result of ChangePassword for a wrong current password.
var ErrWrongPassword = apierror.Errorf(apierror.Invalid, "the current password is wrong")

// Session is the result of a sign-in.
type Session struct {
	Principal
	// Token authenticates the session on every node.
	Token string
}

// SignIn starts a session for a local user. source is the client's address, for rate limiting.
// If an existing user is refused, the result holds only the name, for the audit log.
func (s *Service) SignIn(ctx context.Context, username, password string, source netip.Addr) (Session, error) {
	name, _ := parseAccountName(username) // An invalid name becomes "", which is no user.
	buckets := s.failures.findBuckets(name, source)
	if err := buckets.checkLimits(); err != nil {
		return Session{}, err
	}
	s.syncAccounts(ctx)
	var row control.Row[User]
	isAccepted, err := s.limitAttempt(ctx, buckets, func() bool {
		row, _ = s.users.Get(name)
		return cmp.Or(row.Value.Password, absentPassword).matchesPassword(password) && !row.Value.Disabled
	})
	if err != nil {
		return Session{}, err
	}
	if !isAccepted {
		return Session{Principal: Principal{Name: row.Name}},
			apierror.Errorf(apierror.Unauthenticated, "the user name or password is wrong, or the account is disabled")
	}
	return s.startSession(ctx, credential{Account: name, Generation: row.Value.Generation})
}

// NewSignInCode returns a code that starts sessions with the permissions of an API token. A session
// cannot create one, since that would extend its lifetime.
func (s *Service) NewSignInCode(principal Principal, lifetime time.Duration) (string, error) {
	if principal.credential.SessionID != "" {
		return "", apierror.Errorf(apierror.Invalid, "a sign-in link needs an API token, not a session")
	}
	if lifetime <= 0 || lifetime > maxSignInCodeLifetime {
		return "", apierror.Errorf(apierror.Invalid, "lifetime %v is not between 1s and %v", lifetime, maxSignInCodeLifetime)
	}
	return signClaim(s, purposeSignInCode, principal.credential, lifetime), nil
}

// SignInWithCode starts a session from the code of a sign-in link or of a single sign-on.
func (s *Service) SignInWithCode(ctx context.Context, code string) (Session, error) {
	subject, err := verifyClaim[credential](s, purposeSignInCode, code)
	if err != nil {
		return Session{}, err
	}
	return s.startSession(ctx, subject)
}

func (s *Service) startSession(ctx context.Context, subject credential) (Session, error) {
	subject.SessionID, subject.ExpiresAt = rand.Text(), time.Now().Add(s.sessionLifetime)
	principal, err := s.resolveLatest(ctx, subject)
	if err != nil {
		return Session{}, err
	}
	lifetime := s.sessionLifetime
	if !subject.IsToken && !principal.HasPassword {
		if lifetime = s.limitSingleSignOn(ctx, subject); lifetime < s.sessionLifetime {
			principal.credential.ExtendableUntil = subject.ExpiresAt.UTC().Truncate(time.Second)
		}
	}
	return s.signSession(principal, lifetime), nil
}

func (s *Service) signSession(principal Principal, lifetime time.Duration) Session {
	principal.credential.ExpiresAt = time.Now().Add(lifetime).UTC().Truncate(time.Second)
	return Session{Principal: principal, Token: signClaim(s, purposeSession, principal.credential, lifetime)}
}

// ChangePassword replaces the principal's own password, which ends all of its sessions, and starts
// a new session.
func (s *Service) ChangePassword(
	ctx context.Context, principal Principal, current, replacement string, source netip.Addr,
) (Session, error) {
	if !principal.HasPassword {
		return Session{}, apierror.Errorf(apierror.Invalid, "%s is not a local account and has no password", principal.Name)
	}
	if _, err := s.SignIn(ctx, principal.Name, current, source); apierror.HasCode(err, apierror.Unauthenticated) {
		return Session{}, ErrWrongPassword
	} else if err != nil {
		return Session{}, err
	}
	user, err := s.UpdateUser(ctx, principal, principal.Name, UserUpdate{Password: &replacement})
	if err != nil {
		return Session{}, err
	}
	return s.startSession(ctx, credential{Account: user.Name, Generation: user.Generation})
}

type downloadTicket struct {
	Credential credential `json:"credential"`
	Resource   string     `json:"resource"`
}

// NewDownloadTicket returns a credential that is valid for one resource and one minute, so that it
// may appear in a URL.
func (s *Service) NewDownloadTicket(principal Principal, resource string) string {
	return signClaim(s, purposeDownload, downloadTicket{principal.credential, computeDigest(resource)}, downloadTicketLifetime)
}

// AuthenticateDownload returns the principal that ticket was issued to for resource.
func (s *Service) AuthenticateDownload(ctx context.Context, ticket, resource string) (Principal, error) {
	decoded, err := verifyClaim[downloadTicket](s, purposeDownload, ticket)
	if err != nil {
		return Principal{}, err
	}
	if decoded.Resource != computeDigest(resource) {
		return Principal{}, apierror.Errorf(apierror.Unauthenticated, "the download link was issued for another path")
	}
	return s.resolveLatest(ctx, decoded.Credential)
}
