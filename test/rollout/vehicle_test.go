package rollout_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/agent/control"
	"example.com/fieldcam/internal/agent/upgrade"
	"example.com/fieldcam/internal/wait"
)

const (
	frameInterval = 100 * time.Millisecond
	// spoolDelay bounds the time from the pipe to the spool. The agent holds a picture until the next one begins.
	spoolDelay = 2 * time.Second
)

var frameNumberPattern = regexp.MustCompile(`#(\d{8})#`)

// vehicle is a camera that numbers its frames, and an agent under a service manager that restarts it.
type vehicle struct {
	t         *testing.T
	id        client.CameraID
	name      string
	directory string
	launcher  atomic.Pointer[os.Process]

	mutex sync.Mutex
	// writeTimes is indexed by the frame's number.
	writeTimes []time.Time
	// runs has the periods in which one run of the agent was seen to receive video.
	runs []agentRun
}

type agentRun struct {
	socketTime, firstSeen, lastSeen time.Time
}

func (v *vehicle) joinPath(names ...string) string {
	return filepath.Join(append([]string{v.directory}, names...)...)
}

func (v *vehicle) readLog() string {
	log, _ := os.ReadFile(v.joinPath("log")) // It is absent until the first start.
	return string(log)
}

func (f *fixture) startVehicle(key client.CameraKey, name string) *vehicle {
	// t.TempDir can exceed the length limit of a Unix socket's path.
	directory, err := os.MkdirTemp("", "fieldcam-rollout-")
	require.NoError(f.t, err)
	v := &vehicle{t: f.t, id: key.ID, name: name, directory: directory}
	require.NoError(f.t, errors.Join(os.WriteFile(v.joinPath("key"), []byte(key.StreamKey), 0o600), syscall.Mkfifo(v.joinPath("video"), 0o600)))
	var goroutines sync.WaitGroup
	goroutines.Go(func() { v.writeFrames(f.t.Context(), f.picture) })
	goroutines.Go(func() {
		v.runService(f.t.Context(), f.binary, append([]string{"--release-key-file", filepath.Join(f.directory, "publisher.pub")}, f.agentFlags...))
	})
	goroutines.Go(func() { v.observeRuns(f.t.Context()) })
	f.t.Cleanup(func() {
		if goroutines.Wait(); f.t.Failed() {
			f.t.Logf("log of %s:\n%s", name, v.readLog())
		}
		os.RemoveAll(directory)
	})
	return v
}

// writeFrames keeps the pipe open, so that it holds the frames while no agent runs.
func (v *vehicle) writeFrames(ctx context.Context, picture []byte) {
	pipe, err := os.OpenFile(v.joinPath("video"), os.O_RDWR, 0)
	if !assert.NoError(v.t, err) {
		return
	}
	defer context.AfterFunc(ctx, func() { pipe.Close() })()
	for start, number := time.Now(), 0; wait.Sleep(ctx, time.Until(start.Add(time.Duration(number)*frameInterval))) == nil; number++ {
		if _, err := pipe.Write(fmt.Appendf(slices.Clip(picture), "#%08d#", number)); err != nil {
			return
		}
		v.mutex.Lock()
		v.writeTimes = append(v.writeTimes, time.Now())
		v.mutex.Unlock()
	}
}

