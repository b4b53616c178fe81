package mesh

// GetSentBytes returns the size of all messages that this process has written to its peers, and of those with watched video.
func (m *Mesh) GetSentBytes() (total, urgent int64) {
	for l := range laneCount {
		total += m.sentBytes[l].Load()
	}
	return total, m.sentBytes[laneUrgent].Load()
}
