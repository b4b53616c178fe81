package auth

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
)

const (
	// ShareLinkKeyPrefix precedes the ID of a link in its key.
	ShareLinkKeyPrefix = "auth/share-links/"
	// MaxSharedCameraCount limits the cameras of one link.
	MaxSharedCameraCount = 16
	// MaxShareLifetime limits the time from a link's creation to its expiry.
	MaxShareLifetime = 30 * 24 * time.Hour

	shareLinkIDLength   = 10
	maxShareTitleLength = 100
	minPasscodeLength   = 6
	maxPasscodeLength   = 64
	// expiredLinkRetention is how long a link stays listed after its expiry. The audit log outlasts it.
	expiredLinkRetention = 7 * 24 * time.Hour
	maxShareLinkCount    = 10_000
	maxPurgedLinks       = 1000
)

// ShareTerms say what a link shows, and until when.
type ShareTerms struct {
	// Title is the only text that a guest sees.
	Title   string           `json:"title,omitempty"`
	Cameras []media.CameraID `json:"cameras"`
	// Period is the recording that a guest may replay. It is zero for a link that is live only.
	Period    media.TimeRange `json:"period,omitzero"`
	OmitsLive bool            `json:"omit_live,omitempty"`
	HasAudio  bool            `json:"audio,omitempty"`
	ExpiresAt media.Timestamp `json:"expires_at"`
}

// ShareLink gives whoever holds its secret, a guest, the video of some cameras. Only a revocation changes it.
type ShareLink struct {
	ID string `json:"id"`
	ShareTerms
	CreatedAt media.Timestamp `json:"created_at"`
	Creator   accountIdentity `json:"creator"`
	// Digest is the SHA-256 of the secret.
	Digest    string          `json:"digest"`
	Passcode  *passwordHash   `json:"passcode,omitempty"`
	RevokedAt media.Timestamp `json:"revoked_at,omitzero"`
	RevokedBy string          `json:"revoked_by,omitempty"`
}

// accountIdentity names an account across changes of its password. CreatedAt tells it from a later one of that name.
type accountIdentity struct {
	Name      string    `json:"name"`
	IsToken   bool      `json:"token,omitempty"`
	CreatedAt time.Time `json:"created_at"`
}

var shareLinkSchema = control.Schema[ShareLink]{Prefix: ShareLinkKeyPrefix, Version: 1}

// FormatCreator returns the Principal.Name of the link's creator.
func (l *ShareLink) FormatCreator() string {
	if l.Creator.IsToken {
		return TokenNamePrefix + l.Creator.Name
	}
	return l.Creator.Name
}

// ParseShareLinkOp returns the link that op stores, if it stores one.
func ParseShareLinkOp(op control.Op) (link ShareLink, isLink bool) {
	link, err := control.Codec[ShareLink]{Version: shareLinkSchema.Version}.Decode(op.Value)
	return link, err == nil
}

func (t ShareTerms) validate(now media.Timestamp) error {
	switch {
	case len(t.Cameras) > MaxSharedCameraCount:
		return apierror.Errorf(apierror.Invalid, "cameras has %d entries, more than the limit of %d", len(t.Cameras), MaxSharedCameraCount)
	case utf8.RuneCountInString(t.Title) > maxShareTitleLength || strings.ContainsFunc(t.Title, unicode.IsControl):
		return apierror.Errorf(apierror.Invalid, "title must have at most %d characters, and no control character", maxShareTitleLength)
	case t.ExpiresAt == 0:
		return apierror.Errorf(apierror.Invalid, "expires_at is required")
	case t.ExpiresAt <= now || t.ExpiresAt > now.Add(MaxShareLifetime+time.Minute): // The minute allows for the client's clock.
		return apierror.Errorf(apierror.Invalid, "expires_at %s is not within the next %.0f days", t.ExpiresAt, MaxShareLifetime.Hours()/24)
	case t.Period != media.TimeRange{} && (t.Period.Start <= 0 || t.Period.End <= t.Period.Start):
		return apierror.Errorf(apierror.Invalid, "period needs a start and a later end")
	case t.Period.Start >= t.ExpiresAt:
		return apierror.Errorf(apierror.Invalid, "period starts at %s, when the link has expired", t.Period.Start)
	case t.OmitsLive && t.Period == media.TimeRange{}:
		return apierror.Errorf(apierror.Invalid, "omit_live needs a period, or the link would show nothing")
	}
	return nil
}

