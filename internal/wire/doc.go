// Package wire implements the datagrams between an agent and the cluster: the clear header, the
// Noise handshake, packet protection, stream keys and spool encryption. docs/protocol.md describes
// the formats.
//
// It imports only media and prefetch, does no I/O and starts no goroutine. No type is safe for concurrent use.
package wire
