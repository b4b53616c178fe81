package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"

	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/headers"
	"github.com/bluenviron/gortsplib/v5/pkg/mikey"
)

// rtspUDP supplies the UDP sockets of gortsplib's client. Only the client's goroutine calls its methods, except installKey.
//
// For multicast, gortsplib opens its own sockets and takes only datagrams whose source port is the group's port. So it
// always sets up unicast, and rtspUDP translates the Transport headers and moves the sockets to the group.
type rtspUDP struct {
	control     *rtspControl
	isMulticast bool
	// sockets are the latest two, for the RTP and the RTCP of the track that is being set up.
	sockets [2]*rtpSocket
	// setupError is why the latest SETUP's multicast group could not be joined.
	setupError error
	// requestKey and responseKey are the MIKEY messages of the latest SETUP. requestKey is nil without SRTP.
	requestKey, responseKey *mikey.Message
}

func (u *rtspUDP) getLocalAddress() netip.Addr {
	return u.control.connection.LocalAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
}

// openSocket listens on the address that faces the camera. The client drops packets from other senders.
func (u *rtspUDP) openSocket(network, address string) (net.PacketConn, error) {
	host, port, _ := net.SplitHostPort(address) // ListenPacket reports a malformed address.
	connection, err := net.ListenPacket(network, net.JoinHostPort(cmp.Or(host, u.getLocalAddress().String()), port))
	if err != nil {
		return nil, err
	}
	socket := &rtpSocket{UDPConn: connection.(*net.UDPConn)}
	_ = socket.SetReadBuffer(udpBufferSize) // The default size works at low bit rates.
	u.sockets = [2]*rtpSocket{u.sockets[1], socket}
	return socket, nil
}

func (u *rtspUDP) prepareRequest(request *base.Request) {
	if request.Method == base.Setup {
		u.requestKey = parseKeyMessage(request.Header)
	}
	var transport headers.Transport
	if u.isMulticast && request.Method == base.Setup && transport.Unmarshal(request.Header["Transport"]) == nil {
		transport.Delivery, transport.ClientPorts = new(headers.TransportDeliveryMulticast), nil
		request.Header["Transport"], u.setupError = transport.Marshal(), nil
	}
}

func (u *rtspUDP) adaptResponse(response *base.Response) {
	if u.control.method == base.Setup {
		u.responseKey = parseKeyMessage(response.Header)
	}
	if !u.isMulticast || u.control.method != base.Setup || response.StatusCode != base.StatusOK {
		return
	}
	var transport headers.Transport
	if transport.Unmarshal(response.Header["Transport"]) != nil {
		return // gortsplib reports it.
	}
	if err := u.moveSocketsToGroup(transport); err != nil {
		u.setupError, response.StatusCode = trustedError{fmt.Errorf("join the camera's multicast group: %w", err)}, base.StatusUnsupportedTransport
		return
	}
	transport.Delivery, transport.ServerPorts = new(headers.TransportDeliveryUnicast), transport.Ports
	response.Header["Transport"] = transport.Marshal()
}

// installKey gives the SRTP key of a track to its socket, directly after its SETUP has succeeded. sdpKey may be nil.
func (u *rtspUDP) installKey(sdpKey *mikey.Message) (err error) {
	if u.sockets[0] == nil || u.requestKey == nil {
		return nil
	}
	message := cmp.Or(u.responseKey, sdpKey, u.requestKey)
	// gortsplib gives its own key an identifier only for a camera that sends with the client's key.
	if len(findMasterKey(u.requestKey).SPI) > 0 {
		message = u.requestKey
	}
	u.sockets[0].srtp, err = newSRTPContext(message)
	return err
}

func (u *rtspUDP) moveSocketsToGroup(transport headers.Transport) error {
	if transport.Destination2 == nil || transport.Ports == nil {
		return errors.New("the response to SETUP has no destination or no ports")
	}
	interfaces, err := net.Interfaces()
	index := slices.IndexFunc(interfaces, func(candidate net.Interface) bool { return hasAddress(candidate, u.getLocalAddress()) })
	if index < 0 {
		return cmp.Or(err, fmt.Errorf("no interface has the address %v", u.getLocalAddress()))
	}
	for socketIndex, socket := range u.sockets {
		group, err := net.ResolveUDPAddr("udp", net.JoinHostPort(*transport.Destination2, strconv.Itoa(transport.Ports[socketIndex])))
		if err != nil || !group.IP.IsMulticast() {
			return errors.New("the destination in the response to SETUP is no multicast address")
		}
		address := netip.AddrPortFrom(group.AddrPort().Addr().Unmap(), uint16(group.Port))
		socket.guard.policy = listenPolicy{address: address, interfaceName: interfaces[index].Name}
		connection, err := listenUDP(context.Background(), &socket.guard)
		if err != nil {
			return err
		}
		socket.UDPConn.Close()
		socket.UDPConn = connection
	}
	return nil
}
