// Package bond sends one camera's frames over several unreliable paths at once.
//
// Sender runs in the agent, and package receiver in the camera's owner. Sender is a state machine over
// plaintext packets: it does no I/O, starts no goroutine and takes the time as a parameter. It is not
// safe for concurrent use, and its callbacks must not call back into it. The package imports only
// media, wire and its subpackages. Its tests connect a Sender to a receiver, and so cover both.
//
// docs/bonding.md describes the mechanisms and the message formats, and docs/tracks.md the series and rate limits.
package bond
