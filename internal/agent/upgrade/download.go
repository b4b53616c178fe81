package upgrade

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"example.com/fieldcam/internal/release"
)

const (
	// reservedBytes of the disk are left to the spool.
	reservedBytes = 64 << 20
	// DescribeCommand is the subcommand of `fieldcam agent` that prints a Description as JSON.
	DescribeCommand = "describe-release"
	describeTimeout = time.Minute
	// percentStep keeps the reports of a download few.
	percentStep = 5
)

// Description is what a release says of itself before the agent switches to it.
type Description struct {
	Version release.Version `json:"version"`
	// SpoolFormat is the format version that the release writes.
	SpoolFormat int `json:"spool_format"`
}

// prepareRelease returns nil once the offered executable is on the disk, verified, and has run on this device.
func (u *Upgrader) prepareRelease(ctx context.Context, offer release.Offer) error {
	header, err := u.selectHeader(ctx, offer)
	if err != nil {
		return err
	}
	stored, _ := os.ReadFile(u.store.getPath(offer.Version, headerFileName)) // An unreadable header is replaced.
	if !bytes.Equal(stored, header.Encoded) {
		if err := u.store.beginRelease(u.state, header); err != nil {
			return err
		}
	}
	if u.store.verifyExecutable(offer.Version) != nil {
		if err := u.installExecutable(ctx, offer, header); err != nil {
			return err
		}
	}
	return u.checkDescription(ctx, offer.Version)
}

// selectHeader returns the verified header for this platform.
func (u *Upgrader) selectHeader(ctx context.Context, offer release.Offer) (release.Header, error) {
	if err := u.agent.CheckRestartable(ctx); err != nil {
		return release.Header{}, skipOffer("%w", err)
	}
	if _, err := release.ReadPublicKeys(u.config.KeyFile); errors.Is(err, fs.ErrNotExist) {
		return release.Header{}, skipOffer("the device has no release key in %q", u.config.KeyFile)
	} else if err != nil {
		return release.Header{}, skipOffer("read the release keys: %w", err)
	}
	for _, encoded := range offer.Headers {
		if header, err := release.ParseHeader(encoded); err == nil && header.Platform == release.LocalPlatform {
			if err := u.store.verifyHeader(header, offer.Version); err != nil {
				return header, failOffer("refused: %w", err)
			}
			return header, nil
		}
	}
	return release.Header{}, skipOffer("the cluster has no release for the platform %s", release.LocalPlatform)
}

