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
	if length := utf8.RuneCountInString(password); length < minPasswordLength || length > maxPasswordLength {
		return nil, apierror.Errorf(apierror.Invalid, "password has %d characters, expected %d to %d",
			length, minPasswordLength, maxPasswordLength)
	}
	if err := s.hashSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.hashSlots.Release(1)
	return newPasswordHash(password), nil
}
