package mesh

import (
	"net/http"
	"testing"
)

// HTTPClient and URL let tests build requests with other credentials than those of SendRequest.
func (m *Mesh) HTTPClient() *http.Client { return m.streamClient }

func (m *Mesh) URL(node NodeID, path string) string { return m.formatURL(node, path) }

// RunWithEachProtocol runs test once for each version that two nodes can negotiate.
func RunWithEachProtocol(t *testing.T, test func(*testing.T)) {
	protocols := supportedProtocols
	defer func() { supportedProtocols = protocols }()
	for index, protocol := range protocols {
		supportedProtocols = protocols[index:]
		t.Run(protocol, test)
	}
}
