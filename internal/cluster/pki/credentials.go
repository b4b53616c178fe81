package pki

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"example.com/fieldcam/internal/cluster/control"
)

const (
	certificateLifetime = 365 * 24 * time.Hour
	renewalInterval     = 30 * 24 * time.Hour
	// browserClockTolerance backdates the HTTPS certificate. It cannot start at beginningOfTime,
	// because browsers limit a certificate's lifetime.
	browserClockTolerance = 30 * 24 * time.Hour
)

// Credentials are one node's current certificates: for other nodes and for HTTPS. TLS
// configurations made from them follow every renewal.
type Credentials struct {
	authority  *Authority
	node       control.NodeID
	httpsHosts []string
	current    atomic.Pointer[certificates]
}

type certificates struct {
	peer *tls.Certificate
	// https has one certificate for each DNS name, and one under "" for all IP addresses. A verifier
	// refuses a certificate if any of its names is outside the constraints of the root.
	https    map[string]*tls.Certificate
	issuedAt time.Time
	lineage  int64
}

// NewCredentials issues certificates for node. httpsHosts are the IP addresses and DNS names of
// its HTTPS certificate.
func NewCredentials(authority *Authority, node control.NodeID, httpsHosts []string, now time.Time) (*Credentials, error) {
	c := &Credentials{authority: authority, node: node, httpsHosts: httpsHosts}
	if err := c.issueCertificates(now, 0, ""); err != nil {
		return nil, err
	}
	return c, nil
}

// RenewIfDue issues new keys and certificates if the wall clock has moved by the renewal interval,
// in either direction, since the current ones were issued, or if the lineage of the node's control state has changed.
func (c *Credentials) RenewIfDue(now time.Time, lineage int64, restoreID string) error {
	if current := c.current.Load(); now.Round(0).Sub(current.issuedAt).Abs() < renewalInterval && lineage == current.lineage {
		return nil
	}
	return c.issueCertificates(now, lineage, restoreID)
}

func (c *Credentials) issueCertificates(now time.Time, lineage int64, restoreID string) error {
	peer, err := createCertificate(&x509.Certificate{
		Subject: pkix.Name{
			CommonName: "fieldcam node " + c.node.String(), SerialNumber: c.node.String(),
			OrganizationalUnit: []string{strconv.FormatInt(lineage, 10)}, Organization: strings.Fields(restoreID),
		},
		DNSNames:  []string{PeerServerName, ProtocolServerName},
		NotBefore: beginningOfTime, NotAfter: now.Add(certificateLifetime),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, &c.authority.certificate)
	if err != nil {
		return err
	}
	https, err := c.issueHTTPSCertificates(now)
	if err != nil {
		return err
	}
	c.current.Store(&certificates{peer: peer, https: https, issuedAt: now, lineage: lineage})
	return nil
}

func (c *Credentials) issueHTTPSCertificates(now time.Time) (map[string]*tls.Certificate, error) {
	templates := map[string]*x509.Certificate{"": {}}
	for _, host := range c.httpsHosts {
		if address := net.ParseIP(host); address != nil {
			templates[""].IPAddresses = append(templates[""].IPAddresses, address)
		} else {
			templates[strings.ToLower(host)] = &x509.Certificate{DNSNames: []string{host}}
		}
	}
	issued := map[string]*tls.Certificate{}
	for name, template := range templates {
		template.Subject = pkix.Name{CommonName: "fieldcam console " + c.node.String()}
		template.NotBefore, template.NotAfter = now.Add(-browserClockTolerance), now.Add(certificateLifetime)
		template.KeyUsage, template.ExtKeyUsage = x509.KeyUsageDigitalSignature, []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
		certificate, err := createCertificate(template, &c.authority.certificate)
		if err != nil {
			return nil, err
		}
		// Without the unconstrained root in the chain, no browser offers it for trust.
		certificate.Certificate = certificate.Certificate[:1]
		issued[name] = certificate
	}
	return issued, nil
}

// Authority returns the authority that issues the certificates.
func (c *Credentials) Authority() *Authority { return c.authority }

// EncodePeerKeyPair returns the current peer certificate and its key in PEM.
func (c *Credentials) EncodePeerKeyPair() ([]byte, error) {
	return encodeKeyPair(c.current.Load().peer)
}

// GetHTTPSCertificate is a value for tls.Config.GetCertificate.
func (c *Credentials) GetHTTPSCertificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	https := c.current.Load().https
	return cmp.Or(https[strings.ToLower(hello.ServerName)], https[""]), nil
}

// NewServerTLS returns a configuration that accepts only nodes of the cluster.
func (c *Credentials) NewServerTLS() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: c.authority.pool,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.current.Load().peer, nil },
	}
}

// NewClientTLS returns a configuration for connecting to any node of the cluster that runs this release.
func (c *Credentials) NewClientTLS() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, RootCAs: c.authority.pool, ServerName: PeerServerName, VerifyConnection: CheckPeerRelease,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.current.Load().peer, nil },
	}
}

// CheckPeerLineage fails if the verified peer's certificate names another lineage.
func CheckPeerLineage(state tls.ConnectionState, lineage int64, restoreID string) error {
	if units := state.PeerCertificates[0].Subject.OrganizationalUnit; len(units) > 0 && units[0] != strconv.FormatInt(lineage, 10) {
		return fmt.Errorf("a restore separates node %d, of lineage %s, from this node, of lineage %d", PeerNodeID(state), units[0], lineage)
	}
	if ids := state.PeerCertificates[0].Subject.Organization; len(ids) > 0 && ids[0] != restoreID {
		return fmt.Errorf("node %d and this node run different restores with lineage %d", PeerNodeID(state), lineage)
	}
	return nil
}

// PeerNodeID returns the node that the other end of a connection proved to be, or 0.
func PeerNodeID(state tls.ConnectionState) control.NodeID {
	if len(state.VerifiedChains) == 0 {
		return 0
	}
	id, err := strconv.ParseUint(state.VerifiedChains[0][0].Subject.SerialNumber, 10, 16)
	if err != nil {
		return 0
	}
	return control.NodeID(id)
}
