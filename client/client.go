// Package client is the Go client of a fieldcam cluster: live viewing, replay, export and
// administration. Its types are also the JSON schema of the HTTP API.
//
// A Client is safe for concurrent use. It sends each request to the node that answered last and
// tries the other nodes when that one fails.
package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	dialTimeout           = 5 * time.Second
	idleConnectionTimeout = time.Minute
	maxIdleConnections    = 64
	readBufferSize        = 64 << 10
)

// Config configures a Client.
type Config struct {
	// Addresses are base URLs of nodes or load balancers, such as "https://a.example:8443".
	// Plain HTTP is accepted for loopback hosts only.
	Addresses []string
	// Token is an API token or a session token.
	Token string
	// TLS verifies the nodes. Nil uses the system's certificate authorities.
	TLS *tls.Config
	// DialContext opens TCP connections. Nil uses net.Dialer.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
	// OnWarning, if set, is called when a call returns an answer with NoQuorumHeader or SingleCopyHeader
	// because no node gave a better one. Calls may be concurrent.
	OnWarning func(message string)
	// OnQueued, if set, is called about every 2 s while a replay or an export waits for its turn, with its position in the queue.
	OnQueued func(position int)
	// VideoCodecs lists the codecs that the caller decodes besides CodecH264. Viewers and replays get no picture in another.
	VideoCodecs []VideoCodec
}

// Client calls the HTTP API of one cluster.
type Client struct {
	config     Config
	httpClient *http.Client
	// revision is the last RevisionHeader received. It is not the highest, because a restore may lower it.
	revision atomic.Int64

	mutex sync.Mutex
	// baseURLs starts with the address that answered last. It is replaced, never modified.
	baseURLs []string
}

// New returns a client. It opens no connection.
func New(config Config) (*Client, error) {
	if config.DialContext == nil {
		config.DialContext = (&net.Dialer{Timeout: dialTimeout}).DialContext
	}
	c := &Client{config: config, httpClient: &http.Client{Transport: &http.Transport{
		DialContext:         config.DialContext,
		TLSClientConfig:     config.TLS.Clone(),
		TLSHandshakeTimeout: dialTimeout,
		IdleConnTimeout:     idleConnectionTimeout,
		MaxIdleConnsPerHost: maxIdleConnections,
		ReadBufferSize:      readBufferSize,
	}}}
	if err := c.SetAddresses(config.Addresses); err != nil {
		return nil, err
	}
	return c, nil
}

// SetAddresses replaces the base URLs that the client uses.
func (c *Client) SetAddresses(addresses []string) error {
	if len(addresses) == 0 {
		return errors.New("configure client: the address list is empty")
	}
	baseURLs := make([]string, len(addresses))
	for index, address := range addresses {
		baseURL, err := parseBaseURL(address)
		if err != nil {
			return err
		}
		baseURLs[index] = baseURL
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.baseURLs = baseURLs
	return nil
}

// Close closes the idle connections.
func (c *Client) Close() { c.httpClient.CloseIdleConnections() }

// addresses returns the base URLs, the preferred one first. The caller must not modify them.
func (c *Client) addresses() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.baseURLs
}

// preferAddress rotates the base URLs so that baseURL is the first.
func (c *Client) preferAddress(baseURL string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index := slices.Index(c.baseURLs, baseURL); index > 0 {
		c.baseURLs = slices.Concat(c.baseURLs[index:], c.baseURLs[:index])
	}
}

// avoidAddress makes baseURL the last of the base URLs if it is the first.
func (c *Client) avoidAddress(baseURL string) {
	if baseURLs := c.addresses(); baseURLs[0] == baseURL {
		c.preferAddress(baseURLs[1%len(baseURLs)])
	}
}

func parseBaseURL(address string) (string, error) {
	parsed, err := url.Parse(address)
	if err != nil || parsed.Host == "" || (parsed.Scheme != "https" && parsed.Scheme != "http") {
		return "", fmt.Errorf("configure client: address %q is not a URL such as https://host:8443", address)
	}
	ip, _ := netip.ParseAddr(parsed.Hostname())
	if parsed.Scheme == "http" && !ip.IsLoopback() && parsed.Hostname() != "localhost" {
		return "", fmt.Errorf("configure client: address %q would send the token unencrypted; use https", address)
	}
	return parsed.Scheme + "://" + parsed.Host, nil
}