// CreateShareLink stores a link and returns it with its secret. The caller has checked that actor may see terms.Cameras.
// An empty passcode means none.
func (s *Service) CreateShareLink(ctx context.Context, actor Principal, terms ShareTerms, passcode string) (link ShareLink, secret string, err error) {
	now := s.getClusterTime()
	if err := terms.validate(now); err != nil {
		return ShareLink{}, "", err
	}
	link = ShareLink{ID: strings.ToLower(rand.Text()[:shareLinkIDLength]), ShareTerms: terms, CreatedAt: now, Creator: s.identifyAccount(actor.credential)}
	if passcode != "" {
		if link.Passcode, err = s.hashSecret(ctx, "passcode", strings.TrimSpace(passcode), minPasscodeLength, maxPasscodeLength); err != nil {
			return ShareLink{}, "", err
		}
	}
	secret = shareSecretPrefix + link.ID + "." + rand.Text()
	link.Digest = computeDigest(secret)
	ops := []control.Op{shareLinkSchema.PutOp(link.ID, link).IfRevision(0)}
	rows := s.shareLinks.Rows()
	for _, row := range rows {
		if len(ops) <= maxPurgedLinks && now.Sub(row.Value.ExpiresAt) > expiredLinkRetention {
			ops = append(ops, shareLinkSchema.DeleteOp(row.Name))
		}
	}
	if len(ops) == 1 && len(rows) >= maxShareLinkCount {
		return ShareLink{}, "", apierror.Errorf(apierror.Conflict, "the cluster has its limit of %d share links, counting those that expired within a week", maxShareLinkCount)
	}
	_, err = s.store.Commit(ctx, ops...)
	return link, secret, err
}

func (s *Service) identifyAccount(subject credential) accountIdentity {
	user, _ := s.users.Get(subject.Account)
	account := user.Value.Account
	if subject.IsToken {
		token, _ := s.tokens.Get(subject.Account)
		account = token.Value.Account
	}
	return accountIdentity{Name: subject.Account, IsToken: subject.IsToken, CreatedAt: account.CreatedAt}
}

// ListShareLinks returns all links, the newest first.
func (s *Service) ListShareLinks() (links []ShareLink) {
	for _, row := range s.shareLinks.Rows() {
		links = append(links, row.Value)
	}
	slices.SortStableFunc(links, func(a, b ShareLink) int { return b.CreatedAt.Time().Compare(a.CreatedAt.Time()) })
	return links
}

// RevokeShareLink ends a link for which isVisible returns true. It commits nothing for one that was revoked before.
func (s *Service) RevokeShareLink(ctx context.Context, actor Principal, id string, isVisible func(*ShareLink) bool) (link ShareLink, isChanged bool, err error) {
	errRevoked := apierror.Errorf(apierror.Conflict, "share link %q was revoked", id)
	_, err = shareLinkSchema.Modify(ctx, s.store, id, func(stored *ShareLink, exists bool) error {
		if !exists || !isVisible(stored) {
			return apierror.Errorf(apierror.NotFound, "share link %.40q does not exist or is outside your camera groups", id)
		}
		if link = *stored; link.RevokedAt != 0 {
			return errRevoked
		}
		stored.RevokedAt, stored.RevokedBy = s.getClusterTime(), actor.Name
		link = *stored
		return nil
	})
	if link.RevokedAt != 0 && errors.Is(err, errRevoked) {
		return link, false, s.store.Sync(ctx)
	}
	return link, err == nil, err
}
