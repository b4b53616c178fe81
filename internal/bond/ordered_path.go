package bond

import (
	"time"

	"example.com/fieldcam/internal/wire"
)

// minRetransmissionTimeout is that of Linux's TCP.
const minRetransmissionTimeout = 200 * time.Millisecond

// SetPathOrdered says whether a path's packets travel in a reliable stream, where all wait for the repair of a loss.
func (s *Sender) SetPathOrdered(id wire.PathID, isOrdered bool) {
	s.pathsByID[id].isOrdered = isOrdered
}

// getRetransmissionAllowance returns how long the stream of an ordered path may take to repair a loss. An earlier stall
// would queue copies behind the original, and open connections to other nodes.
func (p *path) getRetransmissionAllowance() time.Duration {
	if !p.isOrdered {
		return 0
	}
	return minRetransmissionTimeout + p.baseDelay()
}
