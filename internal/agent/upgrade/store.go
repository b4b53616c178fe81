package upgrade

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"example.com/fieldcam/internal/release"
)

// DirectoryName is that of the releases within the spool directory:
//
//	state.json
//	VERSION/header     the signed start of the release file
//	VERSION/payload    as much of the rest as has arrived
//	VERSION/fieldcam   the verified executable, which replaces the payload
const DirectoryName = "releases"

const (
	stateFileName      = "state.json"
	headerFileName     = "header"
	payloadFileName    = "payload"
	executableFileName = "fieldcam"
	// keptReleaseCount covers the running release and the one before it.
	keptReleaseCount = 2
)

// state is all that decides which executable runs. Replacing its file is the switch, in either direction.
type state struct {
	// Installed has the releases that passed their trial, oldest first.
	Installed []release.Version `json:"installed,omitempty"`
	// Trial is set from a switch until its release is kept or has failed, or another offer replaces it.
	Trial *trial `json:"trial,omitempty"`
	// Outcome is the result of the latest trial or refusal.
	Outcome release.Progress `json:"outcome,omitzero"`
}

type trial struct {
	Offer release.Offer `json:"offer"`
	// Baseline is how the cameras worked before the switch.
	Baseline Levels `json:"baseline"`
	// IsActive tells the launcher to run the release. Otherwise the previous one runs again, because of Symptom.
	IsActive bool `json:"active"`
	// Symptom is empty once the previous release has shown whether it does better.
	Symptom string `json:"symptom,omitempty"`
	// InterruptionCount is the number of runs that neither a stop nor an exit has ended, including the present one.
	InterruptionCount int `json:"interruptions,omitempty"`
	// WorseCount is the number of consecutive trials after which the previous release did better.
	WorseCount int `json:"worse_count,omitempty"`
}

func (s *state) isOnTrial() bool { return s.Trial != nil && s.Trial.IsActive }

// finish records the outcome of offer.
func (s *state) finish(offer release.Offer, phase release.Phase, detail string) {
	s.Trial, s.Outcome = nil, release.Progress{Version: offer.Version, Attempt: offer.Attempt, Phase: phase, Detail: detail}
}

// store is the directory of releases. It does not exist until the first offer.
type store struct {
	directory, keyFile string
	// lock is nil in a child, whose launcher holds it.
	lock    *os.File
	isChild bool
}

// acquireLock fails with fs.ErrNotExist if the directory does not exist.
func (s *store) acquireLock() error {
	if s.lock != nil || s.isChild {
		return nil
	}
	file, err := os.Open(s.directory)
	if err != nil {
		return err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		file.Close()
		return fmt.Errorf("lock %q, which another agent may be using: %w", s.directory, err)
	}
	s.lock = file
	return nil
}

func (s *store) releaseLock() {
	if s.lock != nil {
		s.lock.Close()
	}
}

func (s *store) createDirectory(path string) error {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return errors.Join(s.acquireLock(), syncDirectory(s.directory), syncDirectory(filepath.Dir(s.directory)))
}

func (s *store) getPath(version release.Version, name string) string {
	return filepath.Join(s.directory, string(version), name)
}

// readState returns the empty state if there is no file, and also beside an error.
func (s *store) readState() (current state, err error) {
	data, err := os.ReadFile(filepath.Join(s.directory, stateFileName))
	if err == nil {
		err = json.Unmarshal(data, &current)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return state{}, fmt.Errorf("read the state of the releases in %q: %w", s.directory, err)
	}
	return current, nil
}

func (s *store) writeState(next state) error {
	data, err := json.Marshal(next)
	if err == nil {
		err = s.createDirectory(s.directory)
	}
	if err == nil {
		err = writeFile(filepath.Join(s.directory, stateFileName), data)
	}
	return err
}

// beginRelease replaces any other download by a directory that has only header.
func (s *store) beginRelease(current state, header release.Header) error {
	err := s.createDirectory(s.directory)
	if err == nil {
		err = errors.Join(s.removeUnused(current), os.RemoveAll(s.getPath(header.Version, "")))
	}
	if err == nil {
		err = s.createDirectory(s.getPath(header.Version, ""))
	}
	if err == nil {
		err = writeFile(s.getPath(header.Version, headerFileName), header.Encoded)
	}
	return err
}

// removeUnused deletes all that current does not name.
func (s *store) removeUnused(current state) error {
	if err := s.acquireLock(); err != nil {
		return err
	}
	used := append(slices.Clone(current.Installed), stateFileName)
	if current.Trial != nil {
		used = append(used, current.Trial.Offer.Version)
	}
	entries, err := os.ReadDir(s.directory)
	for _, entry := range entries {
		if !slices.Contains(used, release.Version(entry.Name())) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(s.directory, entry.Name())))
		}
	}
	return err
}

// verifyHeader returns an error unless header is of version, for this platform, and signed by an installed key.
func (s *store) verifyHeader(header release.Header, version release.Version) error {
	keys, err := release.ReadPublicKeys(s.keyFile)
	if err == nil {
		err = header.Verify(keys)
	}
	if err == nil && (header.Version != version || header.Platform != release.LocalPlatform) {
		err = fmt.Errorf("the signed release is %s for %s, but %s for %s is expected", header.Version, header.Platform, version, release.LocalPlatform)
	}
	return err
}

// verifyExecutable precedes each start of a release, so a damaged file or a withdrawn key ends its use.
func (s *store) verifyExecutable(version release.Version) error {
	data, err := os.ReadFile(s.getPath(version, headerFileName))
	if err != nil {
		return err
	}
	header, err := release.ParseHeader(data)
	if err == nil {
		err = s.verifyHeader(header, version)
	}
	if err != nil {
		return err
	}
	file, err := os.Open(s.getPath(version, executableFileName))
	if err != nil {
		return err
	}
	defer file.Close()
	return header.Executable.Verify(file)
}

func writeFile(path string, data []byte) error {
	if err := renameio.WriteFile(path, data, 0o600, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return err
	}
	return syncDirectory(filepath.Dir(path))
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
