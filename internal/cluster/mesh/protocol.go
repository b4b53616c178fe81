package mesh

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
)

// protocolVersion is the version of everything that nodes send to each other on the peer port. Message connections state
// it by ALPN, and HTTP requests in protocolHeader.
const (
	protocolVersion = "fieldcam-mesh/4"
	protocolHeader  = "Fieldcam-Mesh-Protocol"
)

var errNoCommonProtocol = fmt.Errorf(
	"the nodes have no protocol version in common: one supports only %q; stop all nodes, and start them with the same release", protocolVersion)

// explainHandshakeError returns errNoCommonProtocol for a peer's ALPN alert, whose type crypto/tls does not export.
func explainHandshakeError(err error) error {
	if alert, ok := errors.AsType[*net.OpError](err); ok && strings.HasSuffix(alert.Error(), "no application protocol") {
		return errNoCommonProtocol
	}
	return err
}

// requireCommonProtocol refuses the requests of a node that has no version in common with this one.
func requireCommonProtocol(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get(protocolHeader) != protocolVersion {
			http.Error(w, errNoCommonProtocol.Error(), http.StatusUpgradeRequired)
			return
		}
		next.ServeHTTP(w, r)
	})
}
