package networks_test

import (
	"net"
	"net/netip"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"
)

const nat64DiscoveryName = "ipv4only.arpa."

// resolveFunction returns the IP addresses of both versions for a question, or nil for a server failure.
type resolveFunction func(dnsmessage.Question) []string

// resolveNodesTo gives every name but nat64DiscoveryName the addresses ips.
func resolveNodesTo(ips ...string) resolveFunction {
	return func(question dnsmessage.Question) []string {
		if question.Name.String() == nat64DiscoveryName {
			return []string{"192.0.0.170"}
		}
		return ips
	}
}

func serveDNS(t testing.TB, ip string, resolve resolveFunction) {
	connection, err := net.ListenPacket("udp", net.JoinHostPort(ip, "53"))
	require.NoError(t, err)
	var goroutines sync.WaitGroup
	t.Cleanup(func() {
		connection.Close()
		goroutines.Wait()
	})
	goroutines.Go(func() {
		for buffer := make([]byte, 1500); ; {
			size, source, err := connection.ReadFrom(buffer)
			var message dnsmessage.Message
			if err != nil || message.Unpack(buffer[:size]) != nil {
				return
			}
			goroutines.Go(func() { _, _ = connection.WriteTo(buildResponse(message, resolve), source) }) // The resolver asks again.
		}
	})
}

func buildResponse(message dnsmessage.Message, resolve resolveFunction) []byte {
	question := message.Questions[0]
	header, ips := dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}, resolve(question)
	if message.Response, message.RecursionAvailable = true, true; ips == nil {
		message.RCode = dnsmessage.RCodeServerFailure
	}
	for _, text := range ips {
		if ip := netip.MustParseAddr(text); ip.Is4() && question.Type == dnsmessage.TypeA {
			message.Answers = append(message.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AResource{A: ip.As4()}})
		} else if ip.Is6() && question.Type == dnsmessage.TypeAAAA {
			message.Answers = append(message.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AAAAResource{AAAA: ip.As16()}})
		}
	}
	response, _ := message.Pack() // It holds only what has been parsed, and valid addresses.
	return response
}
