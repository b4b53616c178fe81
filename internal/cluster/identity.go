package cluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"slices"
	"strings"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/pki"
	"example.com/fieldcam/internal/config"
)

// applyConfig returns row with the fields that come from the node's configuration replaced.
func applyConfig(row control.NodeInfo, node config.Node) control.NodeInfo {
	row.Name, row.FailureDomain, row.VoterOnly = node.Name, node.FailureDomain, node.VoterOnly
	row.ControlAddress, row.MeshAddress = node.Cluster.Advertise, node.Mesh.Advertise
	row.IngestAddress, row.APIURL = node.Ingest.Advertise, node.API.PublicURL
	row.IngestAlternatives = strings.Join(node.ListIngestAlternatives(), " ")
	return row
}

var errDuplicateNode = errors.New("another host has the identity of this node")

func (c *Cluster) newDuplicateNodeError(row control.NodeInfo) error {
	return fmt.Errorf("%w at %s; delete %q and join again, under another name if that host is in use",
		errDuplicateNode, row.ControlAddress, c.directory.Path())
}

func (c *Cluster) hasLaterJoin(row control.NodeInfo) bool {
	return int64(row.JoinRevision) > c.store.joinRevision.Load()
}

// isReplacedBy reports whether row, which has this node's ID, is that of a host that has joined later at another address.
func (c *Cluster) isReplacedBy(row control.NodeInfo) bool {
	return c.hasLaterJoin(row) && row.ControlAddress != c.config.Node.Cluster.Advertise
}

// Replaced delivers one error if another host replaces this node after it has caught up. It should then stop.
func (c *Cluster) Replaced() <-chan error { return c.replaced }

// publishSelf catches up with the control state and writes the node's configuration to its row.
func (c *Cluster) publishSelf(ctx context.Context) error {
	if err := c.store.Sync(ctx); err != nil {
		return err
	}
	self := c.Self()
	row, listed := c.store.nodes.Get(self.ID)
	if !listed {
		return nil
	}
	if c.isReplacedBy(row) || (row.ControlAddress != self.ControlAddress && c.supervisor.prober.isRunningElsewhere(ctx, row, self.ControlAddress)) {
		return c.newDuplicateNodeError(row)
	}
	if c.hasLaterJoin(row) { // This disk is an image from before a join at the same address.
		c.adoptJoinRevision(row.JoinRevision)
	}
	if row == self {
		return nil
	}
	_, err := control.NodeSchema.Modify(ctx, c.store, self.ID.String(), func(row *control.NodeInfo, exists bool) error {
		if !exists {
			return ErrRemoved
		}
		*row = applyConfig(*row, c.config.Node)
		return nil
	})
	return err
}

// getSourceIP returns the address that the control port is bound to, or nil for a wildcard.
// Outgoing connections use it too, so that firewall rules can name a node by one address.
func getSourceIP(node config.Node) net.IP {
	host, _, _ := net.SplitHostPort(node.Cluster.Listen) // Package config has validated it.
	if address := net.ParseIP(host); !address.IsUnspecified() {
		return address
	}
	return nil
}

// listHTTPSHosts returns every name by which a client may reach the node's API.
func listHTTPSHosts(node config.Node) []string {
	hosts := []string{node.Host, node.Name, "localhost", "127.0.0.1", "::1"}
	if publicURL, err := url.Parse(node.API.PublicURL); err == nil {
		hosts = append(hosts, publicURL.Hostname())
	}
	if host, _, err := net.SplitHostPort(node.API.Listen); err == nil {
		hosts = append(hosts, host)
	}
	slices.Sort(hosts)
	return slices.DeleteFunc(slices.Compact(hosts), func(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() })
}

func issueCredentials(record clusterRecord, id control.NodeID, node config.Node) (*pki.Credentials, error) {
	authority, err := pki.ParseAuthority(record.AuthorityPEM)
	if err != nil {
		return nil, err
	}
	return pki.NewCredentials(authority, id, listHTTPSHosts(node), time.Now())
}

// IssueBrowserRoot returns the certificate for browsers to trust, and its scope: the domains and
// subnets of all nodes, and those in additions. It needs no quorum.
func IssueBrowserRoot(node config.Node, additions []string) ([]byte, pki.Scope, error) {
	s, err := loadStore(node)
	if err != nil {
		return nil, pki.Scope{}, err
	}
	hosts := slices.DeleteFunc(listHTTPSHosts(node), func(host string) bool { return net.ParseIP(host) == nil })
	for _, row := range s.nodes.List() {
		if publicURL, err := url.Parse(row.APIURL); err == nil {
			hosts = append(hosts, publicURL.Hostname())
		}
		if host, _, err := net.SplitHostPort(row.ControlAddress); err == nil {
			hosts = append(hosts, host)
		}
	}
	scope := pki.NewScope(hosts...)
	for _, addition := range additions {
		if err := scope.Add(addition); err != nil {
			return nil, scope, err
		}
	}
	certificate, err := s.credentials.Authority().IssueBrowserRoot(scope)
	return certificate, scope, err
}

// ReadLocalNodes returns the last known nodes, and the authority's certificate, from the control
// directory of a node on this host. That node may be running or stopped.
func ReadLocalNodes(controlDirectory string) (nodes []control.NodeInfo, authorityPEM []byte, err error) {
	state, err := readOwnState(controlDirectory)
	if err != nil {
		return nil, nil, err
	}
	s, err := newStore(state, config.Node{}, slog.Default())
	if err != nil {
		return nil, nil, err
	}
	return s.nodes.List(), s.credentials.Authority().CertificatePEM(), nil
}
