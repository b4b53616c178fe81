// Package cluster makes a node part of a cluster. It bootstraps and joins clusters, serves the control
// port, keeps the node's copy of the control state, and runs an etcd member when the node is chosen
// as a voter. Other components use it through control.Store.
//
//	cluster.go                 Open, Close and the accessors
//	store.go, endpoints.go     control.Store on any voter, with retries
//	follow.go                  keeps the copy of the control state current
//	catch_up.go, divergence.go whether that copy can be trusted
//	probes.go, supervisor.go   the once-a-second exchange of statuses, and what follows from it
//	local_member.go, leader.go this node's etcd member, and the tasks of the leader
//	bootstrapper.go            a new cluster
//	restore.go, quarantine.go  a cluster from a backup, and its promotion; package restore carries the state
//	join.go, admission.go      the two sides of a join
//	events.go                  audit events of the commands that bypass the API
//
// Each periodic task has one goroutine, which Close stops and waits for. Video does not pass
// through this package; see package mesh.
package cluster
