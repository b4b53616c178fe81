package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/goccy/go-yaml"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/wait"
)

const gatewayPollInterval = 50 * time.Millisecond

// Gateway is a real `fieldcam gateway` process on 127.0.0.1. It ends with its parent, and Cluster.Close removes its files.
type Gateway struct {
	Name string
	// Settings has a free port for each listener. Start writes it to ConfigFile.
	Settings            config.Gateway
	ConfigFile, LogFile string

	cluster *Cluster
	mutex   sync.Mutex
	command *exec.Cmd
	// ended is closed once command has ended.
	ended chan struct{}
}

// AddGateway registers a gateway that serves plain HTTP, has no RTMPS and pulls from loopback, and does not start it.
// One goroutine at a time may call it.
func (c *Cluster) AddGateway(ctx context.Context, name string) (*Gateway, error) {
	token, err := c.client.AddGateway(ctx, name)
	if err != nil {
		return nil, err
	}
	settings := config.NewDefaultGateway()
	settings.EnrolmentToken, settings.StateDirectory = token.EnrolmentToken, filepath.Join(c.directory, "gateway-"+name)
	settings.PublicHost, settings.PullNetworks, settings.RTMPSListen = apiAddress.String(), []string{"127.0.0.0/8"}, ""
	for _, address := range []*string{&settings.RTMPListen, &settings.SRTListen, &settings.HTTPSListen, &settings.WebRTCListen, &settings.MetricsListen} {
		*address = c.DrawAddress()
	}
	return &Gateway{
		Name: name, Settings: settings, cluster: c,
		ConfigFile: settings.StateDirectory + ".yaml", LogFile: filepath.Join(c.options.LogDirectory, "gateway-"+name+".log"),
	}, c.ports.Err
}

// DrawAddress returns an address on 127.0.0.1 whose port no other local cluster uses until Close.
func (c *Cluster) DrawAddress() string { return c.ports.DrawPort(apiAddress).String() }

// Start starts a gateway that is down, and waits until the cluster shows a report of the new process.
func (g *Gateway) Start(ctx context.Context) error {
	startedAt := client.NewTimestamp(time.Now())
	if err := g.startProcess(); err != nil {
		return err
	}
	for {
		gateways, _ := g.cluster.client.ListGateways(ctx) // The loop tries again.
		if slices.ContainsFunc(gateways, func(listed client.Gateway) bool {
			return listed.Name == g.Name && listed.State == client.GatewayOnline && listed.LastContact > startedAt && listed.Endpoints != client.GatewayEndpoints{}
		}) {
			return nil
		}
		if err := wait.Sleep(ctx, gatewayPollInterval); err != nil || g.PID() == 0 {
			return errors.Join(fmt.Errorf("gateway %s did not start:\n%s", g.Name, g.ReadLogTail()), err)
		}
	}
}

func (g *Gateway) startProcess() error {
	values := map[string]any{}
	text, err := yaml.Marshal(g.Settings)
	if err = errors.Join(err, yaml.Unmarshal(text, &values)); g.Settings.SpoolLimit == 0 {
		delete(values, "spool_limit") // The file has no form for the default.
	}
	text, marshalErr := yaml.Marshal(values)
	if err := errors.Join(err, marshalErr, os.WriteFile(g.ConfigFile, text, 0o600)); err != nil {
		return err
	}
	log, err := os.OpenFile(g.LogFile, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	command, started, ended := exec.Command(g.cluster.options.Binary, "gateway", "--config", g.ConfigFile), make(chan error), make(chan struct{})
	command.Stdout, command.Stderr, command.SysProcAttr = log, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	go func() {
		runtime.LockOSThread() // See Cluster.runProcess.
		defer runtime.UnlockOSThread()
		defer close(ended)
		started <- command.Start()
		_ = command.Wait() // ProcessState holds the result.
	}()
	err = <-started
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.command, g.ended = command, ended
	return err
}

func (g *Gateway) getProcess() (*exec.Cmd, <-chan struct{}) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.command, g.ended
}

// PID returns the ID of the gateway's process, or 0 while it is down.
func (g *Gateway) PID() int {
	command, ended := g.getProcess()
	select {
	case <-ended:
	default:
		if command != nil && command.Process != nil {
			return command.Process.Pid
		}
	}
	return 0
}

// Signal sends signal to the gateway, if it is running.
func (g *Gateway) Signal(signal syscall.Signal) {
	if command, _ := g.getProcess(); g.PID() != 0 {
		_ = command.Process.Signal(signal) // It fails only if the process has ended.
	}
}

// Wait returns the exit code of the latest process, once that has ended. It is -1 after a signal.
func (g *Gateway) Wait() int {
	command, ended := g.getProcess()
	if command == nil {
		return 0
	}
	<-ended
	return command.ProcessState.ExitCode()
}

// Kill sends SIGKILL to the gateway and waits for it to end.
func (g *Gateway) Kill() {
	g.Signal(syscall.SIGKILL)
	g.Wait()
}

// ReadLogTail returns the end of the gateway's log.
func (g *Gateway) ReadLogTail() string { return Node{LogFile: g.LogFile}.ReadLogTail() }
