// Package config reads a node's configuration: one strict YAML file, overridden by environment
// variables. It imports no other fieldcam package and keeps no state.
//
// A setting is a struct field with a yaml tag. Its environment variable is FIELDCAM_NODE_ followed
// by its path in upper case, such as FIELDCAM_NODE_API_LISTEN for api.listen.
package config

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// DefaultPath is where the package installs the configuration file.
const DefaultPath = "/etc/fieldcam/node.yaml"

// Node is the configuration of one node. After Load, every derived default is filled in.
type Node struct {
	// Name identifies the node in the cluster. It defaults to the host name.
	Name          string `yaml:"name"`
	FailureDomain string `yaml:"failure_domain"`
	VoterOnly     bool   `yaml:"voter_only"`
	// Host is the IP address or DNS name in every advertised address that is not set itself.
	Host string `yaml:"host"`
	// StateDirectory holds the control state, under ControlDirectory, and other small files.
	StateDirectory string `yaml:"state_directory"`
	MemoryMiB      int    `yaml:"memory_mib"`

	Log     Log     `yaml:"log"`
	Cluster Cluster `yaml:"cluster"`
	Mesh    Mesh    `yaml:"mesh"`
	Ingest  Ingest  `yaml:"ingest"`
	Storage Storage `yaml:"storage"`
	Archive Archive `yaml:"archive"`
	API     API     `yaml:"api"`
	OIDC    OIDC    `yaml:"oidc"`
	Map     Map     `yaml:"map"`
	RTSP    RTSP    `yaml:"rtsp"`
	WHEP    WHEP    `yaml:"whep"`
}

// Log configures the log on standard error.
type Log struct {
	Level  string `yaml:"level"`
	Format string `yaml:"format"`
}

// Cluster configures the control port.
type Cluster struct {
	Listen    string `yaml:"listen"`
	Advertise string `yaml:"advertise"`
	// JoinToken lets a node with no control state join when it starts.
	JoinToken string `yaml:"join_token"`
	// JoinAddresses are control addresses to try in addition to those in the token.
	JoinAddresses []string `yaml:"join_addresses"`
}

// Mesh configures the port that carries video between nodes.
type Mesh struct {
	Listen    string `yaml:"listen"`
	Advertise string `yaml:"advertise"`
}

// Storage configures recordings.
type Storage struct {
	// DataDirectories has one directory for each disk.
	DataDirectories    []string      `yaml:"data_directories"`
	RepairDelay        time.Duration `yaml:"repair_delay"`
	RepairMiBPerSecond int           `yaml:"repair_mib_per_s"`
	CommitInterval     time.Duration `yaml:"commit_interval"`
}

// API configures the port for the console, the HTTP API and viewers.
type API struct {
	Listen string `yaml:"listen"`
	// PublicURL is the base URL by which browsers reach this node or its load balancer.
	PublicURL          string `yaml:"public_url"`
	TLSCertificateFile string `yaml:"tls_certificate_file"`
	TLSKeyFile         string `yaml:"tls_key_file"`
	// PlainHTTP turns TLS off. Listen must then be a loopback address.
	PlainHTTP       bool          `yaml:"plain_http"`
	SessionLifetime time.Duration `yaml:"session_lifetime"`
	// TrustedProxies are IP addresses or networks. See ListTrustedProxies.
	TrustedProxies []string `yaml:"trusted_proxies"`
}

// OIDC configures single sign-on. It is off while Issuer is empty.
type OIDC struct {
	Issuer       string     `yaml:"issuer"`
	ClientID     string     `yaml:"client_id"`
	ClientSecret string     `yaml:"client_secret"`
	GroupsClaim  string     `yaml:"groups_claim"`
	Roles        []OIDCRole `yaml:"roles"`
	// CheckInterval is the time between two checks of a signed-in user at the provider.
	CheckInterval time.Duration `yaml:"check_interval"`
}

