package localcluster

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"

	"github.com/goccy/go-yaml"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/sim/loopback"
)

var apiAddress = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// Node holds the properties of a node that do not change.
type Node struct {
	ID   control.NodeID
	Name string
	// Address is the source and destination of the node's connections with other nodes.
	Address         netip.Addr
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
func (c *Cluster) createHosts() (err error) {
	if c.options.Partitionable || c.options.Degradable || c.options.FindSiteLink != nil {
		if c.network, err = newNetwork(c.options); err != nil {
			return err
		}
	}
	address := loopback.DrawSubnet()
	var controlAddresses []string
	for index := range c.options.NodeCount + c.options.SpareNodeCount {
		address = address.Next()
		h, err := c.createHost(index, address, &c.ports)
		if err = errors.Join(c.ports.Err, err); err != nil {
			return err
		}
		c.hosts = append(c.hosts, h)
		controlAddresses = append(controlAddresses, h.config.Cluster.Advertise)
	}
	for index, h := range c.hosts {
		h.config.Cluster.JoinAddresses = controlAddresses[:c.options.NodeCount]
		if err := c.addProxies(index); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) addProxies(index int) (err error) {
	node := &c.hosts[index].config
	if c.network != nil {
		err = errors.Join(c.addProxy(index, node.Cluster.Advertise, node.Cluster.Listen), c.addProxy(index, node.Mesh.Advertise, node.Mesh.Listen))
	}
	if c.options.Degradable {
		_, publicAddress, _ := strings.Cut(node.API.PublicURL, "://")
		err = errors.Join(err, c.addProxy(index, publicAddress, node.API.Listen))
	}
	return err
}

func (c *Cluster) createHost(index int, address netip.Addr, ports *loopback.PortAllocator) (*host, error) {
	name := fmt.Sprintf("node%d", index+1)
	h := &host{Node: Node{
		ID: control.NodeID(index + 1), Name: name, Address: address, IngestAddress: ports.DrawPort(address),
		DiskDirectory: filepath.Join(c.directory, name),
		ConfigFile:    filepath.Join(c.directory, name+".yaml"),
		LogFile:       filepath.Join(c.options.LogDirectory, name+".log"),
	}}
	node := config.NewDefault()
	node.Name, node.StateDirectory, node.MemoryMiB = name, h.DiskDirectory, c.options.MemoryMiB
	node.Ingest.Listen, node.Ingest.ReorderBudgetMiB = h.IngestAddress.String(), c.options.ReorderBudgetMiB
	node.Cluster.Listen, node.Mesh.Listen = ports.DrawPort(address).String(), ports.DrawPort(address).String()
	node.API.Listen, node.API.PlainHTTP = ports.DrawPort(apiAddress).String(), c.options.PlainHTTP
	if c.network != nil {
		node.Cluster.Advertise, node.Mesh.Advertise = ports.DrawPort(address).String(), ports.DrawPort(address).String()
	}
	if c.options.Degradable {
		scheme := map[bool]string{false: "https://", true: "http://"}[c.options.PlainHTTP]
		node.API.PublicURL = scheme + ports.DrawPort(apiAddress).String()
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

// Reconfigure changes the node's configuration file, which takes effect at its next start.
func (c *Cluster) Reconfigure(index int, change func(*config.Node)) error {
	h := c.hosts[index]
	h.mutex.Lock()
	defer h.mutex.Unlock()
	change(&h.config)
	return h.writeConfig()
}

func (h *host) writeConfig() error {
	text, err := yaml.Marshal(h.config)
	if err != nil {
		return err
	}
	return os.WriteFile(h.ConfigFile, text, 0o600)
}
