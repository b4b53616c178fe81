// Package mesh connects the nodes of a cluster over one mutual-TLS port. It carries coalesced
// one-way messages and HTTP, detects failed and slow nodes by heartbeat, and relates the nodes' clocks.
//
// It imports media and control. Run owns one writer goroutine per peer and lane, one read loop per inbound
// connection, which calls the message handlers, and the heartbeat goroutine, which calls the peer change observers.
// After StartPolling, the read loops of the data lanes run only when their caller polls them. All methods of Mesh
// are safe for concurrent use.
package mesh
