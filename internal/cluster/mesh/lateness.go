package mesh

import "slices"

// OnLatenessChange calls observer whenever PeerState.IsLate changes for a node of this subcluster. It must not block.
func (m *Mesh) OnLatenessChange(observer func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.latenessObservers = append(m.latenessObservers, observer)
}

func notifyLatenessObservers(observers []func(), previous, next []PeerState) {
	if !slices.EqualFunc(previous, next, func(a, b PeerState) bool { return a.IsLate == b.IsLate }) {
		for _, observer := range observers {
			observer()
		}
	}
}
