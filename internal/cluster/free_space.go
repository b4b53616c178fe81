package cluster

// HasFreeBytes reports whether the disk of the state directory has byteCount free bytes.
func (c *Cluster) HasFreeBytes(byteCount int64) bool {
	return c.supervisor.local.directory.HasFreeBytes(byteCount)
}
