//go:build release

package deployment

import (
	"debug/elf"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var repositoryRoot, _ = filepath.Abs("../..")

// findArtifacts returns the files in dist/ that match pattern.
func findArtifacts(t *testing.T, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(repositoryRoot, "dist", pattern))
	require.NoError(t, err)
	require.NotEmpty(t, paths, "dist/%s does not exist; run `make dist`", pattern)
	return paths
}

func findPackage(t *testing.T) string { return findArtifacts(t, "*_"+runtime.GOARCH+".deb")[0] }

func runCommand(t *testing.T, command *exec.Cmd) string {
	t.Helper()
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s\n%s", command, output)
	return string(output)
}

func TestBinariesAreStatic(t *testing.T) {
	for _, path := range findArtifacts(t, "fieldcam-linux-*") {
		file, err := elf.Open(path)
		require.NoError(t, err)
		assert.Nil(t, file.Section(".interp"), path)
		require.NoError(t, file.Close())
	}
}

func TestEachInstallationRunsTheDemo(t *testing.T) {
	t.Run("static binary", func(t *testing.T) { checkDemo(t, findArtifacts(t, "fieldcam-linux-"+runtime.GOARCH)[0], "node1") })
	t.Run("package", func(t *testing.T) {
		root := t.TempDir()
		runCommand(t, exec.Command("dpkg-deb", "--extract", findPackage(t), root))
		checkDemo(t, filepath.Join(root, "usr/bin/fieldcam"), "node2")
	})
	t.Run("go install from a git URL", func(t *testing.T) {
		clone, binaryDirectory := filepath.Join(t.TempDir(), "clone"), t.TempDir()
		runCommand(t, exec.Command("git", "clone", "--depth=1", "file://"+repositoryRoot, clone))
		install := exec.Command("go", "install", "./cmd/fieldcam")
		install.Dir, install.Env = clone, append(os.Environ(), "GOBIN="+binaryDirectory)
		runCommand(t, install)
		require.NoError(t, os.RemoveAll(clone))
		checkDemo(t, filepath.Join(binaryDirectory, "fieldcam"), "node3")
	})
}
