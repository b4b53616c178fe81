package config

import (
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

func TestHostIsEnoughToDeriveEveryAddress(t *testing.T) {
	node, err := Parse("node.yaml", "host: fd00::1\nmesh:\n  listen: 10.1.0.1:9000\n", nil)
	require.NoError(t, err)
	assert.Equal(t, "[fd00::1]:7401", node.Cluster.Advertise)
	assert.Equal(t, "10.1.0.1:9000", node.Mesh.Advertise)
	assert.Equal(t, "https://[fd00::1]:8443", node.API.PublicURL)
	assert.Equal(t, []string{"/var/lib/fieldcam/recordings"}, node.Storage.DataDirectories)
}

func TestEnvironmentOverridesTheFile(t *testing.T) {
	node, err := Parse("node.yaml", "host: a\nmemory_mib: 512\n", []string{
		"FIELDCAM_NODE_MEMORY_MIB=2048", "FIELDCAM_NODE_STORAGE_DATA_DIRECTORIES=/a, /b/",
		"FIELDCAM_NODE_API_SESSION_LIFETIME=8h", "FIELDCAM_TOKEN=belongs to the client",
	})
	require.NoError(t, err)
	assert.Equal(t, 2048, node.MemoryMiB)
	assert.Equal(t, []string{"/a", "/b"}, node.Storage.DataDirectories)
	assert.Equal(t, 8*time.Hour, node.API.SessionLifetime)
}

func TestErrorsNameTheLocationAndTheFix(t *testing.T) {
	for _, test := range []struct{ text, variable, expected string }{
		{"", "", "f: host: not set; add the IP address"},
		{"name: a\nhost:\n", "", "f:2: host: not set"},
		{"host:10.0.0.1", "", "f:1: expected a setting; write `name: value`"},
		{"host: https://a", "", "f:1: host: \"https://a\" is not a host"},
		{"host: 10.0.0.256", "", "is not a host"},
		{"host: a\nhost: b", "", "f:2: mapping key \"host\" already defined"},
		{"host: a\n---\nhost: b", "", "f:3: host: already set at f:1"},
		{"host: a\napi:\n\tlisten: x", "", "indent with spaces"},
		{"host: a\nmemory_mb: 1", "", `f:2: memory_mb: unknown setting; the nearest is "memory_mib"`},
		{"Host: a", "", `the nearest is "host"`},
		{"host: a\npublic_url: x", "", "f:2: public_url: unknown setting; indent it under `api:`"},
		{"api:\n  host: a", "", "f:2: api.host: unknown setting; it belongs at the top level"},
		{"api.listen: x", "", "write `api:` and indent `listen:` under it"},
		{"host: a\nmemory_mib: 4GB", "", `f:2: memory_mib: expected a whole number with no unit, not "4GB"`},
		{"host: a\nmemory_mib: 127", "", "f:2: memory_mib: 127 is out of range; use 128"},
		{"host: a\nstorage:\n  repair_delay: 30", "", "f:3: storage.repair_delay: expected a duration with a unit"},
		{"host: a\nstorage:\n  data_directories:\n  - /a\n  - /a/", "", "f:5: storage.data_directories[1]: \"/a/\" is listed twice"},
		{"host: a\nstate_directory: data", "", "f:2: state_directory: \"data\" is not an absolute path"},
		{"host: a\napi:\n  listen: 8443", "", `f:3: api.listen: "8443" is not an address`},
		{"host: a\napi:\n  listen: :7401", "", "f:3: api.listen: port 7401 is also that of cluster.listen"},
		{"host: a\nmesh:\n  advertise: 0.0.0.0:7402", "", "f:3: mesh.advertise: \"0.0.0.0:7402\" names no host"},
		{"host: a\napi:\n  plain_http: true", "", "f:3: api.plain_http: api.listen is \":8443\", which is not a loopback address"},
		{"host: a\napi:\n  public_url: https://a/video", "", "f:3: api.public_url: \"https://a/video\" is not a base URL"},
		{"host: a\napi:\n  tls_key_file: /k", "", "also set api.tls_certificate_file"},
		{"host: a\ningest:\n  reorder_budget_mib: NaN", "", "out of range"},
		{"host: a\noidc:\n  issuer: https://i\n  client_id: c\n  roles:\n  - claim_value: x\n    role: boss", "",
			"f:7: oidc.roles[0].role: \"boss\" is not valid"},
		{"host: a\noidc:\n  client_secret: *secret", "", "in quotes"},
		{"host: a\narchive:\n  bucket: footage", "", "f:2: archive.endpoint: expected the server's URL"},
		{"host: a\narchive:\n  endpoint: https://id:secret@s3.example.org", "", "f:3: archive.endpoint: expected the server's URL"},
		{"host: a\narchive:\n  endpoint: https://s3.example.org", "", "f:2: archive.access_key_id: not set"},
		{"host: a\narchive:\n  secret_access_key: s\n  secret_access_key_file: /s", "", "f:3: archive.secret_access_key: set either"},
		{"host: a\narchive:\n  local_retention: -1h", "", "f:3: archive.local_retention: expected a duration"},
		{"host: a\narchive:\n  bucket: s3://footage", "", "f:3: archive.bucket: expected only the bucket's name"},
		{"host: a\narchive:\n  object_duration: 1h", "", "f:3: archive.object_duration: 1h0m0s is out of range"},
		{"host: a", "FIELDCAM_NODE_ARCHIVE_SECRET_ACCESS_KEY=s", "archive.secret_access_key: can be set only in the file"},
		{"host: a", "FIELDCAM_NODE_VOTER_ONLY=maybe", "environment variable FIELDCAM_NODE_VOTER_ONLY: voter_only: expected true or false"},
		{"host: a", "FIELDCAM_NODE_JOIN_TOKEN=x", "the nearest is FIELDCAM_NODE_CLUSTER_JOIN_TOKEN"},
		{strings.Repeat("#", maxFileBytes+1), "", "larger than the limit"},
		{strings.Repeat("[", maxFileBytes), "", "YAML tokens"},
	} {
		_, err := Parse("f", test.text, []string{test.variable})
		assert.ErrorContains(t, err, test.expected, "text %.60q", test.text)
	}
}

func TestDurationsTakeTheUnitsOfTheCommands(t *testing.T) {
	for text, expected := range map[string]time.Duration{"3d": 72 * time.Hour, "2 Days": 48 * time.Hour, "90 min": 90 * time.Minute, "0": 0} {
		node, err := Parse("f", "host: a\narchive: {endpoint: 'https://a', bucket: footage, access_key_id: a, secret_access_key: b, "+
			"local_retention: 1h}", []string{"FIELDCAM_NODE_ARCHIVE_LOCAL_RETENTION=" + text})
		require.NoError(t, err)
		assert.Equal(t, expected, node.Archive.LocalRetention, text)
	}
}

func TestErrorsOmitAnUnquotedSecret(t *testing.T) {
	for _, first := range "|>*&!@{[\"'" {
		_, err := Parse("f", "host: a\narchive:\n  secret_access_key: "+string(first)+"hunter2\n  bucket: footage\n", nil)
		require.Error(t, err)
		assert.NotContains(t, err.Error(), "hunter2")
	}
}

func TestAllProblemsAreReportedAtOnce(t *testing.T) {
	_, err := Parse("f", "hots: a\nmemory_mib: x\n", nil)
	require.Error(t, err)
	assert.Len(t, strings.Split(err.Error(), "\n"), 2)
}

func TestFileAsEditorsSaveIt(t *testing.T) {
	const clean = "name: 007\nhost: a\nvoter_only: true\nstorage:\n  repair_delay: 5m\nlog:\n  level: warn\n"
	expected, err := Parse("f", clean, nil)
	require.NoError(t, err)
	require.Equal(t, "007", expected.Name)
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	require.NoError(t, err)
	for name, text := range map[string]string{
		"BOM and CRLF": "\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n"),
		"UTF-16":       utf16,
		"spelling":     strings.NewReplacer("true", "Yes", "5m", "5 M", "warn", "WARN  # quiet").Replace(clean),
		"markers":      "---\n\n" + clean + "...\n",
	} {
		path := filepath.Join(t.TempDir(), "node.yaml")
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		node, err := Load(path)
		require.NoError(t, err, name)
		assert.Equal(t, expected, node, name)
	}
}

