// Package mesh connects the nodes of a cluster over one mutual-TLS port. It carries coalesced
// one-way messages and HTTP, detects failed and slow nodes by heartbeat, and relates the nodes' clocks.
// A node has permanent links to its subcluster and to the voters. It opens others on demand, and learns the
// state of the remaining nodes from the voters.
//
// It imports media, control, eventloop and prefetch. The event loop reads and writes the lanes, and calls their handlers.
// Run owns a goroutine per node and one per connection, which only wait, and the heartbeat
// goroutine, which calls the observers. All methods of Mesh are safe for concurrent use.
package mesh
