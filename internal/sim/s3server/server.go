// Package s3server runs a real S3-compatible server on loopback, with one empty bucket, for tests and the simulator.
// The process ends with its parent. All methods are safe for concurrent use.
package s3server

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"example.com/fieldcam/internal/archive/bucket"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/sim/loopback"
	"example.com/fieldcam/internal/wait"
)

const (
	startTimeout = time.Minute
	pollInterval = 50 * time.Millisecond
	logTailBytes = 4096
)

// Server is a running server.
type Server struct {
	// Options give access to the bucket.
	Options bucket.Options

	executable string
	directory  string
	address    netip.AddrPort
	ports      loopback.PortAllocator
	process    *os.Process
	lifetime   context.Context // ends with the process
}

// Start starts program and returns once its bucket stores objects. The data is in a new subdirectory of
// parentDirectory, which Close removes. ctx limits only the start.
func Start(ctx context.Context, program Program, parentDirectory string) (*Server, error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	s := &Server{}
	s.address = s.drawAddress()
	// Garage requires this form of credentials.
	s.Options = bucket.Options{Endpoint: "http://" + s.address.String(), Bucket: "footage", Region: "us-east-1",
		AccessKeyID: "GK" + generateHex(12), SecretAccessKey: generateHex(32)}
	if err := s.startProgram(ctx, program, parentDirectory); err != nil {
		return nil, errors.Join(fmt.Errorf("start the S3 server %s: %w", program, err), s.Close())
	}
	return s, nil
}

func (s *Server) startProgram(ctx context.Context, program Program, parentDirectory string) (err error) {
	setup, isKnown := setups[program]
	if !isKnown {
		return fmt.Errorf("the program must be %s, %s or %s", VersityGW, SeaweedFS, Garage)
	}
	if s.executable, err = findExecutable(string(program)); err != nil {
		return fmt.Errorf("%w; install it with `%s`", err, setup.installCommand)
	}
	if s.directory, err = os.MkdirTemp(parentDirectory, "fieldcam-s3-"); err != nil {
		return err
	}
	arguments, err := setup.configureServer(s)
	if err = errors.Join(err, s.ports.Err); err != nil {
		return err
	}
	log, err := os.Create(filepath.Join(s.directory, "server.log"))
	if err != nil {
		return err
	}
	defer log.Close()
	command := s.newCommand(context.Background(), arguments...)
	command.Stdout, command.Stderr = log, log
	started := make(chan error)
	go s.runProcess(command, started)
	if err := <-started; err != nil {
		return err
	}
	for _, step := range []func(*Server, context.Context) error{(*Server).dialServer, setup.createBucket, (*Server).probeBucket} {
		for err = step(s, ctx); err != nil; err = step(s, ctx) {
			if wait.Sleep(ctx, pollInterval) != nil || s.lifetime.Err() != nil {
				text, _ := os.ReadFile(log.Name())
				return fmt.Errorf("%w\n%s", err, text[max(0, len(text)-logTailBytes):])
			}
		}
	}
	return nil
}

// findExecutable searches the directory of the running executable, and then PATH.
func findExecutable(name string) (string, error) {
	if running, err := os.Executable(); err == nil {
		if path, err := exec.LookPath(filepath.Join(filepath.Dir(running), name)); err == nil {
			return path, nil
		}
	}
	return exec.LookPath(name)
}

// newCommand passes on no environment, so that the user's own settings and credentials do not reach the server.
func (s *Server) newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, s.executable, arguments...)
	command.Dir, command.Env = s.directory, []string{"GOMAXPROCS=4"}
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	return command
}

func (s *Server) runProcess(command *exec.Cmd, started chan<- error) {
	// Linux sends Pdeathsig when the starting thread ends, so that thread must outlive the process.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	lifetime, end := context.WithCancel(context.Background())
	defer end()
	err := command.Start()
	s.process, s.lifetime = command.Process, lifetime
	started <- err
	_ = command.Wait() // The log has the cause of an early exit.
}

func (s *Server) drawAddress() netip.AddrPort {
	return s.ports.DrawPort(netip.AddrFrom4([4]byte{127, 0, 0, 1}))
}

func (s *Server) probeBucket(ctx context.Context) error {
	client, err := bucket.New(s.Options)
	if err != nil {
		return err
	}
	defer client.Close()
	// A server may keep smaller objects with its metadata, and accept them before its data store is ready.
	if err := client.Put(ctx, "probe", bytes.NewReader(make([]byte, 1<<20))); err != nil {
		return err
	}
	return client.Delete(ctx, "probe")
}

// Pause sends SIGSTOP. The kernel still accepts connections and requests, which the server executes after Resume.
func (s *Server) Pause() error { return s.process.Signal(syscall.SIGSTOP) }

// Resume sends SIGCONT.
func (s *Server) Resume() error { return s.process.Signal(syscall.SIGCONT) }

// Close kills the server and removes its data.
func (s *Server) Close() error {
	if s.process != nil {
		_ = s.process.Kill() // This fails only if the process has ended.
		<-s.lifetime.Done()
	}
	s.ports.ReleasePorts()
	return os.RemoveAll(s.directory)
}

func generateHex(byteCount int) string {
	data := make([]byte, byteCount)
	rand.Read(data)
	return hex.EncodeToString(data)
}

// ConfigureArchive sets the address and the credentials of the bucket in settings.
func (s *Server) ConfigureArchive(settings *config.Archive) {
	settings.Endpoint, settings.Bucket, settings.Region = s.Options.Endpoint, s.Options.Bucket, s.Options.Region
	settings.AccessKeyID, settings.SecretAccessKey = s.Options.AccessKeyID, s.Options.SecretAccessKey
}
