package auth

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"strings"
	"time"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/control"
)

// tokenPrefix versions the format "fct1.<name in base64url>.<130 random bits>".
const tokenPrefix = "fct1."

// Token is an API token: an account for a program, independent of the user who created it.
type Token struct {
	Account
	// ExpiresAt is zero for a token that does not expire.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	// Digest is the SHA-256 of the secret, which is random and needs no slow hash.
	Digest string `json:"digest"`
}

var (
	tokenSchema     = control.Schema[Token]{Prefix: "auth/tokens/", Version: 1, Tracking: control.TrackWrites}
	errUnknownToken = apierror.Errorf(apierror.Unauthenticated, "the API token is unknown or was revoked")
)

// ListTokens returns the API tokens that actor may manage, by name.
func (s *Service) ListTokens(actor Principal) []Token { return listAccounts(s.tokens, actor) }

// CreateToken creates an API token and returns it with its secret.
func (s *Service) CreateToken(ctx context.Context, actor Principal, name string, grant Grant, expiresAt time.Time) (Token, string, error) {
	account, err := newAccount(actor, name, grant)
	if err != nil {
		return Token{}, "", err
	}
	if !expiresAt.IsZero() && expiresAt.Before(account.CreatedAt) {
		return Token{}, "", apierror.Errorf(apierror.Invalid, "the expiry %s is in the past", expiresAt.UTC().Format(time.RFC3339))
	}
	secret := newTokenSecret(account.Name)
	token := Token{Account: account, ExpiresAt: expiresAt, Digest: computeDigest(secret)}
	return token, secret, insertAccount(ctx, s.store, tokenSchema, token)
}

// RevokeToken deletes an API token, which also ends the sessions started from it.
func (s *Service) RevokeToken(ctx context.Context, actor Principal, name string) error {
	return deleteAccount(ctx, s.store, tokenSchema, actor, name, actor.credential.IsToken)
}

// IsExpired reports whether the token's lifetime has passed.
func (t Token) IsExpired() bool { return !t.ExpiresAt.IsZero() && time.Now().After(t.ExpiresAt) }

func (t Token) matchesDigest(digest string) bool {
	return subtle.ConstantTimeCompare([]byte(t.Digest), []byte(digest)) == 1
}

func newTokenSecret(name string) string {
	return tokenPrefix + base64.RawURLEncoding.EncodeToString([]byte(name)) + "." + rand.Text()
}

func parseTokenSecret(secret string) (credential, error) {
	encodedName, _, hasSecret := strings.Cut(strings.TrimPrefix(secret, tokenPrefix), ".")
	name, err := base64.RawURLEncoding.DecodeString(encodedName)
	if err != nil || !hasSecret {
		return credential{}, errUnknownToken
	}
	return credential{Account: string(name), IsToken: true, Generation: computeDigest(secret)}, nil
}

func computeDigest(text string) string {
	digest := sha256.Sum256([]byte(text))
	return base64.RawURLEncoding.EncodeToString(digest[:])
}
