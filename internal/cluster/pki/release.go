package pki

import (
	"crypto/tls"
	"errors"
	"slices"
)

// ProtocolServerName is a second name in every node's peer certificate. It changes with each release whose nodes cannot
// run beside earlier ones. etcd's members verify it too, and they exchange nothing else that could carry a version.
const ProtocolServerName = "protocol-4." + PeerServerName

// ErrOtherRelease reports a node whose certificate lacks ProtocolServerName.
var ErrOtherRelease = errors.New("the nodes run different releases of fieldcam; stop all nodes, and start them with the same release")

// CheckPeerRelease returns ErrOtherRelease unless the peer, whose certificate has been verified, has this node's protocol.
func CheckPeerRelease(state tls.ConnectionState) error {
	if !slices.Contains(state.PeerCertificates[0].DNSNames, ProtocolServerName) {
		return ErrOtherRelease
	}
	return nil
}
