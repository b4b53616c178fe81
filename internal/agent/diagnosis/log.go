// Package diagnosis keeps the end of an agent's log across restarts and crashes, describes its device, and removes secrets from both.
//
// A Log is safe for concurrent use, and only its Persist waits for the disk. The package imports wait.
package diagnosis

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"example.com/fieldcam/internal/wait"
)

const (
	// maxLogSize, in bytes, is what a Log returns. Its memory and its file grow to twice that before the older half is dropped.
	maxLogSize = 256 << 10
	// maxCrashSize is the start of the runtime's output that is kept, which has the cause and the failing goroutine.
	maxCrashSize = 16 << 10
	// minFreeBytes is the free space below which the log stays in memory.
	minFreeBytes = 4 << 20

	logFileName   = "agent.log"
	crashFileName = "agent.crash"
)

// argumentPattern matches the arguments in a line of a stack trace, which may be the bytes of a key.
var argumentPattern = regexp.MustCompile(`(?m)\([{}0-9a-fx?_,. ]+\)$`)

// cameraPattern matches a line of slog.TextHandler whose first attribute names a camera of a vehicle file.
var cameraPattern = regexp.MustCompile(`^time=\S+ level=\S+ msg=(?:"(?:[^"\\]|\\.)*"|\S+) name=("(?:[^"\\]|\\.)*"|\S+)`)

// Log is an io.Writer of whole lines.
type Log struct {
	changes chan struct{}

	mutex sync.Mutex // A leaf lock.
	text  []byte
	// savedSize is the start of text that the file has, or -1 if the file must be replaced.
	savedSize int
}

// NewLog returns an empty Log.
func NewLog() *Log { return &Log{changes: make(chan struct{}, 1), savedSize: -1} }

// Write never fails, and never waits for the disk.
func (l *Log) Write(lines []byte) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.text = append(l.text, lines...); len(l.text) > 2*maxLogSize {
		l.text, l.savedSize = bytes.Clone(selectLastBytes(l.text)), -1
	}
	wait.Notify(l.changes)
	return len(lines), nil
}

// selectLastBytes returns the whole lines within the last maxLogSize bytes.
func selectLastBytes(text []byte) []byte {
	if len(text) > maxLogSize {
		_, text, _ = bytes.Cut(text[len(text)-maxLogSize-1:], []byte("\n"))
	}
	return text
}

// ReadLines returns the last lineCount lines, or with zero all, without secrets. It leaves out those of the vehicle's cameras
// other than cameraName, which may be in groups that the reader lacks.
func (l *Log) ReadLines(cameraName string, lineCount int) []byte {
	l.mutex.Lock()
	text := selectLastBytes(l.text) // Write changes none of these bytes.
	l.mutex.Unlock()
	lines := slices.DeleteFunc(slices.Collect(bytes.Lines(text)), func(line []byte) bool {
		match := cameraPattern.FindSubmatch(line)
		return match != nil && string(match[1]) != cameraName && string(match[1]) != strconv.Quote(cameraName)
	})
	if lineCount > 0 {
		lines = lines[max(len(lines)-lineCount, 0):]
	}
	return Redact(bytes.Join(lines, nil))
}

// Persist puts what earlier runs have left in directory before this run's lines, and then saves each line there until ctx ends. From
// its start the Go runtime reports a crash there too. After a failure of the disk, the next line causes another attempt.
func (l *Log) Persist(ctx context.Context, directory string) {
	path, crashPath := filepath.Join(directory, logFileName), filepath.Join(directory, crashFileName)
	earlier := selectLastBytes(readStart(path, 4*maxLogSize))
	earlier = earlier[:bytes.LastIndexByte(earlier, '\n')+1]
	if crash := readStart(crashPath, maxCrashSize); len(crash) > 0 {
		earlier = fmt.Appendf(earlier, "The agent crashed:\n%s\n", bytes.TrimSpace(argumentPattern.ReplaceAll(crash, []byte("(...)"))))
	}
	l.mutex.Lock()
	l.text, l.savedSize = slices.Concat(earlier, l.text), -1
	l.mutex.Unlock()
	l.saveLines(path)
	if crashFile, err := os.OpenFile(crashPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600); err == nil {
		_ = debug.SetCrashOutput(crashFile, debug.CrashOptions{}) // Standard error has the same.
		crashFile.Close()
	}
	for ctx.Err() == nil {
		select {
		case <-l.changes:
		case <-ctx.Done():
		}
		l.saveLines(path)
	}
}

// readStart returns nothing for a file that cannot be read.
func readStart(path string, maxSize int64) []byte {
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	data, _ := io.ReadAll(io.LimitReader(file, maxSize))
	return data
}

// hasFreeSpace leaves the last space of a disk to the spool, which frees its reserve for an alert when the disk is full.
func hasFreeSpace(directory string) bool {
	var disk unix.Statfs_t
	return unix.Statfs(directory, &disk) == nil && disk.Bavail*uint64(disk.Bsize) >= minFreeBytes
}

// SavedLog is an io.Writer for the process that starts the runs of the agent in this spool directory. The next run's Log has its lines.
type SavedLog string

// Write never fails. It writes nothing unless a run has saved a log, and a run that is in progress may overwrite the lines.
func (s SavedLog) Write(lines []byte) (int, error) {
	if hasFreeSpace(string(s)) {
		_ = appendToFile(filepath.Join(string(s), logFileName), lines) // Standard error has the same.
	}
	return len(lines), nil
}

func (l *Log) saveLines(path string) {
	if !hasFreeSpace(filepath.Dir(path)) {
		return
	}
	l.mutex.Lock()
	text, savedSize := l.text, l.savedSize
	l.savedSize = len(text)
	l.mutex.Unlock()
	var err error
	if savedSize < 0 {
		err = renameio.WriteFile(path, text, 0o600, renameio.WithTempDir(filepath.Dir(path)))
	} else if savedSize < len(text) {
		err = appendToFile(path, text[savedSize:])
	}
	if err != nil {
		l.mutex.Lock()
		l.savedSize = -1
		l.mutex.Unlock()
	}
}

func appendToFile(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.Write(data)
	return err
}
