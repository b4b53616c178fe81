// Package cellshare gives watched cameras their full rate in a crowded cell, by limiting the upload rate
// of their unwatched neighbors for as long as that helps.
//
// Controller is a state machine: it does no I/O, starts no goroutine, takes the time as a parameter and is
// not safe for concurrent use. Every node runs one on the reports of all nodes, and applies the limits of
// the cameras that it owns. All state is soft, and limits expire in the sender.
//
// The package imports media, wire and bond. docs/tracks.md describes the mechanism.
package cellshare
