package localcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"

	"github.com/goccy/go-yaml"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/config"
)

// Ports lie below Linux's ephemeral range, so that no connection takes one while its node is down.
// Some hosts start that range at 16384.
const (
	minPort         = 10240
	maxPort         = 16384
	maxDrawAttempts = 100
)

var apiAddress = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// Node holds the properties of a node that do not change.
type Node struct {
	ID              control.NodeID
	Name            string
	IngestAddress   netip.AddrPort
	BaseURL         string
	DataDirectories []string
	// DiskDirectory holds everything that the node stores.
	DiskDirectory string
	ConfigFile    string
	LogFile       string
}

// createHosts gives each node its own loopback address, by which the proxies recognize the sender
// of a connection. All APIs are on 127.0.0.1, where a browser shares its cookies between them.
func (c *Cluster) createHosts() error {
	if c.options.Partitionable || c.options.Degradable {
		c.network = newNetwork()
	}
	address := netip.AddrFrom4([4]byte{127, byte(1 + rand.IntN(250)), byte(rand.IntN(256)), 0})
	var controlAddresses []string
	for index := range c.options.NodeCount {
		address = address.Next()
		h, err := c.createHost(index, address, &c.ports)
		if err = errors.Join(c.ports.err, err); err != nil {
			return err
		}
		c.hosts = append(c.hosts, h)
		controlAddresses = append(controlAddresses, h.config.Cluster.Advertise)
	}
	for _, h := range c.hosts {
		h.config.Cluster.JoinAddresses = controlAddresses
		if err := c.addProxies(h); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) addProxies(h *host) (err error) {
	node := &h.config
	if c.network != nil {
		err = errors.Join(c.addProxy(h, node.Cluster.Advertise, node.Cluster.Listen), c.addProxy(h, node.Mesh.Advertise, node.Mesh.Listen))
	}
	if c.options.Degradable {
		_, publicAddress, _ := strings.Cut(node.API.PublicURL, "://")
		err = errors.Join(err, c.addProxy(h, publicAddress, node.API.Listen))
	}
	return err
}

func (c *Cluster) createHost(index int, address netip.Addr, ports *portAllocator) (*host, error) {
	name := fmt.Sprintf("node%d", index+1)
	h := &host{address: address, Node: Node{
		ID: control.NodeID(index + 1), Name: name, IngestAddress: ports.drawPort(address),
		DiskDirectory: filepath.Join(c.directory, name),
		ConfigFile:    filepath.Join(c.directory, name+".yaml"),
		LogFile:       filepath.Join(c.options.LogDirectory, name+".log"),
	}}
	node := config.NewDefault()
	node.Name, node.StateDirectory, node.MemoryMiB = name, h.DiskDirectory, c.options.MemoryMiB
	node.Ingest.Listen, node.Ingest.ReorderBudgetMiB = h.IngestAddress.String(), c.options.ReorderBudgetMiB
	node.Cluster.Listen, node.Mesh.Listen = ports.drawPort(address).String(), ports.drawPort(address).String()
	node.API.Listen, node.API.PlainHTTP = ports.drawPort(apiAddress).String(), c.options.PlainHTTP
	if c.network != nil {
		node.Cluster.Advertise, node.Mesh.Advertise = ports.drawPort(address).String(), ports.drawPort(address).String()
	}
	if c.options.Degradable {
		scheme := map[bool]string{false: "https://", true: "http://"}[c.options.PlainHTTP]
		node.API.PublicURL = scheme + ports.drawPort(apiAddress).String()
	}
	if c.options.Configure != nil {
		c.options.Configure(index, &node)
	}
	text, err := yaml.Marshal(node)
	if err != nil {
		return nil, err
	}
	h.config, err = config.Parse(h.ConfigFile, string(text), nil)
	h.BaseURL, h.DataDirectories = h.config.API.PublicURL, h.config.Storage.DataDirectories
	return h, err
}

func (h *host) writeConfig() error {
	text, err := yaml.Marshal(h.config)
	if err != nil {
		return err
	}
	return os.WriteFile(h.ConfigFile, text, 0o600)
}

// portAllocator draws distinct ports that are free for TCP and UDP.
type portAllocator struct {
	reservations []net.Listener
	err          error
}

func (a *portAllocator) drawPort(address netip.Addr) netip.AddrPort {
	var err error
	for range maxDrawAttempts {
		candidate := netip.AddrPortFrom(address, uint16(minPort+rand.IntN(maxPort-minPort)))
		if err = a.reservePort(candidate); err == nil {
			return candidate
		}
	}
	a.err = fmt.Errorf("find a free port on %s: %w", address, err)
	return netip.AddrPortFrom(address, 0)
}

// reservePort keeps the machine's other clusters from drawing address before its node binds it, or while that node is down.
func (a *portAllocator) reservePort(address netip.AddrPort) error {
	reservation, err := net.Listen("unix", "@fieldcam-port-"+address.String())
	if err != nil {
		return err
	}
	a.reservations = append(a.reservations, reservation)
	return checkPortFree(address)
}

func (a *portAllocator) releasePorts() {
	for _, reservation := range a.reservations {
		reservation.Close()
	}
}

func checkPortFree(address netip.AddrPort) error {
	listener, err := net.Listen("tcp", address.String())
	if err != nil {
		return err
	}
	defer listener.Close()
	socket, err := net.ListenPacket("udp", address.String())
	if err != nil {
		return err
	}
	return socket.Close()
}
