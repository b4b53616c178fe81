//go:build release

package upgrade

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/loopback"
)

const (
	defaultNodeCount = 3
	commandTimeout   = 2 * time.Minute
	pollInterval     = 100 * time.Millisecond
)

// site is a cluster and its administrator's computer, set up only through commands, so that any
// release can run it. All paths are relative to its directory.
type site struct {
	t         *testing.T
	directory string
	urls      []string
	nodes     []*exec.Cmd
}

func newSite(t *testing.T, nodeCount int) *site {
	s := &site{t: t, directory: t.TempDir(), nodes: make([]*exec.Cmd, nodeCount)}
	var ports loopback.PortAllocator
	t.Cleanup(ports.ReleasePorts)
	host := loopback.DrawSubnet()
	for index := range nodeCount {
		host = host.Next()
		apiAddress := ports.DrawPort(host)
		s.urls = append(s.urls, "https://"+apiAddress.String())
		s.writeFile(formatConfigName(index), fmt.Sprintf(`name: node%[1]d
host: %[2]s
state_directory: %[3]s/state%[1]d
memory_mib: 512
cluster: {listen: "%[4]s"}
mesh: {listen: "%[5]s"}
api: {listen: "%[6]s"}
ingest: {listen: "%[7]s"}
storage: {data_directories: [%[3]s/data%[1]d]}
`, index, host, s.directory, ports.DrawPort(host), ports.DrawPort(host), apiAddress, ports.DrawPort(host)))
	}
	require.NoError(t, ports.Err)
	return s
}

func formatConfigName(index int) string { return fmt.Sprintf("node%d.yaml", index) }

func (s *site) writeFile(name, text string) {
	require.NoError(s.t, os.WriteFile(filepath.Join(s.directory, name), []byte(text), 0o600))
}

func (s *site) newCommand(ctx context.Context, program string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, program, arguments...)
	command.Dir = s.directory
	command.Env = append(os.Environ(), "HOME="+s.directory, "XDG_CONFIG_HOME=")
	command.Stdin = strings.NewReader("correct horse battery staple\n")
	return command
}

// runCommand returns the standard output of a command that must succeed.
func (s *site) runCommand(program string, arguments ...string) string {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), commandTimeout)
	defer cancel()
	var diagnostics bytes.Buffer
	command := s.newCommand(ctx, program, arguments...)
	command.Stderr = &diagnostics
	output, err := command.Output()
	require.NoError(s.t, err, "%s\n%.2000s%s", command, output, &diagnostics)
	return string(output)
}

func queryJSON[T any](s *site, program string, arguments ...string) (result T) {
	s.t.Helper()
	require.NoError(s.t, json.Unmarshal([]byte(s.runCommand(program, append(arguments, "--json")...)), &result))
	return result
}

// startProcess starts a command that ends with the test at the latest. A failed test prints its log.
func (s *site) startProcess(program string, arguments ...string) *exec.Cmd {
	var log bytes.Buffer
	command := s.newCommand(s.t.Context(), program, arguments...)
	command.Stderr = &log
	require.NoError(s.t, command.Start())
	s.t.Cleanup(func() {
		_ = command.Wait() // It has been killed.
		if s.t.Failed() {
			s.t.Logf("%s\n%s", command, log.Bytes()[max(0, log.Len()-2000):])
		}
	})
	return command
}

func (s *site) stopProcesses(signal syscall.Signal, processes ...*exec.Cmd) {
	for _, process := range processes {
		require.NoError(s.t, process.Process.Signal(signal))
	}
	for _, process := range processes {
		if err := process.Wait(); signal != syscall.SIGKILL {
			require.NoError(s.t, err, "%s", process)
		}
	}
}

func (s *site) startNode(program string, index int) {
	s.nodes[index] = s.startProcess(program, "node", "--config", formatConfigName(index))
}

// startAllNodes starts the nodes together, and waits until they are ready.
func (s *site) startAllNodes(program string) {
	for index := range s.nodes {
		s.startNode(program, index)
	}
	s.waitUntilReady(program)
}

func (s *site) appendSettings(index int, lines string) {
	s.writeFile(formatConfigName(index), s.readFile(formatConfigName(index))+lines)
}

func (s *site) readFile(name string) string {
	text, err := os.ReadFile(filepath.Join(s.directory, name))
	require.NoError(s.t, err)
	return string(text)
}

// joinNodes starts the first node, which has the control state, and joins the others to it.
func (s *site) joinNodes(program string) {
	s.startNode(program, 0)
	var token []byte
	s.waitUntil("the first node gives a join token", func() bool {
		var err error
		token, err = s.newCommand(s.t.Context(), program, "cluster", "token", "--config", formatConfigName(0)).Output()
		return err == nil
	})
	for index := 1; index < len(s.nodes); index++ {
		s.runCommand(program, "cluster", "join", strings.TrimSpace(string(token)), "--config", formatConfigName(index))
		s.startNode(program, index)
	}
	s.waitUntilReady(program)
}

func (s *site) waitUntilReady(program string) {
	for _, url := range s.urls {
		s.waitUntil(url+" reaches every node and has a quorum", func() bool {
			output, _ := s.newCommand(s.t.Context(), program, "status", "--json", "--server", url, "--token-file", "token").Output()
			var status client.Status
			if json.Unmarshal(output, &status) != nil {
				return false
			}
			reachableCount, voterCount := 0, 0
			for _, node := range status.Nodes {
				if node.Reachable {
					reachableCount++
				}
				if node.Voter {
					voterCount++
				}
			}
			return status.HasQuorum && reachableCount == len(s.nodes) && voterCount >= min(len(s.nodes), 5) && status.Storage.RepairComplete
		})
	}
}

func (s *site) waitUntil(description string, isDone func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(commandTimeout); !isDone(); time.Sleep(pollInterval) {
		require.True(s.t, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}
