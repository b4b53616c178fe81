package config

import (
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func loadGatewayText(t *testing.T, text string) (Gateway, error) {
	path := filepath.Join(t.TempDir(), "gateway.yaml")
	require.NoError(t, os.WriteFile(path, []byte("public_host: ingest.example.org\n"+text), 0o600))
	return LoadGateway(path)
}

func TestGatewayOpensItsTLSPortsOnlyWithACertificate(t *testing.T) {
	plain, err := loadGatewayText(t, "")
	require.NoError(t, err)
	assert.Empty(t, plain.RTMPSListen+plain.HTTPSListen+plain.WebRTCListen+plain.PublicURL)
	assert.Equal(t, "srt://ingest.example.org:8890", plain.FormatPublicURL("srt", plain.SRTListen))

	secured, err := loadGatewayText(t, "tls_certificate_file: /a\ntls_key_file: /b\nrtmp_listen: \"\"\n")
	require.NoError(t, err)
	assert.Equal(t, "https://ingest.example.org", secured.PublicURL)
	assert.Equal(t, "rtmps://ingest.example.org:1936", secured.FormatPublicURL("rtmps", secured.RTMPSListen))
	assert.Empty(t, secured.FormatPublicURL("rtmp", secured.RTMPListen))
}

func TestGatewayProblemsNameTheirLine(t *testing.T) {
	for text, expected := range map[string]string{
		"https_listen: 10.0.0.1:443":    ":2: https_listen: this port needs a certificate",
		"srt_listen: 8890":              ":2: srt_listen: \"8890\" is not an address",
		"pull_networks: [10.0.0.0/33]":  ":2: pull_networks[0]:",
		"webrtc_addresses: [localhost]": ":2: webrtc_addresses[0]:",
		"enrolment_token: fieldcam1_":   ":2: enrolment_token: parse enrolment token",
		"tls_key_file: /b":              "set both",
		"state_directory: spools":       "not an absolute path",
		"pull_network: [10.0.0.0/8]":    `the nearest is "pull_networks"`,
	} {
		_, err := loadGatewayText(t, text)
		assert.ErrorContains(t, err, expected)
	}
}

func TestGatewaySampleAndManualShowEverySetting(t *testing.T) {
	sample, err := os.ReadFile("../../packaging/gateway.yaml")
	require.NoError(t, err)
	manual, err := os.ReadFile("../../docs/gateway.md")
	require.NoError(t, err)
	var gateway Gateway
	d := &decoder{fileName: "gateway.yaml", locations: map[string]string{}}
	d.decodeFile(regexp.MustCompile(`(?m)^#([a-z]|  )`).ReplaceAllString(string(sample), "$1"), reflect.ValueOf(&gateway).Elem())
	require.Empty(t, d.problems)
	assert.Equal(t, NewDefaultGateway(), gateway)
	settings := map[string]reflect.Value{}
	collectSettings("", reflect.ValueOf(gateway), settings)
	for path := range settings {
		assert.NotEmpty(t, d.locations[path], "packaging/gateway.yaml lacks %s", path)
		assert.Contains(t, string(manual), "`"+path+"`")
	}
}
