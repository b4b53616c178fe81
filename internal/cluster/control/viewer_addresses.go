package control

import "slices"

// ListViewerAddresses returns the distinct base URLs of the nodes that take viewers. It omits those of the cluster before
// a restore, which accept the same credentials and would execute the requests of a drill. The failure domains take
// turns, so that a client which tries the addresses in order does not wait for each node of a lost site.
func ListViewerAddresses(nodes []NodeInfo) []string {
	turns, counts := map[NodeID]int{}, map[Domain]int{}
	for _, node := range nodes {
		turns[node.ID] = counts[node.GetDomain()]
		counts[node.GetDomain()]++
	}
	addresses := make([]string, 0, len(nodes))
	for _, node := range slices.SortedStableFunc(slices.Values(nodes), func(a, b NodeInfo) int { return turns[a.ID] - turns[b.ID] }) {
		if node.IsServing() && !node.PredatesRestore && !slices.Contains(addresses, node.APIURL) {
			addresses = append(addresses, node.APIURL)
		}
	}
	return addresses
}

// ListViewerAddresses returns the result of the function ListViewerAddresses for all nodes. The slice is shared and must not be modified.
func (t *NodeTable) ListViewerAddresses() []string { return *t.viewerAddresses.Load() }
