// Package mesh connects the nodes of a cluster over one mutual-TLS port. It carries coalesced
// one-way messages and HTTP, detects failed and slow nodes by heartbeat, and relates the nodes' clocks.
//
// It imports media, control, eventloop and prefetch. The event loop reads and writes the lanes, and calls their handlers.
// Run owns a goroutine per connection, which only waits for its end, and the heartbeat
// goroutine, which calls the peer change observers. All methods of Mesh are safe for concurrent use.
package mesh
