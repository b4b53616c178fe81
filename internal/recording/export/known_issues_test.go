//go:build knownissues

package export

import (
	"path/filepath"
	"testing"
)

// Chromium ends the playback at the error that ffmpeg only reports.
func TestKnownIssueSeekIntoAnOpenGOPDecodesWithoutAnError(t *testing.T) {
	frames, _ := encodeClip(t, "96x64", "bframes=2:open-gop=1", 0)
	directory, manifest := extractArchive(t, buildArchive(t, frames))
	runTool(t, "ffmpeg", "-threads 1 -ss 1 -i", filepath.Join(directory, manifest.Cameras[0].Files[0].Name), "-f", "null", "-")
}
