package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"strings"
	"time"

	"example.com/fieldcam/client/apierror"
)

// claimPrefix versions the format "fcs1.<JSON>.<HMAC-SHA-256>". Both parts are unpadded base64url,
// so a claim is valid in a URL and as a WebSocket subprotocol.
const claimPrefix = "fcs1."

// purpose is part of the signed text, so that a claim of one kind is invalid as any other.
type purpose string

const (
	purposeSession    purpose = "session"
	purposeSignInCode purpose = "sign-in code"
	purposeDownload   purpose = "download link"
	purposeOIDCState  purpose = "single sign-on attempt"
)

type claim[T any] struct {
	Value     T     `json:"value"`
	ExpiresAt int64 `json:"expires_at"`
}

func signClaim[T any](s *Service, use purpose, value T, lifetime time.Duration) string {
	body, _ := json.Marshal(claim[T]{value, time.Now().Add(lifetime).Unix()}) // T holds only strings and times.
	text := claimPrefix + base64.RawURLEncoding.EncodeToString(body)
	return text + "." + s.computeSignature(use, text)
}

func verifyClaim[T any](s *Service, use purpose, text string) (T, error) {
	var (
		decoded claim[T]
		zero    T
	)
	rest, hasPrefix := strings.CutPrefix(text, claimPrefix)
	encodedBody, signature, _ := strings.Cut(rest, ".")
	body, err := base64.RawURLEncoding.DecodeString(encodedBody)
	isAuthentic := hasPrefix && err == nil && hmac.Equal([]byte(signature), []byte(s.computeSignature(use, claimPrefix+encodedBody)))
	if !isAuthentic || json.Unmarshal(body, &decoded) != nil {
		return zero, apierror.Errorf(apierror.Unauthenticated, "the %s was not issued by this cluster", use)
	}
	if time.Now().Unix() > decoded.ExpiresAt {
		return zero, apierror.Errorf(apierror.Unauthenticated, "the %s has expired", use)
	}
	return decoded.Value, nil
}

func (s *Service) computeSignature(use purpose, text string) string {
	mac := hmac.New(sha256.New, s.signingKey)
	mac.Write([]byte(string(use) + "\x00" + text))
	return base64.RawURLEncoding.EncodeToString(mac.Sum(nil))
}
