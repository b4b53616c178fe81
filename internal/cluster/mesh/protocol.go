package mesh

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
)

// protocolHeader carries supportedProtocols in HTTP requests between nodes.
const protocolHeader = "Fieldcam-Mesh-Protocol"

const (
	protocolNoise = "fieldcam-mesh/3"
	// protocolTLS, of the previous release, carries the same messages in TLS records.
	protocolTLS = "fieldcam-mesh/2"
)

// supportedProtocols lists, newest first, the versions of everything that nodes send to each other. Message
// connections negotiate one by ALPN.
var supportedProtocols = []string{protocolNoise, protocolTLS}

var errNoCommonProtocol = fmt.Errorf(
	"the nodes have no protocol version in common: one supports only %q; restart every node with the same release", supportedProtocols)

// explainHandshakeError returns errNoCommonProtocol for a peer's ALPN alert, whose type crypto/tls does not export.
func explainHandshakeError(err error) error {
	if alert, ok := errors.AsType[*net.OpError](err); ok && strings.HasSuffix(alert.Error(), "no application protocol") {
		return errNoCommonProtocol
	}
	return err
}

// requireCommonProtocol refuses the requests of a node that has no version in common with this one.
func requireCommonProtocol(next http.Handler) http.Handler {
	isSupported := func(protocol string) bool { return slices.Contains(supportedProtocols, protocol) }
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !slices.ContainsFunc(r.Header.Values(protocolHeader), isSupported) {
			http.Error(w, errNoCommonProtocol.Error(), http.StatusUpgradeRequired)
			return
		}
		next.ServeHTTP(w, r)
	})
}
