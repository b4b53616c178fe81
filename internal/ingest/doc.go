// Package ingest is a node's camera-facing side: the UDP edge, the relay of unopened datagrams to a
// camera's owner, and the owner's handshakes and sessions.
//
// It imports bond, media, mesh, ownership and wire. Cameras are divided among shards. Run polls every
// shard on one timer, on one goroutine or, under load, on one per shard. Other goroutines reach a
// shard only through its inbox and its mutex.
package ingest