func (v *vehicle) runService(ctx context.Context, binary string, flags []string) {
	log, err := os.OpenFile(v.joinPath("log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if !assert.NoError(v.t, err) {
		return
	}
	defer log.Close()
	for ctx.Err() == nil {
		command := exec.CommandContext(ctx, binary, slices.Concat(
			[]string{"agent", "--spool-dir", v.joinPath("spool"), "--key-file", v.joinPath("key"), "--source", v.joinPath("video")}, flags)...)
		command.Stderr, command.Cancel = log, func() error { return command.Process.Signal(syscall.SIGTERM) }
		if command.Start() == nil {
			v.launcher.Store(command.Process)
			fmt.Fprintln(log, "the service has ended:", command.Wait())
		}
		_ = wait.Sleep(ctx, time.Second) // This is the unit's RestartSec.
	}
}

func (v *vehicle) fetchStatus(ctx context.Context) (control.Status, error) {
	return control.FetchStatus(ctx, v.joinPath("spool", "agent.sock"))
}

// observeRuns tells the runs apart by the creation time of their socket.
func (v *vehicle) observeRuns(ctx context.Context) {
	for wait.Sleep(ctx, 2*pollInterval) == nil {
		start := time.Now()
		before, beforeErr := os.Stat(v.joinPath("spool", "agent.sock"))
		status, err := v.fetchStatus(ctx)
		after, afterErr := os.Stat(v.joinPath("spool", "agent.sock"))
		if errors.Join(beforeErr, err, afterErr) != nil || !status.ReceivingVideo || !before.ModTime().Equal(after.ModTime()) {
			continue
		}
		assert.Zero(v.t, status.LostFrames+status.RefusedFrames, "frames that %s has lost", v.name)
		v.mutex.Lock()
		if len(v.runs) == 0 || !v.runs[len(v.runs)-1].socketTime.Equal(after.ModTime()) {
			v.runs = append(v.runs, agentRun{socketTime: after.ModTime(), firstSeen: time.Now()})
		}
		v.runs[len(v.runs)-1].lastSeen = start
		v.mutex.Unlock()
	}
}

// listSpooledFrames returns the numbers of the frames that an agent was running to receive, and how many were written in all.
func (v *vehicle) listSpooledFrames() (numbers []int, writtenCount int) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for number, at := range v.writeTimes {
		if slices.ContainsFunc(v.runs, func(run agentRun) bool { return at.After(run.firstSeen) && at.Add(spoolDelay).Before(run.lastSeen) }) {
			numbers = append(numbers, number)
		}
	}
	return numbers, len(v.writeTimes)
}

func (v *vehicle) isOnTrial() bool {
	var state struct{ Trial struct{ Active bool } }
	data, _ := os.ReadFile(v.joinPath("spool", upgrade.DirectoryName, "state.json")) // It is absent until the first switch.
	return json.Unmarshal(data, &state) == nil && state.Trial.Active
}

// findChild returns the process ID of a release that has started its agent, or 0.
func (v *vehicle) findChild() int {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", v.launcher.Load().Pid)) // The pattern is well formed.
	for _, path := range paths {
		children, _ := os.ReadFile(path) // The thread may have ended.
		for child := range strings.FieldsSeq(string(children)) {
			if arguments, _ := os.ReadFile("/proc/" + child + "/cmdline"); strings.Contains(string(arguments), "--spool-dir") {
				processID, _ := strconv.Atoi(child)
				return processID
			}
		}
	}
	return 0
}

// killAtEachStep kills the agent once in each step of its upgrade to version, and returns the number of kills. It may miss a short step.
func (v *vehicle) killAtEachStep(ctx context.Context, version string) (killCount int) {
	findFile := func(pattern string) func() bool {
		return func() bool {
			paths, _ := filepath.Glob(v.joinPath("spool", upgrade.DirectoryName, version, pattern)) // The pattern is well formed.
			return slices.ContainsFunc(paths, func(path string) bool {
				info, err := os.Stat(path)
				return err == nil && info.Size() > 0
			})
		}
	}
	isConnected := func() bool {
		status, err := v.fetchStatus(ctx)
		return err == nil && status.Connected && status.ReceivingVideo && v.findChild() != 0
	}
	for _, step := range []struct {
		hasBegun       func() bool
		killsOnlyChild bool
	}{
		{hasBegun: findFile("payload")},
		{hasBegun: findFile("*fieldcam*")}, // The extraction has begun.
		{hasBegun: findFile("fieldcam")},
		{hasBegun: v.isOnTrial},
		{hasBegun: isConnected, killsOnlyChild: true},
		{hasBegun: isConnected},
		{hasBegun: func() bool { return strings.Contains(v.readLog(), "passed its trial") }},
	} {
		for !step.hasBegun() {
			if wait.Sleep(ctx, 10*time.Millisecond) != nil {
				return killCount
			}
		}
		launcher, child := v.launcher.Load(), v.findChild()
		if step.killsOnlyChild && child != 0 {
			assert.NoError(v.t, syscall.Kill(child, syscall.SIGKILL))
		} else {
			assert.NoError(v.t, launcher.Kill())
		}
		killCount++
		for ctx.Err() == nil && v.launcher.Load() == launcher && (!step.killsOnlyChild || v.findChild() == child) {
			time.Sleep(10 * time.Millisecond)
		}
	}
	return killCount
}
