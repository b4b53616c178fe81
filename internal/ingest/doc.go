// Package ingest runs a node's data plane, the state machines of package shard, on the UDP port and the mesh. It
// also merges the camera statuses of all nodes, and writes the cameras' events to the audit log.
//
// It imports shard, eventloop, udpsocket, audit, fleet, media, mesh and wire. The event loop polls the shards.
// Other goroutines reach a shard through its inbox, and take its mutex only to read statuses and metrics.
package ingest
