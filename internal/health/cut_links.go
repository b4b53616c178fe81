package health

import (
	"fmt"
	"slices"
	"strings"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/cluster/mesh"
)

// isBehindCutLink reports whether a node that this one does not reach is heard by one that it does.
func isBehindCutLink(state mesh.PeerState, links []mesh.PeerState) bool {
	return !state.Reachable && slices.ContainsFunc(links, func(link mesh.PeerState) bool { return link.Hears(state.Member.Node) })
}

// listCutLinks returns the names of the two ends of each cut link. An end is a failure domain if none of its nodes is reached,
// and otherwise a node. peers, the other nodes of the subcluster of self, also show a cut between two other sites.
func listCutLinks(self mesh.NodeID, nodes []client.NodeStatus, peers []mesh.PeerState) (links [][2]string) {
	findNode := func(id mesh.NodeID) *client.NodeStatus {
		for index := range nodes {
			if nodes[index].ID == int(id) {
				return &nodes[index]
			}
		}
		return &client.NodeStatus{}
	}
	own := findNode(self)
	for index := range nodes {
		node := &nodes[index]
		if !node.BehindCutLink {
			continue
		}
		isDomainReached := slices.ContainsFunc(nodes, func(other client.NodeStatus) bool {
			return other.FailureDomain == node.FailureDomain && other.Reachable
		})
		if isDomainReached || own.FailureDomain == "" || node.FailureDomain == "" {
			links = append(links, [2]string{own.Name, node.Name})
		} else {
			links = append(links, [2]string{min(own.FailureDomain, node.FailureDomain), max(own.FailureDomain, node.FailureDomain)})
		}
	}
	sites := map[string][]mesh.PeerState{}
	for _, peer := range peers {
		if domain := findNode(peer.Member.Node).FailureDomain; peer.Hears(self) && domain != "" && domain != own.FailureDomain {
			sites[domain] = append(sites[domain], peer)
		}
	}
	for first := range sites {
		for second := range sites {
			if first < second && areSitesCutOff(sites[first], sites[second]) {
				links = append(links, [2]string{first, second})
			}
		}
	}
	slices.SortFunc(links, func(a, b [2]string) int { return slices.Compare(a[:], b[:]) })
	return slices.Compact(links)
}

// areSitesCutOff needs two nodes on each side, because a node that starts reaches its peers one by one.
func areSitesCutOff(first, second []mesh.PeerState) bool {
	reachesFirst := func(state mesh.PeerState) bool {
		return slices.ContainsFunc(first, func(other mesh.PeerState) bool { return slices.Contains(state.Reaches, other.Member.Node) })
	}
	return len(first) > 1 && len(second) > 1 && !slices.ContainsFunc(second, reachesFirst)
}

func (l *alarmList) addCutLinks(links [][2]string) {
	var names []string
	for _, link := range links[:min(len(links), maxNamedCount)] {
		names = append(names, link[0]+" and "+link[1])
	}
	if len(links) > len(names) {
		names = append(names, fmt.Sprintf("%d more pairs", len(links)-len(names)))
	}
	l.add(len(links) > 0, client.AlarmLinkCut, "The network is cut between %s. The nodes at both ends are running.", strings.Join(names, ", and between "))
}