func (u *Upgrader) installExecutable(ctx context.Context, offer release.Offer, header release.Header) error {
	if err := u.store.removeTemporaryFiles(offer.Version); err != nil {
		return err
	}
	payload, err := os.OpenFile(u.store.getPath(offer.Version, payloadFileName), os.O_CREATE|os.O_RDWR|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer payload.Close()
	info, err := payload.Stat()
	if err != nil {
		return err
	}
	// A power failure may have damaged the end of a resumed download, so only one in a single piece can fail the release.
	for offset := info.Size(); ; offset = 0 {
		if err := u.downloadPayload(ctx, offer, header, payload, offset); err != nil {
			return err
		}
		err := u.store.extractExecutable(header, payload)
		if _, isDiskError := errors.AsType[*fs.PathError](err); err == nil || isDiskError {
			return err
		} else if offset == 0 {
			return failOffer("refused: %w", err)
		} else if err := payload.Truncate(0); err != nil {
			return err
		}
	}
}

func (u *Upgrader) downloadPayload(ctx context.Context, offer release.Offer, header release.Header, payload *os.File, offset int64) error {
	var disk unix.Statfs_t
	if err := unix.Fstatfs(int(payload.Fd()), &disk); err != nil {
		return err
	}
	const mebibyte = 1 << 20
	freeBytes := int64(disk.Bavail) * int64(disk.Bsize) //nolint:unconvert // The type of Bsize depends on the platform.
	if neededBytes := header.Payload.Size - offset + header.Executable.Size + reservedBytes; freeBytes < neededBytes {
		return fmt.Errorf("the disk of %q has less than the %d MiB free that the release needs", u.store.directory, neededBytes/mebibyte)
	}
	if offset >= header.Payload.Size {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result := make(chan error, 1)
	go func() {
		output := &limitedWriter{file: payload, remainingBytes: header.Payload.Size - offset}
		result <- u.agent.Download(ctx, offer.Version, int64(len(header.Encoded))+offset, offer.AllowsMetered, output)
	}()
	ticker := time.NewTicker(reportInterval)
	defer ticker.Stop()
	for {
		u.reportDownload(ctx, offer, header, payload)
		select {
		case err := <-result:
			return err
		case <-ticker.C:
		}
	}
}

func (u *Upgrader) reportDownload(ctx context.Context, offer release.Offer, header release.Header, payload *os.File) {
	info, statErr := payload.Stat()
	health, err := u.agent.ReadHealth(ctx)
	if statErr != nil || err != nil {
		return
	}
	percent := uint8(100 * info.Size() / header.Payload.Size / percentStep * percentStep)
	if offer.AllowsMetered || health.HasUnmeteredLink {
		u.reportPhase(ctx, offer, release.PhaseDownloading, percent, "")
	} else {
		u.reportPhase(ctx, offer, release.PhaseWaiting, percent, "no unmetered link works")
	}
}

// limitedWriter keeps a node from filling the disk with more than the signed size.
type limitedWriter struct {
	file           *os.File
	remainingBytes int64
}

func (w *limitedWriter) Write(data []byte) (int, error) {
	if w.remainingBytes -= int64(len(data)); w.remainingBytes < 0 {
		return 0, failOffer("refused: the cluster's file is longer than its signed size")
	}
	return w.file.Write(data)
}

// removeTemporaryFiles deletes what an interrupted extraction has left. renameio starts such names with a dot.
func (s *store) removeTemporaryFiles(version release.Version) (err error) {
	names, _ := fs.Glob(os.DirFS(s.getPath(version, "")), ".*") // It fails only for a malformed pattern.
	for _, name := range names {
		err = errors.Join(err, os.Remove(s.getPath(version, name)))
	}
	return err
}

func (s *store) extractExecutable(header release.Header, payload *os.File) error {
	path := s.getPath(header.Version, executableFileName)
	output, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithStaticPermissions(0o700))
	if err != nil {
		return err
	}
	defer output.Cleanup() //nolint:errcheck // The next extraction deletes what is left.
	if _, err := payload.Seek(0, 0); err != nil {
		return err
	}
	if err := header.Extract(payload, output); err != nil {
		return err
	}
	if err := output.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return errors.Join(syncDirectory(filepath.Dir(path)), os.Remove(payload.Name()))
}

// checkDescription runs the verified executable, while the agent goes on streaming.
func (u *Upgrader) checkDescription(ctx context.Context, version release.Version) error {
	timeoutContext, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	command := exec.CommandContext(timeoutContext, u.store.getPath(version, executableFileName), "agent", DescribeCommand)
	command.WaitDelay = time.Second
	output, err := command.Output()
	var description Description
	if err == nil {
		err = json.Unmarshal(output, &description)
	}
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		if !parseExit(exit.ProcessState).isCrash() && !exit.Exited() && timeoutContext.Err() == nil {
			return fmt.Errorf("the check of the release was interrupted: %w", err)
		}
		line, _, _ := bytes.Cut(exit.Stderr, []byte("\n"))
		err = fmt.Errorf("%w: %s", err, line)
	}
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case err != nil:
		return failOffer("the release does not run on this device: %w", err)
	case description.Version != version:
		return failOffer("refused: the executable has the version %.64q, but is signed as %s", description.Version, version)
	case description.SpoolFormat > u.config.NewestReadableSpoolFormat:
		return failOffer("refused: the release writes spool format %d, and the running one could not take that back, as it reads up to %d; "+
			"roll out a release in between", description.SpoolFormat, u.config.NewestReadableSpoolFormat)
	}
	return nil
}
