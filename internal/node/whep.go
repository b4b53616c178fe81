package node

import (
	"fmt"

	"example.com/fieldcam/internal/api/whep"
	"example.com/fieldcam/internal/webrtcport"
)

// buildWHEP returns nil unless whep.listen is set.
func (n *node) buildWHEP() (*whep.Server, error) {
	if n.settings.WHEP.Listen == "" {
		return nil, nil
	}
	port, err := webrtcport.Open(n.settings.WHEP.Listen, n.settings.WHEP.PublicAddresses)
	if err != nil {
		return nil, fmt.Errorf("whep.listen: %w", err)
	}
	server := whep.New(whep.Config{Port: port, Hub: n.hub, MaxSessionCount: n.budget.viewers / 2 / whep.SessionBytes, Logger: n.logger, Registerer: n.registry})
	n.addCloser(server.Close)
	return server, nil
}
