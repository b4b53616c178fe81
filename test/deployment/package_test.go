//go:build release

package deployment

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPackageNamesItsCommitAndHasEveryDocument(t *testing.T) {
	readOutput := func(program string, arguments ...string) string {
		output, err := exec.Command(program, arguments...).Output()
		require.NoError(t, err, "%s %q", program, arguments)
		return strings.TrimSpace(string(output))
	}
	packages, _ := filepath.Glob("../../dist/*.deb")
	require.NotEmpty(t, packages)
	contents := readOutput("dpkg-deb", "--contents", packages[0])
	for document := range strings.Lines(readOutput("git", "-C", "../../docs", "ls-files")) {
		assert.True(t, strings.Contains(contents, "/doc/fieldcam/"+strings.TrimSpace(document)), "the package lacks %s", document)
	}
	version := readOutput("dpkg-deb", "--field", packages[0], "Version")
	assert.Regexp(t, `\+\d{14}\.`+readOutput("git", "rev-parse", "HEAD")[:7], version)
	readOutput("dpkg", "--compare-versions", version, "gt", "0.1.0~dev")
}
