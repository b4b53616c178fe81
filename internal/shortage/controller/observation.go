package controller

import (
	"net/netip"
	"time"

	"example.com/fieldcam/internal/bond/receiver"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// Carriers take their cameras' public addresses from blocks of about these prefix lengths.
const carrierBitsIPv4, carrierBitsIPv6 = 12, 32

// NodeID is a mesh.NodeID.
type NodeID uint32

// Camera is what an owner measured of one connected camera since the previous update.
type Camera struct {
	ID media.CameraID
	// Replica stores the second copy. Standby, unless zero, also gets the frames, as it does while the camera is watched.
	Replica, Standby NodeID
	Demand           media.Demand
	Status           wire.AgentStatus
	// Paths is often empty at the lowest limit, where packets are over a second apart.
	Paths []Path
	// Duration is the time that the counts of Paths cover.
	Duration time.Duration
}

// Path is one path that has recently carried packets.
type Path struct {
	receiver.Measurement
	Edge   NodeID
	Source netip.Addr
}

// Feed is what a node's fan-out measured of one camera's live video since the previous update.
type Feed struct {
	Camera media.CameraID
	// ViewerCount covers this node only, and IsWatched the whole cluster.
	ViewerCount int
	IsWatched   bool
	// IsAlerted says that the camera has an open alert.
	IsAlerted bool
	// Delay is the standing delay from capture to this node. It is valid if HasDelay is set.
	Delay    time.Duration
	HasDelay bool
}

// Kind says what the cameras of a Scope have in common.
type Kind uint8

// The kinds of scope, widest first.
const (
	KindEverything Kind = iota
	// KindSite is the paths that enter the cluster at one site.
	KindSite
	// KindSiteLink is the cameras whose owner is at one end of the link between two sites, and whose Replica, Standby or edge is at the other.
	KindSiteLink
	// KindNode is the cameras whose owner, Replica, Standby or edge is one node.
	KindNode
	// KindDisk is the cameras whose owner or Replica is one node.
	KindDisk
	// KindCarrier is the paths from one block of addresses.
	KindCarrier
	// KindCell is the cameras near one position.
	KindCell
)

// Scope is a set of cameras that may share a bottleneck.
type Scope struct {
	Kind      Kind         `cbor:"1,keyasint,omitempty"`
	Node      NodeID       `cbor:"2,keyasint,omitempty"`
	Addresses netip.Prefix `cbor:"3,keyasint,omitzero"`
	// Sites has the name of a KindSite first, or those of a KindSiteLink in ascending order.
	Sites [2]string `cbor:"4,keyasint,omitzero"`
}

func (p *Path) findCarrier() Scope {
	source, bitCount := p.Source.Unmap(), carrierBitsIPv6
	if source.Is4() {
		bitCount = carrierBitsIPv4
	}
	return Scope{Kind: KindCarrier, Addresses: netip.PrefixFrom(source, bitCount).Masked()}
}
