package mesh

import (
	"net/http"
)

// HTTPClient and URL let tests build requests with other credentials than those of SendRequest.
func (m *Mesh) HTTPClient() *http.Client { return m.streamClient }

func (m *Mesh) URL(node NodeID, path string) string { return m.formatURL(node, path) }

// HasSession reports whether the link to node is open or lingers.
func (m *Mesh) HasSession(node NodeID) bool { return m.getPeer(node).session.Load() != nil }

// IsQuiet reports whether the link to node skips heartbeats.
func (m *Mesh) IsQuiet(node NodeID) bool {
	p := m.getPeer(node)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.quietTickCount > 0
}
