package cluster

import (
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/member"
	"example.com/fieldcam/internal/cluster/rpc"
	"example.com/fieldcam/internal/cluster/statedir"
	"example.com/fieldcam/internal/cluster/voters"
)

const (
	maxSmallRequestBytes = 64 << 10
	maxLargeRequestBytes = 2 * control.MaxCommitBytes
)

// The methods of the control port. Every other path belongs to etcd's peer protocol. All but
// joinMethod need a node's certificate.
var (
	joinMethod   = rpc.Method[joinRequest, statedir.State]{Path: "/v1/join", MaxRequestBytes: maxSmallRequestBytes}
	statusMethod = rpc.Method[statusRequest, voters.Status]{Path: "/v1/status", MaxRequestBytes: maxSmallRequestBytes}
	// copyMethod returns the node's copy of the control state, abridged for the given revision. It needs no etcd member.
	copyMethod    = rpc.Method[control.Revision, control.Delta]{Path: "/v1/copy", MaxRequestBytes: maxSmallRequestBytes}
	readMethod    = rpc.Method[[]string, member.Outcome]{Path: "/v1/read", MaxRequestBytes: maxLargeRequestBytes}
	executeMethod = rpc.Method[member.Transaction, member.Outcome]{Path: "/v1/execute", MaxRequestBytes: maxLargeRequestBytes}
	changesMethod = rpc.Method[control.Revision, member.Changes]{Path: "/v1/changes", MaxRequestBytes: maxSmallRequestBytes}
	deltaMethod   = rpc.Method[control.Revision, control.Delta]{Path: "/v1/delta", MaxRequestBytes: maxSmallRequestBytes}
)

type joinRequest struct {
	Secret []byte
	Node   control.NodeInfo
	// Protocol is the sender's pki.ProtocolServerName. It has no certificate yet.
	Protocol string
}

type statusRequest struct {
	Sender voters.Status
	// Urgent makes the receiver start its next round at once.
	Urgent bool
}
