package modem

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
)

// nat64DiscoveryHost has only the IPv4 addresses 192.0.0.170 and 192.0.0.171, so its IPv6 addresses reveal
// a network's NAT64 prefix (RFC 7050).
const nat64DiscoveryHost = "ipv4only.arpa."

var (
	nat64DiscoveryAddresses = []netip.Addr{netip.MustParseAddr("192.0.0.170"), netip.MustParseAddr("192.0.0.171")}
	nat64PrefixLengths      = []int{96, 64, 56, 48, 40, 32}

	errNoNAT64 = errors.New("its name servers announce no NAT64 prefix; " +
		"enable IPv4 in the modem's APN, or give the cluster an IPv6 ingest address")
)

// translateAddress returns the address at which the network's NAT64 gateway reaches the IPv4 address ip.
// It returns the zero Addr and no error until the first lookup of the prefix has ended.
func (r *resolver) translateAddress(ctx context.Context, ip netip.Addr) (netip.Addr, error) {
	answers, err := r.resolveHost(ctx, nat64DiscoveryHost)
	if prefix, isFound := findNAT64Prefix(answers); isFound {
		return embedAddress(prefix, ip), nil
	}
	if len(answers) == 0 && err == nil {
		return netip.Addr{}, nil
	}
	return netip.Addr{}, errors.Join(fmt.Errorf("send to %v: the interface has no IPv4 connectivity, and %w", ip, errNoNAT64), err)
}

func findNAT64Prefix(answers []netip.Addr) (prefix netip.Prefix, isFound bool) {
	for _, answer := range answers {
		for _, length := range nat64PrefixLengths {
			prefix = netip.PrefixFrom(answer, length).Masked()
			isEmbedded := func(ip netip.Addr) bool { return embedAddress(prefix, ip) == answer }
			if answer.Is6() && slices.ContainsFunc(nat64DiscoveryAddresses, isEmbedded) {
				return prefix, true
			}
		}
	}
	return netip.Prefix{}, false
}

// embedAddress appends ip to prefix, leaving byte 8 zero (RFC 6052, section 2.2).
func embedAddress(prefix netip.Prefix, ip netip.Addr) netip.Addr {
	const reservedIndex = 8
	bytes, index := prefix.Addr().As16(), prefix.Bits()/8
	for _, value := range ip.As4() {
		if index == reservedIndex {
			index++
		}
		bytes[index] = value
		index++
	}
	return netip.AddrFrom16(bytes)
}
