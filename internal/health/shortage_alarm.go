package health

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/shortage/controller"
)

// minShortageDuration exceeds the controller.Shortage.Duration of a few brief stalls.
const minShortageDuration = 5 * time.Second

// listShortageAlarms returns at most one alarm, which names every bottleneck.
func (m *Monitor) listShortageAlarms(state *State, role auth.Role) (alarms alarmList) {
	var names []string
	effect := "Unwatched cameras upload slowly"
	for _, shortage := range state.shortages {
		if shortage.Duration < minShortageDuration {
			continue
		}
		if names = append(names, m.describeBottleneck(shortage, role)); shortage.ReducesQuality {
			effect = "The least watched feeds are at their low rate, and unwatched cameras upload slowly"
		}
	}
	if names = slices.Compact(names); len(names) > maxNamedCount {
		names = append(names[:maxNamedCount], fmt.Sprintf("%d more bottlenecks", len(names)-maxNamedCount))
	}
	var sentences []string
	if len(names) > 0 {
		sentences = append(sentences, fmt.Sprintf("Capacity is short: %s. %s.%s", strings.Join(names, "; "), effect, describeSpoolTime(state.Overview.SpoolMinutes)))
	}
	if len(state.crowdedNames) > 0 {
		sentences = append(sentences, fmt.Sprintf("Viewers fill the outgoing bandwidth of %s. The largest audiences get reduced video, and new viewers may have to wait.",
			formatNodeNames(state.crowdedNames, state.Nodes)))
	}
	if len(state.reorderLimitedNames) > 0 {
		sentences = append(sentences, fmt.Sprintf("Frames that wait for slow paths fill the reorder memory of %s, so unwatched cameras upload slowly. "+
			"Raise memory_mib or ingest.reorder_budget_mib.", formatNodeNames(state.reorderLimitedNames, state.Nodes)))
	}
	alarms.add(len(sentences) > 0, client.AlarmShortage, "%s", strings.Join(sentences, " "))
	return alarms
}

// describeBottleneck gives a cell's position only to administrators, since it is that of a camera.
func (m *Monitor) describeBottleneck(shortage controller.Shortage, role auth.Role) string {
	switch {
	case shortage.Kind == controller.KindCell && role == auth.RoleAdministrator:
		return fmt.Sprintf("the cell near %.2f, %.2f", shortage.Position.Latitude, shortage.Position.Longitude)
	case shortage.Kind == controller.KindCell:
		return "a crowded cell"
	case shortage.Kind == controller.KindCarrier:
		return fmt.Sprintf("the link from the carrier with addresses %s", shortage.Addresses)
	case shortage.Kind == controller.KindSite:
		return "the internet link of site " + shortage.Sites[0]
	case shortage.Kind == controller.KindSiteLink:
		return fmt.Sprintf("the link between sites %s and %s", shortage.Sites[0], shortage.Sites[1])
	case shortage.Kind == controller.KindNode:
		return "the CPU or network port of node " + m.findNodeName(shortage.Node)
	case shortage.Kind == controller.KindDisk:
		return "the write rate of the disks of node " + m.findNodeName(shortage.Node)
	case shortage.IsInCluster:
		return "the CPUs or network ports of all nodes"
	default:
		return "the site's internet link, or the network from it to the nodes"
	}
}

func (m *Monitor) findNodeName(id controller.NodeID) string {
	for _, node := range m.config.Nodes.List() {
		if controller.NodeID(node.ID) == id {
			return node.Name
		}
	}
	return fmt.Sprint(id)
}

// describeSpoolTime gives the time in which the first limited camera's spool would fill with no upload, if any reports it.
func describeSpoolTime(minutes float64) string {
	switch {
	case math.IsInf(minutes, 1):
		return ""
	case minutes < 120:
		return fmt.Sprintf(" Their spools last at least %d min.", int(minutes))
	default:
		return fmt.Sprintf(" Their spools last at least %d h.", int(minutes/60))
	}
}
