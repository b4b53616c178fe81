package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/sim/link"
)

const logTailBytes = 8192

// Exit describes the end of one node process.
type Exit struct {
	Index, PID int
	// Requested reports whether a method of the Cluster ended the process.
	Requested bool
	// Status is text such as "exit status 1" or "signal: killed".
	Status  string
	CPUTime time.Duration
	// PeakRSSBytes is known only if the exit was requested.
	PeakRSSBytes int64
	// LogTail is the end of the node's log. It is set only if the exit was not requested.
	LogTail string
}

// host is one node's configuration, disk and current process.
type host struct {
	Node
	port    link.NodePort
	config  config.Node
	process atomic.Pointer[process] // the most recent one, which may have ended

	mutex  sync.Mutex // serializes starts and changes to the disk
	closed bool
}

type process struct {
	handle        *os.Process
	exitRequested atomic.Bool
	paused        atomic.Bool
	peakRSSBytes  atomic.Int64
	// lifetime ends once the process has ended and its Exit is recorded.
	lifetime context.Context
}

// getRunning returns the node's process, or nil if it is down.
func (h *host) getRunning() *process {
	if p := h.process.Load(); p != nil && p.lifetime.Err() == nil {
		return p
	}
	return nil
}

// limitToProcess returns a context that also ends with the node's most recent process.
func (h *host) limitToProcess(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(h.process.Load().lifetime, cancel)
	return ctx, func() { stop(); cancel() }
}

// getThreadsPerNode returns a node's share of the machine's cores. A Go runtime that assumes all of them
// runs as many collector threads, which preempt the other nodes.
func (c *Cluster) getThreadsPerNode() int {
	const minThreadCount = 4
	coreCount := runtime.GOMAXPROCS(0)
	return min(coreCount, max(minThreadCount, coreCount/len(c.hosts)))
}

func (c *Cluster) startProcess(index int) error {
	h := c.hosts[index]
	log, err := os.OpenFile(h.LogFile, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(c.options.Binary, "node", "--config", h.ConfigFile)
	command.Stdout, command.Stderr = log, log
	command.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, config.EnvironmentPrefix) })
	// A later entry, from the caller's environment, overrides this one.
	command.Env = slices.Insert(command.Env, 0, fmt.Sprint("GOMAXPROCS=", c.getThreadsPerNode()))
	// In its own process group, the node does not get the terminal's SIGINT.
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	started := make(chan error)
	go c.runProcess(index, command, started)
	return <-started
}

func (c *Cluster) runProcess(index int, command *exec.Cmd, started chan<- error) {
	// Linux sends Pdeathsig when the starting thread ends, so that thread must outlive the process.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := command.Start(); err != nil {
		started <- err
		return
	}
	lifetime, end := context.WithCancel(context.Background())
	p := &process{handle: command.Process, lifetime: lifetime}
	c.hosts[index].process.Store(p)
	started <- nil
	_ = command.Wait() // ProcessState holds the result.
	state := command.ProcessState
	exit := Exit{
		Index: index, PID: state.Pid(), Requested: p.exitRequested.Load(), Status: state.String(),
		CPUTime: state.UserTime() + state.SystemTime(), PeakRSSBytes: p.peakRSSBytes.Load(),
	}
	if !exit.Requested {
		exit.LogTail = c.hosts[index].ReadLogTail()
	}
	c.exitMutex.Lock()
	c.exits = append(c.exits, exit)
	c.exitMutex.Unlock()
	end()
	if !exit.Requested && c.options.OnExit != nil {
		c.options.OnExit(exit)
	}
}

// ReadLogTail returns the end of the node's log.
func (n Node) ReadLogTail() string {
	log, err := os.ReadFile(n.LogFile)
	if err != nil {
		return err.Error()
	}
	return string(log[max(0, len(log)-logTailBytes):])
}

// endProcess sends signal to the node, if it is running, and waits for it to end.
func (h *host) endProcess(ctx context.Context, signal syscall.Signal) error {
	p := h.getRunning()
	if p == nil {
		return nil
	}
	p.recordPeakRSS()
	p.exitRequested.Store(true)
	if err := p.handle.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("send %v to %s: %w", signal, h.Name, err)
	}
	select {
	case <-p.lifetime.Done():
		return nil
	case <-ctx.Done():
		return fmt.Errorf("wait for %s to end: %w", h.Name, ctx.Err())
	}
}

// recordPeakRSS reads the peak from /proc. The ru_maxrss of wait(2) is no substitute: it starts at
// the parent's RSS at the time of exec.
func (p *process) recordPeakRSS() {
	if proc, err := procfs.NewProc(p.handle.Pid); err == nil {
		if status, err := proc.NewStatus(); err == nil && status.VmHWM > 0 {
			p.peakRSSBytes.Store(int64(status.VmHWM))
		}
	}
}

func (h *host) close() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.closed = true
	_ = h.endProcess(context.Background(), syscall.SIGKILL) // A parent can always kill its child.
}

// PID returns the ID of the node's process, or 0 while it is down.
func (c *Cluster) PID(index int) int {
	if p := c.hosts[index].getRunning(); p != nil {
		return p.handle.Pid
	}
	return 0
}

// Exits returns the ends of all node processes so far, in order.
func (c *Cluster) Exits() []Exit {
	c.exitMutex.Lock()
	defer c.exitMutex.Unlock()
	return slices.Clone(c.exits)
}

// UnexpectedExits returns the exits that no method of the Cluster requested.
func (c *Cluster) UnexpectedExits() []Exit {
	return slices.DeleteFunc(c.Exits(), func(exit Exit) bool { return exit.Requested })
}

// Kill sends SIGKILL to the node and waits for it to end. A node that is down stays down.
func (c *Cluster) Kill(index int) error {
	return c.hosts[index].endProcess(context.Background(), syscall.SIGKILL)
}

// Stop sends SIGTERM to the node and waits for it to end.
func (c *Cluster) Stop(ctx context.Context, index int) error {
	return c.hosts[index].endProcess(ctx, syscall.SIGTERM)
}

// Pause sends SIGSTOP to the node, if it is running.
func (c *Cluster) Pause(index int) error { return c.hosts[index].setPaused(true, syscall.SIGSTOP) }

// Resume sends SIGCONT to the node, if it is running.
func (c *Cluster) Resume(index int) error { return c.hosts[index].setPaused(false, syscall.SIGCONT) }

func (h *host) setPaused(paused bool, signal syscall.Signal) error {
	p := h.getRunning()
	if p == nil {
		return nil
	}
	p.paused.Store(paused)
	if err := p.handle.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("send %v to %s: %w", signal, h.Name, err)
	}
	return nil
}
