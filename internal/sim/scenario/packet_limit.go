package scenario

const (
	minPacketRate, maxPacketRate = 100, 10_000_000
	minNodeMTU, maxNodeMTU       = 576, 65_535
)

func (v *validator) checkPacketLimit(prefix string, event Event, s *Scenario) {
	if event.PacketsPerS == nil {
		return
	}
	v.checkBetween(prefix+"packets_per_s", *event.PacketsPerS, minPacketRate, maxPacketRate)
	v.checkBetween(prefix+"stall_interval_s", float64(event.StallInterval), 0.001, maxSeconds)
	v.checkBetween("node_mtu", float64(s.NodeMTU), minNodeMTU, maxNodeMTU)
	if event.StallMs != nil {
		v.checkRange(prefix+"stall_ms", *event.StallMs, 0, maxDelayMs)
	}
	// Their proxies and links would hide which node has sent a packet.
	if s.HasViewerLinks() || s.HasSiteLinks() || s.HasEvent(NodePartition) {
		v.addFault("%spackets_per_s excludes viewer links, node_partition, and a delay or limit between sites", prefix)
	}
}
