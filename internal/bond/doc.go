// Package bond carries one camera's frames over several unreliable paths at once.
//
// Sender runs in the agent and Receiver in the camera's owner. Both are state machines over
// plaintext packets: they do no I/O, start no goroutine and take the time as a parameter. Neither is
// safe for concurrent use, and their callbacks must not call back into them. Budget is the only type
// that goroutines share. The package imports media and wire only.
//
// docs/bonding.md describes the mechanisms and the message formats, and docs/tracks.md the series and rate limits.
package bond
