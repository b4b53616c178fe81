package mesh

import "sync"

// unreachableWatches holds the registrations of AfterUnreachable that have not been called or stopped.
type unreachableWatches struct {
	mutex sync.Mutex // A leaf lock.
	nodes map[*func()]NodeID
}

// AfterUnreachable calls notify once, as soon as IsReachable(node) is false, which may be before it returns. notify must not block.
// stop ends the watch, and does not wait for a call that has started.
func (m *Mesh) AfterUnreachable(node NodeID, notify func()) (stop func()) {
	w := &m.unreachableWatches
	w.mutex.Lock()
	isReachable := m.IsReachable(node)
	if isReachable {
		w.nodes[&notify] = node
	}
	w.mutex.Unlock()
	if !isReachable {
		notify()
	}
	return func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		delete(w.nodes, &notify)
	}
}

// notifyUnreachable must follow each replacement of the view.
func (m *Mesh) notifyUnreachable() {
	var due []func()
	w := &m.unreachableWatches
	w.mutex.Lock()
	for notify, node := range w.nodes {
		if !m.IsReachable(node) {
			due = append(due, *notify)
			delete(w.nodes, notify)
		}
	}
	w.mutex.Unlock()
	for _, notify := range due {
		notify()
	}
}
