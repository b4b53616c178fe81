// Package gpsd reads position and time from gpsd's JSON protocol. Watch runs on its caller's
// goroutine. The package imports only media.
package gpsd

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"math"
	"net"
	"slices"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

const (
	watchCommand   = `?WATCH={"enable":true,"json":true};` + "\n"
	reconnectDelay = time.Second
	// readTimeout also covers a receiver that sends nothing, for which reconnecting does no harm.
	readTimeout = 30 * time.Second
	// minFixInterval thins a 10 Hz receiver to one fix a second, with room for jitter at 1 Hz.
	minFixInterval = 950 * time.Millisecond
	// minFixMode is the TPV mode of a two-dimensional fix.
	minFixMode = 2
)

// unmeasuredStatuses are the TPV statuses of a position that no satellite measurement supports: dead reckoning alone,
// a surveyed or manually entered position, and simulation. gpsd reports them with the mode of a fix.
var unmeasuredStatuses = []int{5, 7, 8}

// Fix is one position with the UTC time at which it was measured.
type Fix struct {
	media.Position
	Time time.Time
}

// Watch passes about one current fix a second to emit until ctx ends. It reconnects whenever gpsd is away.
func Watch(ctx context.Context, address string, logger *slog.Logger, emit func(Fix)) {
	var delays delayFilter
	for start, shouldLog := time.Now(), true; ; {
		err := readFixes(ctx, address, func(fix Fix) {
			if shouldLog = true; delays.addFix(time.Since(start), fix.Time) {
				emit(fix)
			}
		})
		if shouldLog && ctx.Err() == nil {
			logger.Warn("gpsd is unavailable; no position is recorded until it returns", "address", address, "error", err)
			shouldLog = false
		}
		if wait.Sleep(ctx, reconnectDelay) != nil {
			return
		}
	}
}

func readFixes(ctx context.Context, address string, emit func(Fix)) error {
	connection, err := (&net.Dialer{Timeout: readTimeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	if _, err := io.WriteString(connection, watchCommand); err != nil {
		return err
	}
	var previous time.Time
	for lines := bufio.NewScanner(connection); ; {
		if err := connection.SetReadDeadline(time.Now().Add(readTimeout)); err != nil || !lines.Scan() {
			return cmp.Or(err, lines.Err(), io.EOF)
		}
		if fix, ok := parseFix(lines.Bytes()); ok && fix.Time.Sub(previous).Abs() >= minFixInterval {
			previous = fix.Time
			emit(fix)
		}
	}
}

// parseFix decodes a TPV report that has a measured position and a time. gpsd omits the fields that it lacks.
func parseFix(line []byte) (Fix, bool) {
	report := struct {
		Class     string    `json:"class"`
		Mode      int       `json:"mode"`
		Status    int       `json:"status"`
		Time      time.Time `json:"time"`
		Latitude  float64   `json:"lat"`
		Longitude float64   `json:"lon"`
		Speed     float64   `json:"speed"`
		Track     float64   `json:"track"`
	}{Latitude: math.Inf(1), Longitude: math.Inf(1)}
	if json.Unmarshal(line, &report) != nil || report.Class != "TPV" || report.Mode < minFixMode || report.Time.IsZero() ||
		slices.Contains(unmeasuredStatuses, report.Status) || math.Abs(report.Latitude) > 90 || math.Abs(report.Longitude) > 180 {
		return Fix{}, false
	}
	heading := math.Mod(math.Mod(report.Track, 360)+360, 360)
	return Fix{media.Position{Latitude: report.Latitude, Longitude: report.Longitude, Speed: max(report.Speed, 0), Heading: heading}, report.Time}, true
}
