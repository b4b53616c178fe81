//go:build knownissues

package export

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Chromium ends the playback at the error that ffmpeg only reports.
func TestKnownIssueExportFromInsideAnOpenGOPDecodesWithoutAnError(t *testing.T) {
	frames, _ := encodeClip(t, "96x64", "bframes=2:b-adapt=0:open-gop=1", 0)
	_, pictures := exportAndDecode(t, frames[1:])
	require.NotEmpty(t, pictures)
}
