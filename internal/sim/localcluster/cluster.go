// Package localcluster runs a cluster of real `fieldcam node` processes on loopback, with production
// settings, and injects faults from outside: signals, replaced disks and TCP proxies. It needs no
// privileges, and the processes end with their parent.
//
// All methods are safe for concurrent use. Close stops every process and goroutine.
package localcluster

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/bootstrap"
	"example.com/fieldcam/internal/cluster"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/link"
	"example.com/fieldcam/internal/sim/loopback"
)

const (
	defaultNodeCount = 3
	defaultMemoryMiB = 1024
	maxNodeCount     = 256
	// A start may take startTimeout, and startTimeoutPerNode for each node.
	startTimeout        = 2 * time.Minute
	startTimeoutPerNode = time.Second
)

// Options configures a Cluster. Every field has a default.
type Options struct {
	// Binary is the fieldcam executable. It defaults to the running one.
	Binary string
	// Directory is where the cluster creates its own temporary directory, which Close removes.
	Directory string
	// LogDirectory, if set, receives the nodes' logs and survives Close.
	LogDirectory string
	NodeCount    int
	// SpareNodeCount further nodes have the next indexes, and do not run until AddNode.
	SpareNodeCount   int
	MemoryMiB        int
	ReorderBudgetMiB float64
	// Partitionable passes all traffic between nodes through proxies, which Partition and CutLink need.
	Partitionable bool
	// Degradable also passes the traffic of clients through proxies, which Port needs.
	Degradable bool
	// FindSiteLink, if set, returns the link from one node to another, or nil within a site. It implies Partitionable.
	FindSiteLink func(from, to int) *link.SiteLink
	// HasSlowSiteLinks must be set if a link between sites may have a rate limit.
	HasSlowSiteLinks bool
	// MinProxyWorkerCount raises the number of threads of the proxies, which otherwise follows NodeCount.
	MinProxyWorkerCount int
	// OnProxyLag is tcpproxy.Config.OnLag.
	OnProxyLag func(now media.Instant, lag time.Duration)
	// PlainHTTP serves the API without TLS, which a browser accepts on loopback with no warning.
	PlainHTTP bool
	// Configure, if set, may change each node's configuration before it is written.
	Configure func(index int, node *config.Node)
	// OnExit, if set, is called when a node ends although no method of the Cluster ended it.
	OnExit func(Exit)
}

// Cluster is a running local cluster. Methods name a node by its index, from 0.
type Cluster struct {
	// Administrator holds the password and the API token of the first administrator.
	Administrator auth.Credentials
	// AuthorityPEM is the certificate that verifies the nodes' HTTPS certificates.
	AuthorityPEM []byte

	options   Options
	directory string
	hosts     []*host
	network   *network
	ports     loopback.PortAllocator
	client    *client.Client
	joinToken string

	exitMutex sync.Mutex // A leaf lock.
	exits     []Exit
}

// Start bootstraps a cluster and returns when all its nodes are ready. ctx limits only the start.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	options.NodeCount = cmp.Or(options.NodeCount, defaultNodeCount)
	options.MemoryMiB = cmp.Or(options.MemoryMiB, defaultMemoryMiB)
	if count := options.NodeCount + options.SpareNodeCount; options.NodeCount < 1 || count > maxNodeCount {
		return nil, fmt.Errorf("start a local cluster: node count %d is not between 1 and %d", count, maxNodeCount)
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout+time.Duration(options.NodeCount)*startTimeoutPerNode)
	defer cancel()
	c := &Cluster{options: options}
	err := c.resolvePaths()
	if err == nil {
		err = c.createHosts()
	}
	if err == nil {
		err = c.startNodes(ctx)
	}
	if err == nil {
		err = c.WaitUntilReady(ctx)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start a local cluster: %w", err), c.Close())
	}
	return c, nil
}

