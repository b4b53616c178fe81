// Package mesh connects the nodes of a cluster over one mutual-TLS port. It carries coalesced
// one-way messages and HTTP, detects failures by heartbeat, and relates the nodes' clocks.
//
// It imports media and control. Run owns one writer goroutine per peer and lane, one reader per
// inbound connection, which calls the message handlers, and the heartbeat goroutine, which calls the peer
// change observers. All methods are safe for concurrent use.
package mesh
