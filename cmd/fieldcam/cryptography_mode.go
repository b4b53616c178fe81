package main

import (
	"crypto/fips140"
	"errors"
)

// checkCryptographyMode fails in the mode in which Go panics at the first use of an algorithm that FIPS 140 does not approve.
func checkCryptographyMode() error {
	if fips140.Enforced() {
		return errors.New("GODEBUG has fips140=only, which forbids X25519 for cameras' sessions and SHA-1 for WebSocket handshakes; " +
			"use fips140=on, or remove the setting")
	}
	return nil
}
