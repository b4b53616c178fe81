package cluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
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
	return row
}

var errDuplicateNode = errors.New("another host is running as this node")

// publishSelf catches up with the control state and writes the node's configuration to its row.
func (c *Cluster) publishSelf(ctx context.Context) error {
	if err := c.store.Sync(ctx); err != nil {
		return err
	}
	self := c.Self()
	row, listed := c.store.nodes.Get(self.ID)
	if !listed || row == self {
		return nil
	}
	if row.ControlAddress != self.ControlAddress && c.supervisor.prober.isRunningElsewhere(ctx, row, self.ControlAddress) {
		return fmt.Errorf("%w at %s; delete %q and join under another name", errDuplicateNode, row.ControlAddress, c.directory.Path())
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
