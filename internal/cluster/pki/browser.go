package pki

import (
	"crypto/rand"
	"crypto/x509"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/idna"
	"golang.org/x/net/publicsuffix"
)

// The subnet that is assumed around a node's address.
const (
	ipv4SubnetBits = 24
	ipv6SubnetBits = 64
)

var domainPattern = regexp.MustCompile(`^[a-z0-9_-]+(\.[a-z0-9_-]+)*$`)

// Scope is the set of domains, with their subdomains, and subnets for which browsers trust the authority.
type Scope struct {
	domains []string
	subnets []netip.Prefix
}

// NewScope returns the domains and subnets around hosts, which are IP addresses and DNS names.
func NewScope(hosts ...string) Scope {
	// A name type without any permitted entry would be unconstrained (RFC 5280 section 4.2.1.10).
	scope := Scope{domains: []string{"localhost"}}
	for _, host := range append([]string{"127.0.0.1", "::1"}, hosts...) {
		address, err := netip.ParseAddr(host)
		switch address = address.Unmap(); {
		case err != nil:
			_, parent, _ := strings.Cut(host, ".")
			if isPublicSuffix(parent) {
				parent = host
			}
			_ = scope.Add(parent) // A host that is named like a top-level domain stays outside the scope.
		case address == netip.IPv6Loopback():
			scope.addSubnet(netip.PrefixFrom(address, address.BitLen()))
		case address.Is4():
			scope.addSubnet(netip.PrefixFrom(address, ipv4SubnetBits))
		default:
			scope.addSubnet(netip.PrefixFrom(address, ipv6SubnetBits))
		}
	}
	return scope
}

func isPublicSuffix(domain string) bool {
	suffix, _ := publicsuffix.PublicSuffix(strings.ToLower(domain))
	return strings.EqualFold(suffix, domain)
}

// Add extends the scope by a domain, an IP address, or a subnet in CIDR notation.
func (s *Scope) Add(text string) error {
	subnet, err := netip.ParsePrefix(text)
	if address, addressErr := netip.ParseAddr(text); addressErr == nil {
		subnet, err = address.Prefix(address.BitLen())
	}
	if err == nil && !subnet.Addr().Is4In6() {
		s.addSubnet(subnet)
		return nil
	}
	domain, err := idna.ToASCII(strings.ToLower(strings.Trim(text, "*.")))
	if err != nil || !domainPattern.MatchString(domain) {
		return fmt.Errorf("%q is neither a domain, such as video.example.org, nor a subnet, such as 10.1.0.0/16", text)
	}
	if suffix, isRegistry := publicsuffix.PublicSuffix(domain); isRegistry && suffix == domain {
		return fmt.Errorf("domain %q is a public suffix, under which other organizations have names", text)
	}
	if !slices.Contains(s.domains, domain) {
		s.domains = append(s.domains, domain)
	}
	return nil
}

func (s *Scope) addSubnet(subnet netip.Prefix) {
	if subnet = subnet.Masked(); !slices.Contains(s.subnets, subnet) {
		s.subnets = append(s.subnets, subnet)
	}
}

func (s *Scope) String() string {
	names := slices.Clone(s.domains)
	for _, subnet := range s.subnets {
		names = append(names, subnet.String())
	}
	return strings.Join(names, ", ")
}

// IssueBrowserRoot returns, in PEM, a root certificate with the authority's name and key that is valid
// only for HTTPS servers in scope. The nodes' certificates verify under it as under the authority's own.
func (a *Authority) IssueBrowserRoot(scope Scope) ([]byte, error) {
	own := a.certificate.Leaf
	template := &x509.Certificate{
		RawSubject:                  own.RawSubject,
		SubjectKeyId:                own.SubjectKeyId,
		NotBefore:                   own.NotBefore,
		NotAfter:                    own.NotAfter,
		KeyUsage:                    x509.KeyUsageCertSign,
		ExtKeyUsage:                 []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
		IsCA:                        true,
		BasicConstraintsValid:       true,
		MaxPathLenZero:              true,
		PermittedDNSDomainsCritical: true,
		PermittedDNSDomains:         scope.domains,
	}
	for _, subnet := range scope.subnets {
		mask := net.CIDRMask(subnet.Bits(), subnet.Addr().BitLen())
		template.PermittedIPRanges = append(template.PermittedIPRanges, &net.IPNet{IP: subnet.Addr().AsSlice(), Mask: mask})
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, own.PublicKey, a.certificate.PrivateKey)
	if err != nil {
		return nil, fmt.Errorf("sign a root certificate for %s: %w", &scope, err)
	}
	return encodeCertificate(der), nil
}
