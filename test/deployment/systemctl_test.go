//go:build release

package deployment

import (
	"errors"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

// TestMain makes the test binary act as systemctl on the hosts, which do not run systemd. It starts
// the installed unit with its user, environment, ExecStartPre and readiness protocol, and does not
// apply its sandbox settings.
func TestMain(m *testing.M) {
	if filepath.Base(os.Args[0]) != "systemctl" {
		os.Exit(m.Run())
	}
	verb, unit := os.Args[1], os.Args[len(os.Args)-1]
	err := stopUnit(unit)
	if err == nil && (verb == "enable" || verb == "restart") {
		err = startUnit(unit)
	}
	if err != nil {
		log.Fatalf("systemctl %s %s: %v", verb, unit, err)
	}
}

func getPIDFile(unit string) string { return "/run/" + unit + ".pid" }

func stopUnit(unit string) error {
	text, err := os.ReadFile(getPIDFile(unit))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	pid, err := strconv.Atoi(string(text))
	if err != nil {
		return err
	}
	deadline := time.Now().Add(testTimeout)
	for signal := syscall.SIGTERM; syscall.Kill(pid, signal) == nil; signal = 0 {
		if time.Now().After(deadline) {
			return fmt.Errorf("process %d does not end", pid)
		}
		time.Sleep(testPollInterval)
	}
	return os.Remove(getPIDFile(unit))
}

// readAssignments returns the NAME=VALUE lines of a file, which need not exist. Each ExecStartPre adds a line to its value.
// An optional one is left out, because it changes the kernel, which the test's namespaces share with their host.
func readAssignments(path string) map[string]string {
	text, _ := os.ReadFile(path)
	assignments := map[string]string{}
	for line := range strings.Lines(string(text)) {
		switch name, value, ok := strings.Cut(line, "="); {
		case !ok || name[0] == '#':
		case name != "ExecStartPre":
			assignments[name] = strings.Trim(value, "\"\n")
		case !strings.HasPrefix(value, "-"):
			assignments[name] += strings.TrimPrefix(value, "+")
		}
	}
	return assignments
}

func startUnit(unit string) error {
	settings := readAssignments("/usr/lib/systemd/system/" + unit + ".service")
	script := `install -d -o "$USER" -m 700 "$STATE_DIRECTORY"` + "\n"
	script += settings["ExecStartPre"] + "\n"
	script += fmt.Sprintf(`exec setpriv --reuid "$USER" --regid "$USER" --init-groups %s >>/var/log/%s.log 2>&1`, settings["ExecStart"], unit)
	socketName := fmt.Sprintf("@notify-%d", os.Getpid())
	command := exec.Command("sh", "-e", "-c", script)
	command.Dir, command.Env = "/", []string{
		"PATH=/usr/bin:/bin", "USER=" + settings["User"], "NOTIFY_SOCKET=" + socketName,
		"STATE_DIRECTORY=/var/lib/" + settings["StateDirectory"],
	}
	for name, value := range readAssignments(strings.TrimPrefix(settings["EnvironmentFile"], "-")) {
		command.Env = append(command.Env, name+"="+value)
	}
	notifications, err := net.ListenPacket("unixgram", socketName)
	if err != nil {
		return err
	}
	if err := errors.Join(notifications.SetReadDeadline(time.Now().Add(testTimeout/4)), command.Start()); err != nil {
		return err
	}
	if err := os.WriteFile(getPIDFile(unit), []byte(strconv.Itoa(command.Process.Pid)), 0o644); err != nil || settings["Type"] != "notify" {
		return err
	}
	message := make([]byte, 256)
	if count, _, err := notifications.ReadFrom(message); err != nil || string(message[:count]) != "READY=1" {
		return errors.Join(errors.New("the service did not send READY=1"), err)
	}
	return nil
}
