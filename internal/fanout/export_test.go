package fanout

// StreamCount returns the number of cameras of which h keeps state.
func (h *Hub) StreamCount() int {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return max(h.streams.CountValues(), len(h.streamList))
}
