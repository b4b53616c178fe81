package config

import (
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	minMemoryMiB          = 128
	maxMemoryMiB          = 4 << 20
	maxRepairMiBPerSecond = 100_000
	minCommitInterval     = 10 * time.Millisecond
	maxCommitInterval     = 2 * time.Second
)

var (
	namePattern     = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)
	hostNamePattern = regexp.MustCompile(`^([A-Za-z0-9_-]{1,63}\.)*[A-Za-z0-9_-]*[A-Za-z][A-Za-z0-9_-]*$`)
)

func (d *decoder) validate(n *Node) {
	if !namePattern.MatchString(n.Name) {
		d.reportProblem("name", "%q is not a node name; use 1 to 63 letters, digits, dots, hyphens and underscores", n.Name)
	}
	if n.MemoryMiB < minMemoryMiB || n.MemoryMiB > maxMemoryMiB {
		d.reportProblem("memory_mib", "%d is out of range; use %d to %d", n.MemoryMiB, minMemoryMiB, maxMemoryMiB)
	} else if budget := n.Ingest.ReorderBudgetMiB; !(budget >= 0 && budget <= float64(n.MemoryMiB)) {
		d.reportProblem("ingest.reorder_budget_mib", "%v is out of range; use 0 to memory_mib (%d)", budget, n.MemoryMiB)
	}
	d.validateStorage(n.Storage)
	d.validateArchive(&n.Archive)
	n.FailureDomain = strings.ToLower(n.FailureDomain)
	d.validateChoice("log.level", &n.Log.Level, "debug", "info", "warn", "error")
	d.validateChoice("log.format", &n.Log.Format, "text", "json")
	d.validateDirectories(n)
	if d.validateListeners(n) {
		d.validateAdvertised(n)
	}
	d.validateIngest(n)
	d.validateAPI(&n.API)
	d.validateTrustedProxies(n.API.TrustedProxies)
	d.validateOIDC(&n.OIDC)
	d.validateMap(n.Map)
}

// validateMap does not quote the URLs, which may hold a key.
func (d *decoder) validateMap(settings Map) {
	lacksPlaceholder := func(placeholder string) bool { return !strings.Contains(settings.TileURL, placeholder) }
	isTemplate := parseHTTPURL(settings.TileURL) != nil && !slices.ContainsFunc([]string{"{z}", "{x}", "{y}"}, lacksPlaceholder)
	if settings.TileURL != "" && !isTemplate {
		d.reportProblem("map.tile_url", "the value is not a tile URL; write it as https://tiles.example.org/{z}/{x}/{y}.png")
	}
	if settings.GeocoderURL != "" && parseHTTPURL(settings.GeocoderURL) == nil {
		d.reportProblem("map.geocoder_url", "the value is not a URL; write it as https://nominatim.example.org/search")
	}
}

// validateChoice converts value to lower case and checks it against choices.
func (d *decoder) validateChoice(path string, value *string, choices ...string) {
	if *value = strings.ToLower(*value); !slices.Contains(choices, *value) {
		d.reportProblem(path, "%q is not valid; use one of %s", *value, strings.Join(choices, ", "))
	}
}

func (d *decoder) validateStorage(storage Storage) {
	if storage.RepairDelay < time.Second {
		d.reportProblem("storage.repair_delay", "%v is too short; use at least 1s", storage.RepairDelay)
	}
	if rate := storage.RepairMiBPerSecond; rate < 1 || rate > maxRepairMiBPerSecond {
		d.reportProblem("storage.repair_mib_per_s", "%d is out of range; use 1 to %d", rate, maxRepairMiBPerSecond)
	}
	if interval := storage.CommitInterval; interval < minCommitInterval || interval > maxCommitInterval {
		d.reportProblem("storage.commit_interval", "%v is out of range; use %v to %v", interval, minCommitInterval, maxCommitInterval)
	}
}

func (d *decoder) validateDirectories(n *Node) {
	if !filepath.IsAbs(n.StateDirectory) {
		d.reportProblem("state_directory", "%q is not an absolute path; start it with /", n.StateDirectory)
	}
	directories := n.Storage.DataDirectories
	for index, directory := range directories {
		path := fmt.Sprintf("storage.data_directories[%d]", index)
		directories[index] = filepath.Clean(directory)
		switch {
		case !filepath.IsAbs(directory):
			d.reportProblem(path, "%q is not an absolute path; start it with /", directory)
		case slices.Contains(directories[:index], directories[index]):
			d.reportProblem(path, "%q is listed twice; list one directory for each disk", directory)
		case joinedPathsPattern.MatchString(directory) && !isExistingPath(directory):
			d.reportProblem(path, "%q looks like several paths; write [/first, /second], or create the directory if it is one path", directory)
		}
	}
}

var joinedPathsPattern = regexp.MustCompile(`[\s,;:]/`)

