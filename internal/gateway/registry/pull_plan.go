package registry

import (
	"cmp"
	"encoding/binary"
	"net/netip"
	"net/url"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
)

// A gateway takes its share of the pulled cameras from the others between returnDelay and twice that after its start,
// so one that keeps failing moves none.
const returnDelay = 30 * time.Second

// pullPlan decides which gateways pull a camera. Each node that has the same presences gives the same answer.
type pullPlan struct {
	online []onlineGateway
	// stopping has the gateways that go on pulling only until others have their cameras.
	stopping []record.GatewayID
}

type onlineGateway struct {
	id       record.GatewayID
	uptime   time.Duration
	refused  map[media.CameraID]bool
	networks []netip.Prefix
}

// mayPull reports whether the gateway can be expected to reach camera. address is invalid for a host name.
func (g onlineGateway) mayPull(camera media.CameraID, address netip.Addr) bool {
	return !g.refused[camera] && slices.ContainsFunc(g.networks, func(network netip.Prefix) bool { return !address.IsValid() || network.Contains(address) })
}

// parseHostAddress returns the zero address unless the host of a pull URL is an IP address.
func parseHostAddress(text string) (address netip.Addr) {
	if location, err := url.Parse(text); err == nil {
		address, _ = netip.ParseAddr(location.Hostname())
	}
	return address.Unmap()
}

func newPullPlan(presences map[record.GatewayID]presence) (plan pullPlan) {
	for id, known := range presences {
		if known.isOnline() {
			gateway := onlineGateway{id: id, uptime: known.Uptime, refused: map[media.CameraID]bool{}}
			for _, text := range known.Report.PullNetworks {
				network, _ := netip.ParsePrefix(text) // An invalid prefix contains no address.
				gateway.networks = append(gateway.networks, network)
			}
			for _, camera := range known.Report.RefusedCameras {
				gateway.refused[camera] = true
			}
			plan.online = append(plan.online, gateway)
		} else if known.Silence < offlineTimeout {
			plan.stopping = append(plan.stopping, id)
		}
	}
	return plan
}

// computeRank is the weight of rendezvous hashing, so the loss of a gateway moves only its own cameras.
func computeRank(camera media.CameraID, gateway record.GatewayID) uint64 {
	var input [12]byte
	binary.BigEndian.PutUint32(input[:], uint32(camera))
	binary.BigEndian.PutUint64(input[4:], uint64(gateway))
	return xxhash.Sum64(input[:])
}

// decidePull reports whether asker pulls camera, and whether another gateway that is running holds it. A holder goes on
// pulling while its successor connects.
func (p pullPlan) decidePull(camera media.CameraID, pullURL string, holder, asker record.GatewayID) (shouldPull, hasOtherHolder bool) {
	ranked := slices.SortedFunc(slices.Values(p.online), func(a, b onlineGateway) int {
		return cmp.Compare(computeRank(camera, b.id), computeRank(camera, a.id))
	})
	findGateway := func(id record.GatewayID) int {
		return slices.IndexFunc(ranked, func(gateway onlineGateway) bool { return gateway.id == id })
	}
	holderIndex, askerIndex := findGateway(holder), findGateway(asker)
	isHolderRunning := holderIndex >= 0 || slices.Contains(p.stopping, holder)
	switch {
	case holder == asker:
		return true, false
	case askerIndex < 0:
		return false, false
	case !isHolderRunning && holder != 0 && ranked[askerIndex].uptime < offlineTimeout:
		return false, false // After an outage of the nodes, the holder may be about to report too.
	}
	address := parseHostAddress(pullURL)
	isHolderWorking := holderIndex >= 0 && ranked[holderIndex].mayPull(camera, address)
	minUptime := returnDelay + time.Duration(computeRank(camera, 0)%uint64(returnDelay))
	preferred := slices.IndexFunc(ranked, func(gateway onlineGateway) bool {
		return gateway.mayPull(camera, address) && (!isHolderWorking || gateway.id == holder || gateway.uptime >= minUptime)
	})
	if preferred < 0 && holderIndex < 0 { // Some gateway must report the camera's error.
		preferred = 0
	}
	return preferred == askerIndex, isHolderRunning
}
