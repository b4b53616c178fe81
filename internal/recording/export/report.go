package export

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	_ "embed"
	"encoding/hex"
	"fmt"
	"html/template"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"example.com/fieldcam/internal/media"
)

const reportName = "report.html"

//go:embed report.html.tmpl
var reportSource string

var reportTemplate = template.Must(template.New(reportName).Funcs(template.FuncMap{
	"describeGap":        describeGap,
	"describeTrack":      func(track media.Track) string { return trackDescriptions[track] },
	"escapeBidiControls": EscapeBidiControls,
	"formatDuration":     formatDuration,
	"formatFingerprint":  FormatFingerprint,
	"formatInteger":      humanize.Comma,
}).Parse(reportSource))

var trackDescriptions = map[media.Track]string{
	media.TrackVideo:    "Full-quality video",
	media.TrackLowVideo: "Low-quality video",
	media.TrackAudio:    "Sound",
	media.TrackPosition: "GPS positions",
	media.TrackEvent:    "Alerts, bookmarks and dispatchers' speech",
	media.TrackSpeech:   "Speech of a dispatcher",
}

var gapDescriptions = map[string]string{
	StateNotUploaded:   "The camera had not uploaded this time yet. A later export may contain it.",
	StateUndecodable:   "Recorded, but damaged or incomplete, so it cannot be played.",
	stateNeverCaptured: "The camera did not record this.",
	stateUnknown:       "There is no recording, and the reason is not known.",
	"never_connected":  "The camera had never connected.",
	stateFuture:        "This time was still in the future at the export.",
	"low_rate":         "Only low-quality video exists.",
	"lost":             "Recorded, but lost. It cannot be recovered.",
	"expired":          "Deleted at the end of its retention period.",
	stateUnavailable:   "Storage that may hold this did not answer during the export. A later export may contain it.",
}

// stateFuture occurs only in the report.
const stateFuture = "future"

func describeGap(gap Gap) string { return cmp.Or(gapDescriptions[gap.State], gap.State) }

// bidiControlPattern matches the invisible characters that override the order of text or end a bdi element's isolation.
var bidiControlPattern = regexp.MustCompile(`[\x{202A}-\x{202E}\x{2066}-\x{2069}]`)

// EscapeBidiControls writes each character that would reorder the displayed text as its code point.
func EscapeBidiControls(text string) string {
	return bidiControlPattern.ReplaceAllStringFunc(text, func(match string) string { return fmt.Sprintf("%U", []rune(match)) })
}

// formatDuration writes the length of times, as in "1 h 5 min 2.5 s".
func formatDuration(times media.TimeRange) string {
	duration, text := max(times.End.Sub(times.Start).Round(time.Millisecond), time.Millisecond), ""
	if hours := duration / time.Hour; hours > 0 {
		text += fmt.Sprintf("%d h ", hours)
	}
	if minutes := duration % time.Hour / time.Minute; minutes > 0 {
		text += fmt.Sprintf("%d min ", minutes)
	}
	if milliseconds := (duration % time.Minute).Milliseconds(); milliseconds > 0 {
		text += fmt.Sprint(float64(milliseconds)/1000, " s")
	}
	return strings.TrimSpace(text)
}

// reportData is the input of reportTemplate.
type reportData struct {
	Manifest
	location *time.Location
}

// FormatTime includes the zone, which differs between the two sides of a daylight saving change.
func (r reportData) FormatTime(timestamp media.Timestamp) string {
	return timestamp.Time().In(r.location).Format("2006-01-02 15:04:05.000 MST")
}

// SplitFutureGaps returns gaps with the parts after the export as gaps of their own.
func (r reportData) SplitFutureGaps(gaps []Gap) (parts []Gap) {
	for _, gap := range gaps {
		past, future := gap, gap
		past.End, future.Start, future.State = min(gap.End, r.CreatedAt), max(gap.Start, r.CreatedAt), stateFuture
		parts = append(parts, past, future)
	}
	return slices.DeleteFunc(parts, func(part Gap) bool { return part.Start >= part.End })
}

// FormatOffset returns the offset of the zone from UTC at timestamp.
func (r reportData) FormatOffset(timestamp media.Timestamp) string {
	return "UTC" + timestamp.Time().In(r.location).Format("-07:00")
}

// writeReport adds the printable form of manifest to archive, and returns its entry for the manifest.
func writeReport(archive archiveWriter, manifest Manifest, location *time.Location) (*File, error) {
	output, err := archive.createFile(reportName)
	if err != nil {
		return nil, err
	}
	entry := File{Name: reportName, Track: media.TrackEvent, FirstCaptureTime: manifest.Range.Start, LastCaptureTime: manifest.Range.End}
	file := &fileWriter{entry, output, sha256.New()}
	buffered := bufio.NewWriterSize(file, 64<<10)
	if err := cmp.Or(reportTemplate.Execute(buffered, reportData{manifest, location}), buffered.Flush()); err != nil {
		return nil, fmt.Errorf("write %s: %w", reportName, err)
	}
	file.SHA256 = hex.EncodeToString(file.digest.Sum(nil))
	return &file.File, nil
}
