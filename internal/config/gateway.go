package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"strings"

	"example.com/fieldcam/internal/wire"
)

// DefaultGatewayPath is where the package installs a gateway's configuration file.
const DefaultGatewayPath = "/etc/fieldcam-gateway/gateway.yaml"

// Gateway is the configuration of one gateway. An empty listen address closes its port.
type Gateway struct {
	// EnrolmentToken is needed only until the first start has used it.
	EnrolmentToken string `yaml:"enrolment_token"`
	// ClusterAuthorityFile has further certificate authorities that may sign the nodes' HTTPS certificates.
	ClusterAuthorityFile string `yaml:"cluster_authority_file"`
	// StateDirectory holds the gateway's key, its cameras and their spools.
	StateDirectory string `yaml:"state_directory"`
	// SpoolLimit is the most bytes in the spool of one camera.
	SpoolLimit ByteSize `yaml:"spool_limit"`

	// PublicHost is the DNS name or IP address in push URLs, which all gateways share.
	PublicHost string `yaml:"public_host"`
	// PublicURL is the base URL of HTTPSListen, if that is not PublicHost with its port.
	PublicURL string `yaml:"public_url"`
	// Agency is who sees and records a caller's video, as the caller's page says. The default is PublicHost.
	Agency             string `yaml:"agency"`
	TLSCertificateFile string `yaml:"tls_certificate_file"`
	TLSKeyFile         string `yaml:"tls_key_file"`

	RTMPSListen  string `yaml:"rtmps_listen"`
	RTMPListen   string `yaml:"rtmp_listen"`
	SRTListen    string `yaml:"srt_listen"`
	HTTPSListen  string `yaml:"https_listen"`
	WebRTCListen string `yaml:"webrtc_listen"`
	// WebRTCAddresses are the IP addresses by which phones reach this gateway itself. The default is those of its interfaces.
	WebRTCAddresses []string `yaml:"webrtc_addresses"`
	MetricsListen   string   `yaml:"metrics_listen"`

	// PullNetworks are the only networks to which the gateway connects for RTSP. See ListPullNetworks.
	PullNetworks []string `yaml:"pull_networks"`
	Log          Log      `yaml:"log"`
}

// NewDefaultGateway returns the defaults that do not depend on other settings.
func NewDefaultGateway() Gateway {
	return Gateway{
		StateDirectory: "/var/lib/fieldcam-gateway", Log: NewDefault().Log,
		RTMPSListen: ":1936", RTMPListen: ":1935", SRTListen: ":8890", HTTPSListen: ":443", WebRTCListen: ":8189",
	}
}

// LoadGateway reads the file at path. The error has one line for each problem, which starts with its location.
func LoadGateway(path string) (Gateway, error) {
	text, err := readText(path)
	if err != nil {
		return Gateway{}, err
	}
	gateway := NewDefaultGateway()
	d := &decoder{fileName: path, locations: map[string]string{}}
	if d.decodeFile(text, reflect.ValueOf(&gateway).Elem()); len(d.problems) == 0 {
		d.completeGateway(&gateway)
	}
	return gateway, errors.Join(d.problems...)
}

func (d *decoder) completeGateway(g *Gateway) {
	d.validateChoice("log.level", &g.Log.Level, "debug", "info", "warn", "error")
	d.validateChoice("log.format", &g.Log.Format, "text", "json")
	if !filepath.IsAbs(g.StateDirectory) {
		d.reportProblem("state_directory", "%q is not an absolute path; start it with /", g.StateDirectory)
	}
	if _, err := wire.ParseEnrolmentToken(g.EnrolmentToken); err != nil && g.EnrolmentToken != "" {
		d.reportProblem("enrolment_token", `%v; use the output of "fieldcam gateway add"`, err)
	}
	if (g.TLSCertificateFile == "") != (g.TLSKeyFile == "") {
		d.reportProblem("tls_certificate_file", "set both tls_certificate_file and tls_key_file, or neither")
	}
	for index, text := range g.PullNetworks {
		if _, err := parseNetwork(text); err != nil {
			d.reportProblem(fmt.Sprintf("pull_networks[%d]", index), "%q is not an IP address or a network; write it as 10.0.0.5 or 10.0.0.0/24", text)
		}
	}
	d.validateIPAddresses("webrtc_addresses", g.WebRTCAddresses)
	d.completeGatewayListeners(g)
}

func (d *decoder) completeGatewayListeners(g *Gateway) {
	for path, address := range map[string]*string{
		"rtmps_listen": &g.RTMPSListen, "rtmp_listen": &g.RTMPListen, "srt_listen": &g.SRTListen,
		"https_listen": &g.HTTPSListen, "webrtc_listen": &g.WebRTCListen, "metrics_listen": &g.MetricsListen,
	} {
		if *address == "" {
			continue
		}
		host, _, _ := d.validateAddress(path, *address)
		// Plain HTTP is for a proxy on the same host.
		if needsCertificate := path == "rtmps_listen" || path == "https_listen" && !net.ParseIP(host).IsLoopback(); needsCertificate && g.TLSCertificateFile == "" {
			if _, isExplicit := d.locations[path]; isExplicit {
				d.reportProblem(path, "this port needs a certificate; set tls_certificate_file and tls_key_file")
			}
			*address = ""
		}
	}
	hostName, _ := os.Hostname() // The check below reports an empty name.
	if g.PublicHost = cmp.Or(g.PublicHost, hostName); !isHost(g.PublicHost) || isWildcard(g.PublicHost) {
		d.reportProblem("public_host", "%q is not a host; write the DNS name that encoders use, with no port or scheme", g.PublicHost)
	}
	g.Agency = cmp.Or(g.Agency, g.PublicHost)
	if g.PublicURL = strings.TrimSuffix(g.PublicURL, "/"); g.PublicURL != "" && !isBaseURL(g.PublicURL) {
		d.reportProblem("public_url", "%q is not a base URL; write it with no path, such as https://ingest.example.org", g.PublicURL)
	}
	switch {
	case g.HTTPSListen == "":
		g.PublicURL, g.WebRTCListen = "", ""
	case g.TLSCertificateFile == "":
		g.PublicURL = cmp.Or(g.PublicURL, "http://"+g.HTTPSListen)
	default:
		g.PublicURL = cmp.Or(g.PublicURL, strings.TrimSuffix(g.FormatPublicURL("https", g.HTTPSListen), ":443"))
	}
}

// FormatPublicURL returns the base URL of PublicHost with the port of listen, or "" if that is empty.
func (g *Gateway) FormatPublicURL(scheme, listen string) string {
	_, port, err := net.SplitHostPort(listen)
	if err != nil {
		return ""
	}
	return scheme + "://" + net.JoinHostPort(g.PublicHost, port)
}

// ListPullNetworks returns PullNetworks in their parsed form.
func (g *Gateway) ListPullNetworks() (networks []netip.Prefix) {
	for _, text := range g.PullNetworks {
		network, _ := parseNetwork(text) // Validation reports a malformed network.
		networks = append(networks, network.Masked())
	}
	return networks
}
