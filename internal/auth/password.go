package auth

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"unicode/utf8"

	"golang.org/x/crypto/argon2"

	"example.com/fieldcam/client/apierror"
)

const (
	minPasswordLength = 12
	maxPasswordLength = 1024

	hashIterations = 2
	hashMemoryKiB  = 19 << 10
	hashSize       = 32
	// maxConcurrentHashes limits sign-ins to one core and 19 MiB, so that they cannot starve video.
	maxConcurrentHashes = 1
)

// passwordHash is an Argon2id hash with its parameters.
type passwordHash struct {
	Iterations uint32 `json:"iterations"`
	MemoryKiB  uint32 `json:"memory_kib"`
	Salt       string `json:"salt"`
	Key        []byte `json:"key"`
}

// absentPassword matches nothing. Checking it makes an unknown user as slow as a wrong password.
var absentPassword = &passwordHash{Iterations: hashIterations, MemoryKiB: hashMemoryKiB}

func newPasswordHash(password string) *passwordHash {
	hash := &passwordHash{Iterations: hashIterations, MemoryKiB: hashMemoryKiB, Salt: rand.Text()}
	hash.Key = hash.deriveKey(password)
	return hash
}

func (h *passwordHash) deriveKey(password string) []byte {
	return argon2.IDKey([]byte(password), []byte(h.Salt), h.Iterations, h.MemoryKiB, 1, hashSize)
}

func (h *passwordHash) matchesPassword(password string) bool {
	return subtle.ConstantTimeCompare(h.deriveKey(password), h.Key) == 1
}

// hashNewPassword validates and hashes a password that is being set.
func (s *Service) hashNewPassword(ctx context.Context, password string) (*passwordHash, error) {
	return s.hashSecret(ctx, "password", password, minPasswordLength, maxPasswordLength)
}

// hashSecret hashes the value of the field fieldName, if its number of characters is within the limits.
func (s *Service) hashSecret(ctx context.Context, fieldName, secret string, minLength, maxLength int) (*passwordHash, error) {
	if length := utf8.RuneCountInString(secret); length < minLength || length > maxLength {
		return nil, apierror.Errorf(apierror.Invalid, "%s has %d characters, expected %d to %d", fieldName, length, minLength, maxLength)
	}
	if err := s.hashSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.hashSlots.Release(1)
	return newPasswordHash(secret), nil
}

// limitAttempt runs verify, which computes a hash, within the limits of buckets and of concurrent hashes, and counts its failure.
func (s *Service) limitAttempt(ctx context.Context, buckets failureBuckets, verify func() bool) (isAccepted bool, err error) {
	if err := s.hashSlots.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer s.hashSlots.Release(1)
	// Attempts that were queued together must not all pass an earlier check.
	if err := buckets.checkLimits(); err != nil {
		return false, err
	}
	if isAccepted = verify(); !isAccepted {
		buckets.countFailure()
	}
	return isAccepted, nil
}
