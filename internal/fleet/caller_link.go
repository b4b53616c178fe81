package fleet

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"fmt"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// CallerGroup is the default group of a caller's camera.
const CallerGroup = "callers"

// CallerLink is the link by which one phone feeds a SourceCaller camera. Its secret is not stored, and is not the camera's
// push secret: that takes the secret and Salt, and only the first phone is given it. So binding changes no key.
type CallerLink struct {
	SecretDigest string `json:"secret_digest"`
	Salt         string `json:"salt"`
	// PhoneDigest is that of the token of the phone to which the link is bound, or empty.
	PhoneDigest string          `json:"phone_digest,omitempty"`
	CreatedBy   string          `json:"created_by"`
	ExpiresAt   media.Timestamp `json:"expires_at"`
	// EndedAt is zero until the link is ended, or its expiry is recorded.
	EndedAt media.Timestamp `json:"ended_at,omitzero"`
}

func computeTokenDigest(token string) string {
	digest := sha256.Sum256([]byte("fieldcam caller link " + token))
	return hex.EncodeToString(digest[:])
}

func matchesDigest(token, digest string) bool {
	return subtle.ConstantTimeCompare([]byte(computeTokenDigest(token)), []byte(digest)) == 1
}

// HasSecret reports whether secret is the link's.
func (l *CallerLink) HasSecret(secret string) bool { return matchesDigest(secret, l.SecretDigest) }

// DerivePushSecret returns the camera's push secret, if secret is the link's.
func (l *CallerLink) DerivePushSecret(secret string) wire.PushSecret {
	return wire.PushSecret(computeTokenDigest(l.Salt + " " + secret)[:32])
}

// IsBound reports whether a phone has claimed the link.
func (l *CallerLink) IsBound() bool { return l.PhoneDigest != "" }

// AdmitsPhone reports whether the link is bound to the phone with that token, or to none.
func (l *CallerLink) AdmitsPhone(token string) bool {
	return !l.IsBound() || matchesDigest(token, l.PhoneDigest)
}

// BindPhone binds the link to the phone with that token.
func (l *CallerLink) BindPhone(token string) { l.PhoneDigest = computeTokenDigest(token) }

// IsOpen reports whether the link has neither ended nor expired.
func (l *CallerLink) IsOpen(now media.Timestamp) bool { return l.EndedAt == 0 && now < l.ExpiresAt }

// HasExpired reports whether the link lasted until its expiry.
func (l *CallerLink) HasExpired(now media.Timestamp) bool {
	return now >= l.ExpiresAt && l.EndedAt == 0 || l.EndedAt >= l.ExpiresAt
}

// GetCallerLink returns nil unless c is a caller's camera.
func (c *Camera) GetCallerLink() *CallerLink {
	if c == nil || c.Source == nil {
		return nil
	}
	return c.Source.Link
}

// IsEndedCall reports whether c is a caller's camera whose link has ended. It then remains only for its footage.
func (c *Camera) IsEndedCall() bool {
	link := c.GetCallerLink()
	return link != nil && link.EndedAt != 0
}

// IsCallOutside reports whether c is a caller's camera whose link was not open at any time of period.
func (c *Camera) IsCallOutside(period media.TimeRange) bool {
	link := c.GetCallerLink()
	return link != nil && !period.Overlaps(media.TimeRange{Start: c.CreatedAt, End: cmp.Or(link.EndedAt, link.ExpiresAt)})
}

// NewCallerCamera is one requested link.
type NewCallerCamera struct {
	// Label follows "Caller" and the ID in the camera's name. It may be empty.
	Label, Group, CreatedBy string
	ExpiresAt               media.Timestamp
}

// AddCallerCamera registers the camera of a new link, and returns the link's secret.
func (r *Registry) AddCallerCamera(ctx context.Context, request NewCallerCamera, scope Scope) (Camera, string, error) {
	secret := rand.Text()
	link := &CallerLink{SecretDigest: computeTokenDigest(secret), Salt: rand.Text(), CreatedBy: request.CreatedBy, ExpiresAt: request.ExpiresAt}
	camera, err := r.addGatewayCamera(ctx, scope, func(id media.CameraID) GatewayEntry {
		name := fmt.Sprintf("Caller %d %s", id, request.Label)
		for r.FindCamera(name) != nil { // Someone has given another camera that name.
			name += "'"
		}
		return GatewayEntry{
			Name: name, Group: request.Group,
			Source: Source{Kind: SourceCaller, Link: link}, SecretDigest: link.DerivePushSecret(secret).ComputeDigest(),
		}
	})
	return camera, secret, err
}

// UpdateCallerLink applies modify to a copy of the link of a caller's camera, and stores that.
func (r *Registry) UpdateCallerLink(ctx context.Context, id media.CameraID, scope Scope, modify func(*CallerLink) error) (Camera, error) {
	return r.UpdateSource(ctx, id, scope, func(source *Source) error {
		if source.Link == nil {
			return NewNotFoundError(id)
		}
		source.Link = new(*source.Link)
		return modify(source.Link)
	})
}
