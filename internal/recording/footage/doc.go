// Package footage has the vocabulary of recordings, and the pure functions over it. Evidence.BuildTimeline is the one place that
// derives the State of a time. The rest is arithmetic on time ranges and inventories.
//
// It imports media, store and record. It does no I/O, reads no clock and starts no goroutine.
package footage