// OIDCRole grants a role to users whose groups claim contains ClaimValue.
type OIDCRole struct {
	ClaimValue   string   `yaml:"claim_value"`
	Role         string   `yaml:"role"`
	CameraGroups []string `yaml:"camera_groups"`
}

// Map names the operator's map servers. Without them the console draws a grid.
type Map struct {
	// TileURL contains {z}, {x} and {y}.
	TileURL string `yaml:"tile_url"`
	// GeocoderURL is the search endpoint of a server that is compatible with Nominatim.
	GeocoderURL string `yaml:"geocoder_url"`
	Attribution string `yaml:"attribution"`
}

// WHEP configures the port that serves live feeds over WebRTC.
type WHEP struct {
	// Listen is the address of a UDP and a TCP port. An empty one closes both.
	Listen string `yaml:"listen"`
	// PublicAddresses are the IP addresses at which players reach Listen, if they are not the host's own.
	PublicAddresses []string `yaml:"public_addresses"`
}

// RTSP configures the ports that serve live feeds to other systems. An empty address closes its port.
type RTSP struct {
	Listen    string `yaml:"listen"`
	TLSListen string `yaml:"tls_listen"`
}

// NewDefault returns the defaults that do not depend on other settings.
func NewDefault() Node {
	return Node{
		StateDirectory: "/var/lib/fieldcam",
		MemoryMiB:      4096,
		Log:            Log{Level: "info", Format: "text"},
		Ingest:         Ingest{Listen: ":7400"},
		Cluster:        Cluster{Listen: ":7401"},
		Mesh:           Mesh{Listen: ":7402"},
		Storage:        Storage{RepairDelay: 30 * time.Second, RepairMiBPerSecond: 64, CommitInterval: 500 * time.Millisecond},
		Archive:        Archive{Region: "us-east-1", ObjectDuration: 5 * time.Minute, DeletionDelay: 24 * time.Hour},
		API:            API{Listen: ":8443", SessionLifetime: 16 * time.Hour},
		OIDC:           OIDC{GroupsClaim: "groups", CheckInterval: 5 * time.Minute},
	}
}

// ControlDirectory returns the directory that package cluster owns.
func (n *Node) ControlDirectory() string { return filepath.Join(n.StateDirectory, "control") }

// deriveDefaults fills in the defaults that depend on other settings or on the host.
func (n *Node) deriveDefaults() {
	if n.Name == "" {
		hostName, _ := os.Hostname() // Validation reports an empty name.
		n.Name, _, _ = strings.Cut(hostName, ".")
	}
	if len(n.Storage.DataDirectories) == 0 {
		n.Storage.DataDirectories = []string{filepath.Join(n.StateDirectory, "recordings")}
	}
	for _, endpoint := range n.listEndpoints() {
		if *endpoint.advertise == "" {
			*endpoint.advertise = n.deriveAddress(endpoint.listen)
		}
	}
	if n.API.PublicURL == "" {
		scheme := "https://"
		if n.API.PlainHTTP {
			scheme = "http://"
		}
		n.API.PublicURL = scheme + n.deriveAddress(n.API.Listen)
	}
	n.API.PublicURL = strings.TrimSuffix(n.API.PublicURL, "/")
}

// deriveAddress returns listen, with Host in the position of a wildcard host.
func (n *Node) deriveAddress(listen string) string {
	host, port, _ := net.SplitHostPort(listen) // Validation reports a malformed address.
	if isWildcard(host) {
		host = n.Host
	}
	return net.JoinHostPort(host, port)
}

func isWildcard(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }

// endpoint is a section with a listen and an advertise setting.
type endpoint struct {
	section, listen string
	advertise       *string
}

func (n *Node) listEndpoints() []endpoint {
	return []endpoint{
		{"cluster", n.Cluster.Listen, &n.Cluster.Advertise},
		{"mesh", n.Mesh.Listen, &n.Mesh.Advertise},
		{"ingest", n.Ingest.Listen, &n.Ingest.Advertise},
	}
}