func isExistingPath(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func isHost(host string) bool { return net.ParseIP(host) != nil || hostNamePattern.MatchString(host) }

// validateAddress checks a host:port pair whose host may be empty.
func (d *decoder) validateAddress(path, address string) (host, port string, ok bool) {
	host, port, err := net.SplitHostPort(address)
	number, portErr := strconv.ParseUint(port, 10, 16)
	if err != nil || portErr != nil || number == 0 || host != "" && !isHost(host) {
		d.reportProblem(path, `%q is not an address; write "host:port" with a port from 1 to 65535, such as "10.0.0.1:7401"`, address)
		return "", "", false
	}
	return host, port, true
}

func (d *decoder) validateIPAddresses(path string, texts []string) {
	for index, text := range texts {
		if _, err := netip.ParseAddr(text); err != nil {
			d.reportProblem(fmt.Sprintf("%s[%d]", path, index), "%q is not an IP address", text)
		}
	}
}

// validateListeners reports whether the settings from which advertised addresses derive are valid.
func (d *decoder) validateListeners(n *Node) bool {
	problemCount := len(d.problems)
	if n.Host != "" && (!isHost(n.Host) || isWildcard(n.Host)) {
		d.reportProblem("host", "%q is not a host; write this node's IP address or DNS name, with no port or scheme", n.Host)
	}
	d.validateAddress("ingest.listen", n.Ingest.Listen)
	type listener struct{ path, host, port string }
	var listeners []listener
	settings := [][2]string{{"cluster.listen", n.Cluster.Listen}, {"mesh.listen", n.Mesh.Listen}, {"api.listen", n.API.Listen}}
	for _, optional := range [][2]string{
		{"rtsp.listen", n.RTSP.Listen}, {"rtsp.tls_listen", n.RTSP.TLSListen}, {"ingest.tls_listen", n.Ingest.TLSListen}, {"whep.listen", n.WHEP.Listen},
	} {
		if optional[1] != "" {
			settings = append(settings, optional)
		}
	}
	d.validateIPAddresses("whep.public_addresses", n.WHEP.PublicAddresses)
	if n.RTSP.TLSListen != "" && n.API.PlainHTTP {
		d.reportProblem("rtsp.tls_listen", "RTSPS uses the HTTPS certificate; remove api.plain_http")
	}
	for _, setting := range settings {
		host, port, ok := d.validateAddress(setting[0], setting[1])
		for _, other := range listeners {
			if ok && port == other.port && (host == other.host || isWildcard(host) || isWildcard(other.host)) {
				d.reportProblem(setting[0], "port %s is also that of %s; choose another port", port, other.path)
			}
		}
		listeners = append(listeners, listener{setting[0], host, port})
	}
	return len(d.problems) == problemCount
}

func (d *decoder) validateAdvertised(n *Node) {
	needsHost := false
	for _, endpoint := range n.listEndpoints() {
		path := endpoint.section + ".advertise"
		if host, _, ok := d.validateAddress(path, *endpoint.advertise); ok && isWildcard(host) {
			if _, explicit := d.locations[path]; explicit {
				d.reportProblem(path, "%q names no host; write the address by which others reach this node", *endpoint.advertise)
			} else {
				needsHost = true
			}
		}
	}
	for index, address := range n.Cluster.JoinAddresses {
		d.validateAddress(fmt.Sprintf("cluster.join_addresses[%d]", index), address)
	}
	if !isBaseURL(n.API.PublicURL) {
		if _, explicit := d.locations["api.public_url"]; explicit {
			d.reportProblem("api.public_url", "%q is not a base URL; write it with no path, such as https://video.example.org",
				n.API.PublicURL)
		} else {
			needsHost = true
		}
	}
	if needsHost {
		d.reportProblem("host", "not set; add the IP address or DNS name by which other nodes reach this one, such as `host: 10.0.0.1`")
	}
}

// parseHTTPURL returns nil unless text is an http or https URL with a host.
func parseHTTPURL(text string) *url.URL {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Scheme != "https" && parsed.Scheme != "http" || !isHost(parsed.Hostname()) {
		return nil
	}
	return parsed
}

func (d *decoder) validateAPI(api *API) {
	if api.TLSCertificateFile != "" && api.TLSKeyFile == "" {
		d.reportProblem("api.tls_certificate_file", "the certificate needs its key; also set api.tls_key_file")
	}
	if api.TLSKeyFile != "" && api.TLSCertificateFile == "" {
		d.reportProblem("api.tls_key_file", "the key needs its certificate; also set api.tls_certificate_file")
	}
	if host, _, _ := net.SplitHostPort(api.Listen); api.PlainHTTP && !net.ParseIP(host).IsLoopback() {
		d.reportProblem("api.plain_http", "api.listen is %q, which is not a loopback address; listen on 127.0.0.1 or remove this setting",
			api.Listen)
	}
	if api.SessionLifetime < time.Minute {
		d.reportProblem("api.session_lifetime", "%v is too short; use at least 1m", api.SessionLifetime)
	}
}

func (d *decoder) validateOIDC(oidc *OIDC) {
	if oidc.Issuer == "" && oidc.ClientID == "" && oidc.ClientSecret == "" && len(oidc.Roles) == 0 {
		return
	}
	if parseHTTPURL(oidc.Issuer) == nil {
		d.reportProblem("oidc.issuer", "%q is not a URL; write the provider's issuer, such as https://login.example.org", oidc.Issuer)
	}
	if oidc.ClientID == "" {
		d.reportProblem("oidc.client_id", "not set; add the client ID that the provider gave this application")
	}
	if oidc.CheckInterval < time.Second || oidc.CheckInterval > 10*time.Minute {
		d.reportProblem("oidc.check_interval", "%v is not between 1s and 10m", oidc.CheckInterval)
	}
	if len(oidc.Roles) == 0 {
		d.reportProblem("oidc.roles", "not set, so nobody could sign in; add an item with claim_value and role")
	}
	for index := range oidc.Roles {
		path := fmt.Sprintf("oidc.roles[%d]", index)
		if oidc.Roles[index].ClaimValue == "" {
			d.reportProblem(path+".claim_value", "not set; add the provider's name for the group")
		}
		d.validateChoice(path+".role", &oidc.Roles[index].Role, "viewer", "dispatcher", "supervisor", "administrator")
	}
}
