// Package promises checks a simulator history against the promises in docs/, and generates random
// fault scenarios to produce such histories.
//
// It is a second implementation, written from docs/history.md alone. It imports no other package of
// this module, so that it shares no mistake with the simulator's checker. It starts no goroutine.
package promises
