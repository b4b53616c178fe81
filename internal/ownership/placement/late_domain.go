package placement

// IsDomainLate reports whether the subcluster has several nodes in the failure domain of node, and all of them are late or
// unreachable. The stall of a host does not cause that.
func (v *View) IsDomainLate(node *Node) bool {
	count := 0
	for _, other := range v.nodes {
		if !other.sharesDomainWith(node) {
			continue
		}
		if other.Reachable && !other.IsLate {
			return false
		}
		count++
	}
	return count > 1
}
