// Package clustertest starts local clusters in tests.
package clustertest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"example.com/fieldcam/internal/sim/localcluster"
)

// BinaryVariable names an environment variable with the path of a fieldcam binary to test instead
// of a new build.
const BinaryVariable = "FIELDCAM_TEST_BINARY"

var (
	buildPlain    = sync.OnceValues(func() (string, error) { return buildFieldcam("fieldcam", "-race=false") })
	buildWithRace = sync.OnceValues(func() (string, error) { return buildFieldcam("fieldcam-race", "-race") })
)

// buildFieldcam builds into the module's bin directory, where the test processes of other packages
// find the binary up to date and skip the link.
func buildFieldcam(name, raceFlag string) (string, error) {
	if path := os.Getenv(BinaryVariable); path != "" {
		return path, nil
	}
	moduleFile, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("find the module: %w", err)
	}
	directory := filepath.Join(filepath.Dir(strings.TrimSpace(string(moduleFile))), "bin", "test")
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return "", err
	}
	lock, err := os.Open(directory)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil {
		return "", fmt.Errorf("lock %q: %w", directory, err)
	}
	path := filepath.Join(directory, name)
	// A race then ends the process, which fails the test.
	if err := os.Setenv("GORACE", "halt_on_error=1 atexit_sleep_ms=0"); err != nil {
		return "", err
	}
	build := exec.Command("go", "build", "-buildvcs=false", raceFlag, "-o", path, "example.com/fieldcam/cmd/fieldcam")
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build fieldcam: %w\n%s", err, output)
	}
	return path, nil
}

// BuildBinary returns the path of the fieldcam binary, which it builds once. It has the race detector if the test does.
func BuildBinary(t testing.TB) string {
	t.Helper()
	if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		return requireBuild(t, buildWithRace)
	}
	return BuildClientBinary(t)
}

// BuildClientBinary is BuildBinary without the race detector, for short commands, whose start it slows.
func BuildClientBinary(t testing.TB) string {
	t.Helper()
	return requireBuild(t, buildPlain)
}

func requireBuild(t testing.TB, build func() (string, error)) string {
	t.Helper()
	path, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// Start starts a cluster that ends with the test. The test fails if a node exits by itself, unless
// options.OnExit is set. A failed test prints the nodes' logs.
func Start(t testing.TB, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	if options.Binary == "" {
		options.Binary = BuildBinary(t)
	}
	cluster, err := localcluster.Start(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if exits := cluster.UnexpectedExits(); len(exits) > 0 && options.OnExit == nil {
			t.Errorf("the node with index %d ended unexpectedly: %s", exits[0].Index, exits[0].Status)
		}
		if t.Failed() {
			for _, node := range cluster.Nodes() {
				t.Logf("end of the log of %s:\n%s", node.Name, node.ReadLogTail())
			}
		}
		if err := cluster.Close(); err != nil {
			t.Error(err)
		}
	})
	return cluster
}
