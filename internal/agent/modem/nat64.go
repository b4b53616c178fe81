package modem

import (
	"errors"
	"net/netip"
	"slices"
)

// nat64DiscoveryHost has only the IPv4 addresses 192.0.0.170 and 192.0.0.171, so its IPv6 addresses reveal
// a network's NAT64 prefix (RFC 7050).
const nat64DiscoveryHost = "ipv4only.arpa."

var (
	nat64DiscoveryAddresses = []netip.Addr{netip.MustParseAddr("192.0.0.170"), netip.MustParseAddr("192.0.0.171")}
	nat64PrefixLengths      = []int{96, 64, 56, 48, 40, 32}

	// wellKnownNAT64Prefix is tried where no name server reveals one (RFC 6052, section 2.1).
	wellKnownNAT64Prefix = netip.MustParsePrefix("64:ff9b::/96")

	errNoNAT64 = errors.New("the interface has no IPv4 address, and its name servers announce no NAT64 prefix; " +
		"enable IPv4 in the modem's APN, or give the cluster an IPv6 ingest address")
)

// findNAT64Prefixes returns the distinct prefixes among the addresses of nat64DiscoveryHost.
func findNAT64Prefixes(answers []netip.Addr) (prefixes []netip.Prefix) {
	for _, answer := range answers {
		if prefix, isFound := findNAT64Prefix(answer); isFound && !slices.Contains(prefixes, prefix) {
			prefixes = append(prefixes, prefix)
		}
	}
	return prefixes
}

func findNAT64Prefix(answer netip.Addr) (prefix netip.Prefix, isFound bool) {
	for _, length := range nat64PrefixLengths {
		prefix = netip.PrefixFrom(answer, length).Masked()
		isEmbedded := func(ip netip.Addr) bool { return embedAddress(prefix, ip) == answer }
		if answer.Is6() && slices.ContainsFunc(nat64DiscoveryAddresses, isEmbedded) {
			return prefix, true
		}
	}
	return netip.Prefix{}, false
}

// locateEmbeddedByte returns the index of an IPv4 address's byte after prefix. Byte 8 stays zero (RFC 6052, section 2.2).
func locateEmbeddedByte(prefix netip.Prefix, offset int) int {
	const reservedIndex = 8
	start := prefix.Bits() / 8
	if start <= reservedIndex && start+offset >= reservedIndex {
		return start + offset + 1
	}
	return start + offset
}

func embedAddress(prefix netip.Prefix, ip netip.Addr) netip.Addr {
	bytes := prefix.Addr().As16()
	for offset, value := range ip.As4() {
		bytes[locateEmbeddedByte(prefix, offset)] = value
	}
	return netip.AddrFrom16(bytes)
}

func extractAddress(prefix netip.Prefix, translated netip.Addr) netip.Addr {
	var bytes [4]byte
	for offset := range bytes {
		bytes[offset] = translated.As16()[locateEmbeddedByte(prefix, offset)]
	}
	return netip.AddrFrom4(bytes)
}
