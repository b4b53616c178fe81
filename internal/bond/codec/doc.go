// Package codec encodes and parses the plaintext packets of the bonded transport, as docs/bonding.md
// specifies them. It has no global state, and imports only media and wire of this module.
package codec
