package diagnosis

import (
	"bytes"
	"path/filepath"
)

// ReadCrashSummary returns the first line of the crash that ended the latest run in directory, or "".
func ReadCrashSummary(directory string) string {
	line, _, _ := bytes.Cut(bytes.TrimSpace(readStart(filepath.Join(directory, crashFileName), maxCrashSize)), []byte("\n"))
	return string(Redact(line))
}
