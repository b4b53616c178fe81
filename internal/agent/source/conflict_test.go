package source

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestSourcesThatShareAnInputAreRefused(t *testing.T) {
	pipe := filepath.Join(t.TempDir(), "pipe")
	require.NoError(t, unix.Mkfifo(pipe, 0o600))
	for _, test := range []struct{ first, second, expected string }{
		{"-", "-", "same input"},
		{pipe, filepath.Dir(pipe) + "/./pipe", "same input"},
		{"rtsp://admin:secret@127.0.0.1/main", "rtsp://127.0.0.1:554/main/", "same input"},
		{"rtsp://127.0.0.1/video?channel=1", "rtsp://127.0.0.1/video?channel=2", ""},
		{"srt://127.0.0.1:9000?latency=200", "srt://127.0.0.1:9000", "same input"},
		{"srt://127.0.0.1:9000?streamid=front", "srt://127.0.0.1:9000?streamid=rear", ""},
		{"rtmp://:1935/live/secret", "rtmp://0.0.0.0/live/secret", "same input"},
		{"rtmp://:1935/live/front", "rtmp://0.0.0.0/live/rear", ""},
		{"rtmp://:1935/live/secret", "rtmp://:1935", "TCP port 1935"},
		{"rtmp://:1935/live/front", "rtmp://127.0.0.1/live/rear", "TCP port 1935"},
		{"udp://239.1.1.1:5000", "udp://@239.1.1.1:5000", "same input"},
		{"udp://239.1.1.1:5000", "udp://239.1.1.2:5000", ""},
		{"udp://127.0.0.1:5000", "srt://:5000", "UDP port 5000"},
		{"udp://127.0.0.1:5000", "udp://127.0.0.2:5000", ""},
		{"udp://:1935", "rtmp://:1935", ""},
		{"conflict_test.go", "conflict_test.go", ""},
		{"", "", ""},
	} {
		err := CheckConflicts([]Use{{"front", "source", test.first}, {"rear", "source", test.second}})
		if test.expected == "" {
			assert.NoError(t, err, test)
		} else if assert.ErrorContains(t, err, test.expected, test) {
			assert.Regexp(t, `"front".*"rear"`, err)
			assert.NotContains(t, err.Error(), "secret")
		}
	}
}
