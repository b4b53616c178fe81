package mesh

// IsInSameDomain reports whether node has this node's failure domain. A node without one shares it with no other.
func (m *Mesh) IsInSameDomain(node NodeID) bool {
	current := m.topology.Load()
	if current == nil || current.self.FailureDomain == "" {
		return false
	}
	for index := range current.nodes {
		if current.nodes[index].ID == node {
			return current.nodes[index].FailureDomain == current.self.FailureDomain
		}
	}
	return false
}
