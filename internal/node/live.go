package node

import (
	"net"

	"example.com/fieldcam/internal/api/live"
	"example.com/fieldcam/internal/eventloop"
	"example.com/fieldcam/internal/tcpcongestion"
)

// listenForViewers is listenTCP for a port whose clients may be on lossy links.
func (n *node) listenForViewers(setting, address string) (net.Listener, error) {
	listener, err := n.listenTCP(setting, address)
	if err != nil {
		return nil, err
	}
	socket, err := listener.(*net.TCPListener).SyscallConn()
	if err == nil {
		err = eventloop.CallWithDescriptor(socket, tcpcongestion.SelectBBR)
	}
	if err != nil {
		n.logger.Warn("viewers on lossy links will miss frames: load the kernel module tcp_bbr, add bbr to the sysctl "+
			"net.ipv4.tcp_allowed_congestion_control, and restart the node", "setting", setting, "error", err)
	}
	return listener, nil
}

func (n *node) buildLive() *live.Handler {
	n.live = live.NewHandler(live.Config{
		Hub:            n.hub,
		Loop:           n.loop,
		Mesh:           n.mesh,
		AttachSocket:   live.AttachSocket,
		ListNodes:      n.cluster.Nodes().List,
		Addresses:      n.cluster.Nodes().ListViewerAddresses,
		LacksQuorum:    n.lacksQuorum,
		MaxConnections: int(n.budget.viewers / live.ConnectionBytes),
		Logger:         n.logger,
		Registerer:     n.registry,
	})
	return n.live
}