func TestSampleAndManualShowEverySetting(t *testing.T) {
	sample, err := os.ReadFile("../../packaging/node.yaml")
	require.NoError(t, err)
	manual, err := os.ReadFile("../../docs/configuration.md")
	require.NoError(t, err)
	var node Node
	d := &decoder{fileName: "node.yaml", locations: map[string]string{}}
	d.decodeFile(regexp.MustCompile(`(?m)^#([a-z]|  )`).ReplaceAllString(string(sample), "$1"), reflect.ValueOf(&node).Elem())
	require.Empty(t, d.problems)
	assert.Equal(t, NewDefault(), node)
	settings := map[string]reflect.Value{}
	collectSettings("", reflect.ValueOf(node), settings)
	for path := range settings {
		assert.NotEmpty(t, d.locations[path], "packaging/node.yaml lacks %s", path)
		assert.True(t, strings.Contains(string(manual), "`"+path+"`"), "docs/configuration.md lacks %s", path)
	}
}

func FuzzParse(f *testing.F) {
	f.Add("host: a\nstorage:\n  data_directories: [/a, /b]\n")
	f.Add("oidc:\n  roles:\n  - {claim_value: &x a, role: *x}\n  issuer: |\n    text\n")
	f.Fuzz(func(t *testing.T, text string) {
		if node, err := Parse("f", text, nil); err == nil {
			assert.True(t, filepath.IsAbs(node.ControlDirectory()))
		} else {
			assert.True(t, strings.HasPrefix(err.Error(), "f:"), err)
		}
	})
}

func TestDataDirectoriesWithAWrongSeparatorAreRefusedUnlessThatPathExists(t *testing.T) {
	const prefix = "host: a\nstorage:\n  data_directories: "
	for _, form := range []string{"/a /b", "[/a /b]", "\n    /a\n    /b", "\n    - /a\n      - /b", "\n    - /a, /b", "/a; /b", "/a:/b"} {
		_, err := Parse("f", prefix+form, nil)
		require.ErrorContains(t, err, "looks like several paths", form)
	}
	existing := t.TempDir() + "/a /b"
	require.NoError(t, os.MkdirAll(existing, 0o700))
	_, err := Parse("f", prefix+existing, nil)
	require.NoError(t, err)
}
