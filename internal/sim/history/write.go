package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"example.com/fieldcam/internal/media"
)

// selectVersion returns the lowest version of docs/history.md whose rules apply to h.
func (h *History) selectVersion() int64 {
	for _, camera := range h.Cameras {
		for _, frames := range camera.Devices[0].Series {
			if slices.ContainsFunc(frames, func(frame Frame) bool { return frame.Track != media.TrackVideo }) {
				return 2
			}
		}
	}
	return 1
}

// Write creates directory and writes the history there as JSON Lines.
func (h *History) Write(directory string) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return fmt.Errorf("write history: %w", err)
	}
	for name, writeEvents := range map[string]func(*lineWriter){
		"run.jsonl":     h.writeRunEvents,
		"cameras.jsonl": h.writeCameraEvents,
		"viewers.jsonl": h.writeViewerEvents,
		"replays.jsonl": h.writeReplayEvents,

		"consoles.jsonl":  h.writeConsoleEvents,
		"timelines.jsonl": h.writeTimelineEvents,
	} {
		file, err := os.Create(filepath.Join(directory, name))
		if err == nil {
			writer := &lineWriter{output: bufio.NewWriterSize(file, 1<<20)}
			writeEvents(writer)
			err = errors.Join(writer.output.Flush(), file.Close())
		}
		if err != nil {
			return fmt.Errorf("write history: %w", err)
		}
	}
	return nil
}

// lineWriter builds one JSON object at a time. A large run has tens of millions of events, so it
// uses no reflection for numbers. bufio.Writer keeps the first write error until Flush.
type lineWriter struct {
	output *bufio.Writer
	line   []byte
}

func (w *lineWriter) beginEvent(eventType string) *lineWriter {
	w.line = append(append(append(w.line[:0], `{"type":"`...), eventType...), '"')
	return w
}

func (w *lineWriter) endEvent() { _, _ = w.output.Write(append(w.line, "}\n"...)) }

func (w *lineWriter) appendName(name string) []byte {
	return append(append(append(w.line, `,"`...), name...), `":`...)
}

func (w *lineWriter) addInteger(name string, value int64) *lineWriter {
	w.line = strconv.AppendInt(w.appendName(name), value, 10)
	return w
}

// addDecimalString adds a 64-bit value as a string, because a JSON number holds only 53 bits exactly.
func (w *lineWriter) addDecimalString(name string, value uint64) *lineWriter {
	w.line = append(strconv.AppendUint(append(w.appendName(name), '"'), value, 10), '"')
	return w
}

func (w *lineWriter) addBool(name string, value bool) *lineWriter {
	w.line = strconv.AppendBool(w.appendName(name), value)
	return w
}

func (w *lineWriter) addInstant(name string, value media.Instant) *lineWriter {
	if value == media.Never {
		return w.addValue(name, nil)
	}
	return w.addInteger(name, int64(value))
}

// addValue adds nil, a string, a finite number or a slice of integers, all of which json.Marshal accepts.
func (w *lineWriter) addValue(name string, value any) *lineWriter {
	encoded, _ := json.Marshal(value)
	w.line = append(w.appendName(name), encoded...)
	return w
}
