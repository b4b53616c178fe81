// Package shard is a node's data plane. A Shard owns all state of its cameras: the routing of their
// datagrams, their handshakes and sessions, and their replication.
//
// A Shard is a state machine: it does no I/O except logging, reads no clock, starts no goroutine and does not
// depend on map order. Poll returns its effects. One goroutine at a time may use a Shard. Other goroutines
// reach it through its Group, whose methods only fill inboxes. Package ingest and the deterministic
// simulation drive the same code.
package shard
