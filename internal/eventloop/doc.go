// Package eventloop runs a node's data plane. It owns the tick, the readiness of sockets, and the reads and writes
// of the mesh and viewer connections, none of which blocks or wakes a thread. Package udpsocket does the same for
// the UDP port. See journal/event-loop.md.
//
// It imports only media and prefetch. Loop.Run owns the goroutines that poll tasks. Loop, Task and Conn are safe for concurrent use.
package eventloop