func (c *Cluster) resolvePaths() (err error) {
	if c.options.Binary == "" {
		if c.options.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	parent, err := filepath.Abs(cmp.Or(c.options.Directory, os.TempDir()))
	if err != nil {
		return err
	}
	if err := os.MkdirAll(parent, 0o755); err != nil {
		return err
	}
	if c.directory, err = os.MkdirTemp(parent, "fieldcam-cluster-"); err != nil {
		return err
	}
	c.options.LogDirectory = cmp.Or(c.options.LogDirectory, c.directory)
	return os.MkdirAll(c.options.LogDirectory, 0o755)
}

// startNodes joins the nodes in order, so that node index i has ID i+1.
func (c *Cluster) startNodes(ctx context.Context) error {
	logger := slog.New(slog.DiscardHandler)
	initResult, err := bootstrap.Init(ctx, c.hosts[0].config, logger)
	if err != nil {
		return err
	}
	c.Administrator, c.AuthorityPEM = initResult.Administrator, initResult.AuthorityPEM
	if c.client, err = client.New(c.ClientConfig()); err != nil {
		return err
	}
	c.joinToken = initResult.JoinToken
	if err := c.startNewNode(0); err != nil {
		return err
	}
	joining, cancel := c.hosts[0].limitToProcess(ctx)
	defer cancel()
	for index := 1; index < c.options.NodeCount; index++ {
		if err := c.AddNode(joining, index); err != nil {
			return fmt.Errorf("%w\n%s", err, c.hosts[0].ReadLogTail())
		}
	}
	return nil
}

// AddNode joins a spare node to the cluster and starts it. Nodes must be added in the order of their indexes.
func (c *Cluster) AddNode(ctx context.Context, index int) error {
	if err := cluster.Join(ctx, c.hosts[index].config, c.joinToken, slog.New(slog.DiscardHandler)); err != nil {
		return err
	}
	return c.startNewNode(index)
}

func (c *Cluster) startNewNode(index int) error {
	// With the token, a node whose disk was emptied joins again.
	if err := c.Reconfigure(index, func(node *config.Node) { node.Cluster.JoinToken = c.joinToken }); err != nil {
		return err
	}
	return c.Restart(index, DiskKeep)
}

// Close kills the nodes and removes their data.
func (c *Cluster) Close() error {
	var group sync.WaitGroup
	for _, h := range c.hosts {
		group.Go(h.close)
	}
	group.Wait()
	if c.network != nil {
		c.network.proxy.Close()
	}
	if c.client != nil {
		c.client.Close()
	}
	c.ports.ReleasePorts()
	return os.RemoveAll(c.directory)
}

// WriteBackup saves the control state, unencrypted, through the first node. Close removes the file.
func (c *Cluster) WriteBackup(ctx context.Context) (path string, err error) {
	path = filepath.Join(c.directory, "control.backup")
	return path, cluster.Backup(ctx, c.hosts[0].config, path)
}

// ReadSecrets returns the cluster's secrets, through the first node.
func (c *Cluster) ReadSecrets(ctx context.Context) (cluster.Secrets, error) {
	return cluster.ReadSecrets(ctx, c.hosts[0].config)
}

// Nodes returns the fixed properties of each node, by index.
func (c *Cluster) Nodes() []Node {
	nodes := make([]Node, len(c.hosts))
	for index, h := range c.hosts {
		nodes[index] = h.Node
	}
	return nodes
}

// Client returns the cluster's own administrator client.
func (c *Cluster) Client() *client.Client { return c.client }

// ClientConfig returns a configuration with the URL of every node but the spare ones, and the administrator's token.
func (c *Cluster) ClientConfig() client.Config {
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM(c.AuthorityPEM)
	clientConfig := client.Config{Token: c.Administrator.APIToken, TLS: &tls.Config{RootCAs: authorities}}
	for _, h := range c.hosts[:c.options.NodeCount] {
		clientConfig.Addresses = append(clientConfig.Addresses, h.BaseURL)
	}
	return clientConfig
}
