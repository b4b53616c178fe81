// Package ownership decides which processes serve each camera, and fences stale epochs and revoked keys.
// docs/guarantees.md states what it guarantees, docs/takeover.md how owners change, and docs/placement.md where cameras go.
//
// Service is a lock, a timer and control store I/O around the state machine of package coordinator. No frame
// passes through it: the data plane's shards run package replication. It imports media, wire, control and mesh.
// Run owns the timer and one goroutine per open request to the control store. All methods are safe for
// concurrent use.
package ownership
