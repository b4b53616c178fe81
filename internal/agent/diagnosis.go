package agent

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"sync"
	"time"

	"example.com/fieldcam/internal/agent/control"
	"example.com/fieldcam/internal/agent/diagnosis"
	"example.com/fieldcam/internal/agent/upgrade"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// logCloseTimeout keeps a stalled disk from delaying the exit for the sake of the log.
const logCloseTimeout = time.Second

// supportReport is the answer of wire.MethodBuildReport.
type supportReport struct {
	Version   string         `json:"version"`
	StartedAt time.Time      `json:"started_at"`
	Status    control.Status `json:"status"`
	// Settings are those in effect, without secrets.
	Settings json.RawMessage  `json:"settings"`
	Device   diagnosis.Device `json:"device"`
}

// startDiagnosis copies the log for the cluster, and registers the methods for diagnosis and keys. Call it before the logger is
// used, and stop with the result of the run.
func (l *eventLoop) startDiagnosis() (stop func(error)) {
	log, startedAt := diagnosis.NewLog(), time.Now()
	copyLogger := slog.New(slog.NewTextHandler(log, nil))
	copyLogger.Info("the agent has started", "version", l.config.Version)
	l.config.Logger = slog.New(slog.NewMultiHandler(l.config.Logger.Handler(), copyLogger.Handler()))
	l.management.HandleMethod(wire.MethodPrepareKey, prepareKey)
	l.management.HandleMethod(wire.MethodConfirmKey, confirmKey)
	l.management.HandleMethod(wire.MethodReadLog, func(ctx context.Context, c *camera, argument []byte) ([]byte, error) {
		var name string
		if err := c.callWithCore(ctx, func(media.Instant) error {
			name = c.config.Name
			return nil
		}); err != nil {
			return nil, err
		}
		lineCount, _ := strconv.Atoi(string(argument))
		return compressAnswer(log.ReadLines(name, lineCount))
	})
	l.management.HandleMethod(wire.MethodBuildReport, func(ctx context.Context, c *camera, _ []byte) ([]byte, error) {
		return c.buildSupportReport(ctx, startedAt)
	})

	ctx, cancel := context.WithCancel(context.Background())
	saved := make(chan struct{})
	isPersisting := false
	// An upload may share the directory with a running agent. Any other run has it alone once its spools are locked.
	if directory := l.config.SpoolDirectory; !l.config.UploadOnly {
		l.management.onStart = func() {
			isPersisting = true
			go func() { // stop waits for it
				defer close(saved)
				log.Persist(ctx, directory)
			}()
		}
	}
	return func(err error) {
		if err != nil && !errors.Is(err, upgrade.ErrSwitch) {
			copyLogger.Error("the agent has failed", "error", err)
		}
		if cancel(); isPersisting {
			select {
			case <-saved:
			case <-time.After(logCloseTimeout):
			}
		}
	}
}

func (c *camera) buildSupportReport(ctx context.Context, startedAt time.Time) ([]byte, error) {
	report := &supportReport{Version: c.loop.config.Version, StartedAt: startedAt}
	if err := c.callWithCore(ctx, func(now media.Instant) error {
		report.Status = c.buildStatus(now)
		report.Status.Alerts, report.Status.Speaker = nil, "" // They name people, and the report may leave the agency.
		return nil
	}); err != nil {
		return nil, err
	}
	var err error
	if report.Settings, err = c.loop.remote.listSettings(ctx, c, nil); err != nil {
		return nil, err
	}
	report.Device = diagnosis.DescribeDevice(c.spoolDirectory)
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(report); err != nil {
		return nil, fmt.Errorf("encode the report: %w", err)
	}
	return compressAnswer(diagnosis.Redact(text.Bytes()))
}

// compressionMutex limits the memory of compression to that of one compressor, about 1 MB.
var compressionMutex sync.Mutex

func compressAnswer(data []byte) ([]byte, error) {
	compressionMutex.Lock()
	defer compressionMutex.Unlock()
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write(data)
	err = errors.Join(err, writer.Close())
	return compressed.Bytes(), err
}
