package mesh

// GetSentBytes returns the size of all messages that this process has written to its peers.
func (m *Mesh) GetSentBytes() int64 { return m.sentBytes.Load() }
