package config

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestIngestAlternativesFollowTheSettings(t *testing.T) {
	for text, expected := range map[string][]string{
		"":                               {"https://a:8443"},
		"ingest: {advertise: 'b:7400'}":  {"https://a:8443", "https://b:8443"},
		"api: {public_url: 'https://c'}": {"https://c", "https://a:8443"},
		"ingest: {advertise: 'b:7400', tls_listen: ':443'}":                      {"https://b:443"},
		"ingest: {tls_url: 'https://d/', additional_addresses: ['[fd00::1]:7']}": {"[fd00::1]:7", "https://d"},
		"api: {listen: '127.0.0.1:80', plain_http: true}":                        nil,
		"api: {listen: '127.0.0.1:80', plain_http: true, public_url: https://c}": {"https://c"},
	} {
		node, err := Parse("f", "host: a\n"+text, nil)
		require.NoError(t, err)
		assert.Equal(t, expected, node.ListIngestAlternatives(), text)
	}
}

func TestOnlyPlainHTTPTrustsAProxyByDefault(t *testing.T) {
	for text, expected := range map[string]string{
		"{}": "[]",
		"{listen: '127.0.0.1:80', plain_http: true}":          "[127.0.0.0/8 ::1/128]",
		"{trusted_proxies: ['::ffff:10.0.0.5', 'fd00::/64']}": "[10.0.0.5/32 fd00::/64]",
	} {
		node, err := Parse("f", "host: a\napi: "+text, nil)
		require.NoError(t, err)
		assert.Equal(t, expected, fmt.Sprint(node.API.ListTrustedProxies()))
	}
}

func TestInvalidNetworkSettingsAreRefused(t *testing.T) {
	for text, expected := range map[string]string{
		"ingest: {additional_addresses: [':7400']}":                                     "names no host",
		"ingest: {additional_addresses: ['https://b']}":                                 "is not an address",
		"ingest: {additional_addresses: ['b:1', 'b:2', 'b:3', 'b:4']}":                  "expected at most 3",
		"ingest: {tls_url: 'b:443'}":                                                    "is not a base URL",
		"ingest: {tls_listen: ':8443'}":                                                 "is also that of api.listen",
		"ingest: {tls_listen: ':443'}\napi: {listen: '127.0.0.1:80', plain_http: true}": "remove api.plain_http",
		"api: {trusted_proxies: [proxy.example.org]}":                                   "is not an IP address or a network",
		"api: {trusted_proxies: ['0.0.0.0/0']}":                                         "every client",
	} {
		_, err := Parse("f", "host: a\n"+text, nil)
		assert.ErrorContains(t, err, expected, text)
	}
}
