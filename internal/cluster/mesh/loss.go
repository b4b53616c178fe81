package mesh

import "golang.org/x/sys/unix"

// SegmentCounts are TCP's counts of the data segments on the current connections to one peer. Retransmitted leaves out
// those that the peer has reported as duplicates: TCP sends them when a busy peer acknowledges late.
type SegmentCounts struct{ Sent, Retransmitted uint32 }

// CountSegments returns an entry for each node of this subcluster. It makes a system call for each lane.
func (m *Mesh) CountSegments() map[NodeID]SegmentCounts {
	counts := map[NodeID]SegmentCounts{}
	for node, p := range *m.peers.Load() {
		p.mutex.Lock()
		outputs, isLocal := p.outbound, p.role.isLocal
		p.mutex.Unlock()
		for _, output := range outputs {
			if output != nil && isLocal {
				added := output.countSegments()
				counts[node] = SegmentCounts{counts[node].Sent + added.Sent, counts[node].Retransmitted + added.Retransmitted}
			}
		}
	}
	return counts
}

// countSegments returns zero for a closed connection.
func (w *laneWriter) countSegments() (counts SegmentCounts) {
	_ = w.socket.CallWithDescriptor(func(descriptor int) error {
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			counts = SegmentCounts{info.Data_segs_out, info.Total_retrans - min(info.Dsack_dups, info.Total_retrans)}
		}
		return err
	})
	return counts
}
