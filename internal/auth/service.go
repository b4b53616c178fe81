// Package auth owns users, API tokens, share links, roles and sessions.
//
// Accounts live in the control state, which every node caches, and a session is a claim signed
// with the cluster's key. Any node therefore authenticates a request, and signs a local user in,
// without a quorum. The package imports control, media, wait and apierror, and starts no goroutine; a Service is
// safe for concurrent use.
package auth

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
)

const (
	// DefaultSessionLifetime covers a double shift.
	DefaultSessionLifetime = 16 * time.Hour

	minSigningKeySize = 32
	// syncTimeout bounds the wait for account changes that another node has just committed.
	syncTimeout = 500 * time.Millisecond
)

// Config configures a Service.
type Config struct {
	Store control.Store
	// SigningKey authenticates sessions. It is the same on every node.
	SigningKey []byte
	// SessionLifetime defaults to DefaultSessionLifetime.
	SessionLifetime time.Duration
	// GetClusterTime dates share links. It defaults to this host's clock.
	GetClusterTime func() media.Timestamp
	Logger         *slog.Logger
}

// Service authenticates requests and manages accounts.
type Service struct {
	store           control.Store
	signingKey      []byte
	sessionLifetime time.Duration
	getClusterTime  func() media.Timestamp
	logger          *slog.Logger

	users         *control.Table[User]
	tokens        *control.Table[Token]
	signOuts      *control.Table[signOut]
	refreshGrants *control.Table[refreshGrant]
	shareLinks    *control.Table[ShareLink]
	sharedCameras shareIndex
	// pendingSignOuts maps a session ID, or a User.Generation for all its sessions, to its signOut until that is committed.
	pendingSignOuts sync.Map
	// roleMappings is set by NewOIDC.
	roleMappings []RoleMapping

	syncGroup singleflight.Group
	// Wrong passcodes are counted apart, so that guests cannot lock out users.
	failures, guestFailures *failureLimiter
	hashSlots               *semaphore.Weighted
}

// New returns a Service that follows the control state until Close.
func New(config Config) (*Service, error) {
	if len(config.SigningKey) < minSigningKeySize {
		return nil, fmt.Errorf("configure authentication: the signing key has %d bytes, fewer than %d",
			len(config.SigningKey), minSigningKeySize)
	}
	s := &Service{
		store:           config.Store,
		signingKey:      config.SigningKey,
		sessionLifetime: cmp.Or(config.SessionLifetime, DefaultSessionLifetime),
		users:           control.NewTable(control.TableConfig[User]{Store: config.Store, Schema: userSchema, Logger: config.Logger}),
		tokens:          control.NewTable(control.TableConfig[Token]{Store: config.Store, Schema: tokenSchema, Logger: config.Logger}),
		signOuts:        control.NewTable(control.TableConfig[signOut]{Store: config.Store, Schema: signOutSchema, Logger: config.Logger}),
		refreshGrants:   control.NewTable(control.TableConfig[refreshGrant]{Store: config.Store, Schema: refreshSchema, Logger: config.Logger}),
		logger:          cmp.Or(config.Logger, slog.Default()),
		failures:        newFailureLimiter(),
		guestFailures:   newFailureLimiter(),
		hashSlots:       semaphore.NewWeighted(maxConcurrentHashes),
		getClusterTime:  config.GetClusterTime,
	}
	if s.getClusterTime == nil {
		s.getClusterTime = func() media.Timestamp { return media.NewTimestamp(time.Now()) }
	}
	s.shareLinks = control.NewTable(control.TableConfig[ShareLink]{
		Store: config.Store, Schema: shareLinkSchema, OnChange: s.sharedCameras.applyChanges, Logger: config.Logger,
	})
	return s, nil
}

// Close stops following the control state.
func (s *Service) Close() {
	s.users.Close()
	s.tokens.Close()
	s.signOuts.Close()
	s.refreshGrants.Close()
	s.shareLinks.Close()
}

// Authenticate returns the holder of an API token, a session token or the secret of a share link.
func (s *Service) Authenticate(ctx context.Context, bearer string) (Principal, error) {
	var (
		subject credential
		err     error
	)
	switch {
	case strings.HasPrefix(bearer, tokenPrefix):
		subject, err = parseTokenSecret(bearer)
	case strings.HasPrefix(bearer, shareSecretPrefix):
		subject = parseShareSecret(bearer)
	default:
		subject, err = verifyClaim[credential](s, purposeSession, bearer)
	}
	if err != nil {
		return Principal{}, err
	}
	return s.resolveLatest(ctx, subject)
}

// Refresh returns the current permissions of principal, or an error if its credential is no longer
// valid. It does not block.
func (s *Service) Refresh(principal Principal) (Principal, error) {
	return s.resolveCredential(principal.credential)
}

// resolveLatest refuses a credential only after catching up, since another node may have just
// issued it.
func (s *Service) resolveLatest(ctx context.Context, subject credential) (Principal, error) {
	if principal, err := s.resolveCredential(subject); err == nil {
		return principal, nil
	}
	s.syncAccounts(ctx)
	return s.resolveCredential(subject)
}

func (s *Service) resolveCredential(subject credential) (Principal, error) {
	if subject.IsShareLink {
		return s.resolveGuest(subject)
	}
	if subject.SessionID != "" {
		if s.isSignedOut(subject.SessionID) || s.isSignedOut(subject.Generation) || time.Now().After(subject.ExpiresAt) {
			return Principal{}, apierror.Errorf(apierror.Unauthenticated, "the session has ended; sign in again")
		}
	}
	if subject.IsToken {
		row, exists := s.tokens.Get(subject.Account)
		if !exists || !row.Value.matchesDigest(subject.Generation) {
			return Principal{}, errUnknownToken
		}
		if row.Value.IsExpired() {
			expiry := row.Value.ExpiresAt.UTC().Format(time.RFC3339)
			return Principal{}, apierror.Errorf(apierror.Unauthenticated, "API token %q expired at %s", row.Name, expiry)
		}
		return Principal{Name: TokenNamePrefix + row.Name, Grant: row.Value.Grant, credential: subject}, nil
	}
	row, exists := s.users.Get(subject.Account)
	if !exists || row.Value.Disabled || row.Value.Generation != subject.Generation {
		return Principal{}, apierror.Errorf(apierror.Unauthenticated,
			"the account was disabled, lost its role or has a new password; sign in again")
	}
	grant := s.computeGrant(row.Value)
	if grant.Role == "" {
		return Principal{}, apierror.Errorf(apierror.Unauthenticated, "oidc.roles no longer gives your account a role")
	}
	return Principal{Name: row.Name, Grant: grant, HasPassword: row.Value.Password != nil, credential: subject}, nil
}

// syncAccounts waits briefly for the latest commits. Concurrent callers share one read, so invalid
// credentials cannot load the control state.
func (s *Service) syncAccounts(ctx context.Context) {
	_, _, _ = s.syncGroup.Do("", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), syncTimeout)
		defer cancel()
		return nil, s.store.Sync(ctx)
	})
}
