//go:build knownissues

package source

import (
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestKnownIssueNamedPipeThatIsCreatedAfterTheStartIsRead(t *testing.T) {
	_, clip := encodeClip(t, "clip.ts", "-c:v libx264")
	path := filepath.Join(t.TempDir(), "pipe")
	createPipe := sync.OnceFunc(func() {
		assert.NoError(t, unix.Mkfifo(path, 0o600))
		pipe, err := os.OpenFile(path, os.O_RDWR, 0)
		assert.NoError(t, err)
		t.Cleanup(func() { pipe.Close() })
		_, err = pipe.Write(clip)
		assert.NoError(t, err)
	})
	frames, _, err := collectFrames(t, Config{Location: path, OnError: func(error) { createPipe() }}, 5)
	require.NoError(t, err)
	require.Len(t, frames, 5)
}
