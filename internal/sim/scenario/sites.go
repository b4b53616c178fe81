package scenario

// Sites divides the nodes into failure domains, of which each two share a link.
type Sites struct {
	Count       int     `json:"count"`
	RoundTripMs float64 `json:"round_trip_ms"`
	// MbitS is the rate of each link in each direction, or nil for an unlimited rate.
	MbitS *float64 `json:"mbit_s"`
}

// CountSites returns the number of sites, which is 1 for a scenario without any.
func (s *Scenario) CountSites() int {
	if s.Sites == nil {
		return 1
	}
	return s.Sites.Count
}

// HasSiteLinks reports whether anything ever delays, limits or cuts traffic between sites.
func (s *Scenario) HasSiteLinks() bool {
	return s.Sites != nil && (s.Sites.RoundTripMs != 0 || s.Sites.MbitS != nil || s.HasEvent(SiteLink))
}

// GetSite returns the site of the node with the given index. The first Nodes form consecutive blocks,
// and those of node_add events go to the sites in turn.
func (s *Scenario) GetSite(nodeIndex int) int {
	if nodeIndex < s.Nodes {
		return nodeIndex * s.CountSites() / s.Nodes
	}
	return (nodeIndex - s.Nodes) % s.CountSites()
}

// CountNodesAt returns the number of nodes, with those of the node_add events up to and including the given time.
func (s *Scenario) CountNodesAt(at Seconds) int {
	count := s.Nodes
	for _, event := range s.Events {
		if event.Type == NodeAdd && event.At <= at {
			count += event.Count
		}
	}
	return count
}

// CountAllNodes returns the number of nodes after the last node_add event.
func (s *Scenario) CountAllNodes() int { return s.CountNodesAt(s.Duration + s.Drain) }

func (v *validator) checkSites(s *Scenario) {
	if s.Sites == nil {
		return
	}
	v.checkBetween("sites.count", float64(s.Sites.Count), 1, float64(s.Nodes))
	v.checkBetween("sites.round_trip_ms", s.Sites.RoundTripMs, 0, maxDelayMs)
	if s.Sites.MbitS != nil {
		v.checkBetween("sites.mbit_s", *s.Sites.MbitS, 0.1, maxKbps)
	}
}

func (v *validator) checkEventSites(prefix string, event Event, s *Scenario) {
	if s.Sites == nil {
		if event.Site != nil || event.Type == SiteLink {
			v.addFault("%stype is %s for a site, and the scenario has no sites", prefix, event.Type)
		}
		return
	}
	if event.Site != nil {
		v.checkBetween(prefix+"site", float64(*event.Site), 0, float64(s.Sites.Count-1))
	}
	for _, site := range event.Sites {
		v.checkBetween("an index in "+prefix+"sites", float64(site), 0, float64(s.Sites.Count-1))
	}
	if event.Type == SiteLink && (len(event.Sites) != 2 || event.Sites[0] == event.Sites[1]) {
		v.addFault("%ssites is %v, expected two different indexes", prefix, event.Sites)
	}
}
