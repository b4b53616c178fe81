// Package spool keeps a camera's frames on disk, encrypted, from capture until their durable
// acknowledgement, and maps them to sequences.
//
// A Spool is a state machine that one goroutine uses. Between Open and Close all of its I/O is in
// Jobs, one at a time, which run inline or on a goroutine of the caller's choice. It imports only
// media.
package spool
