package diagnosis

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// persistOnce saves what log has.
func persistOnce(log *Log, directory string) {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	log.Persist(ctx, directory)
}

func TestLogReturnsItsLastLines(t *testing.T) {
	log := NewLog()
	assert.Empty(t, log.ReadLines("", 0))
	fmt.Fprint(log, "a\n\nb\nc\n")
	for lineCount, expected := range map[int]string{0: "a\n\nb\nc\n", 1: "c\n", 3: "\nb\nc\n", 9: "a\n\nb\nc\n"} {
		assert.Equal(t, expected, string(log.ReadLines("", lineCount)))
	}
}

func TestLogOfACameraLacksTheLinesOfOthers(t *testing.T) {
	log := NewLog()
	logger := slog.New(slog.NewTextHandler(log, nil))
	logger.Info("shared line with name=cabin")
	for _, name := range []string{"front", "front left", "cabin"} {
		logger.With("name", name).Info(`a "quoted" message`, "own", name)
	}
	assert.Regexp(t, `^.*shared line.*\n.*own=front\n$`, string(log.ReadLines("front", 0)))
	assert.Regexp(t, `^.*own="front left"\n$`, string(log.ReadLines("front left", 1)))
}

func TestLogStaysWithinItsLimitAcrossRuns(t *testing.T) {
	directory, lineCount := t.TempDir(), 0
	for range 3 {
		log := NewLog()
		persistOnce(log, directory)
		for range 40_000 {
			if lineCount++; lineCount%1000 == 0 {
				log.saveLines(filepath.Join(directory, logFileName))
			}
			fmt.Fprintf(log, "line %015d\n", lineCount)
		}
		log.saveLines(filepath.Join(directory, logFileName))
		info, err := os.Stat(filepath.Join(directory, logFileName))
		require.NoError(t, err)
		require.LessOrEqual(t, info.Size(), int64(2*maxLogSize))
	}
	log := NewLog()
	persistOnce(log, directory)
	text := string(log.ReadLines("", 0))
	require.InDelta(t, maxLogSize, len(text), 30)
	lines := strings.Split(strings.TrimSpace(text), "\n")
	for index, line := range lines {
		require.Equal(t, fmt.Sprintf("line %015d", lineCount-len(lines)+1+index), line)
	}
}

func TestNextRunHasTheLinesOfTheLauncher(t *testing.T) {
	directory, first, second := t.TempDir(), NewLog(), NewLog()
	fmt.Fprintln(first, "first run")
	persistOnce(first, directory)
	fmt.Fprintln(SavedLog(directory), "launcher")
	fmt.Fprintln(second, "second run")
	persistOnce(second, directory)
	assert.Equal(t, "first run\nlauncher\nsecond run\n", string(second.ReadLines("", 0)))
}

func TestLogWorksWithoutItsDiskAndCatchesUp(t *testing.T) {
	directory, log := filepath.Join(t.TempDir(), "absent"), NewLog()
	fmt.Fprintln(log, "first")
	persistOnce(log, directory)
	require.Equal(t, "first\n", string(log.ReadLines("", 0)))
	require.NoError(t, os.Mkdir(directory, 0o700))
	fmt.Fprintln(log, "second")
	log.saveLines(filepath.Join(directory, logFileName))
	assert.Equal(t, "first\nsecond\n", string(readStart(filepath.Join(directory, logFileName), 100)))
}

func TestCrashIsLoggedOnceWithoutArguments(t *testing.T) {
	directory := t.TempDir()
	crash := "panic: nil map\n\ngoroutine 1 [running]:\nmain.(*camera).useKey({0x12, 0x34, ...}, 0xc000012345?)\n\t/src/main.go:9 +0x1d\n"
	require.NoError(t, os.WriteFile(filepath.Join(directory, crashFileName), []byte(crash), 0o600))
	for range 2 {
		log := NewLog()
		persistOnce(log, directory)
		assert.Equal(t, "The agent crashed:\npanic: nil map\n\ngoroutine 1 [running]:\nmain.(*camera).useKey(...)\n\t/src/main.go:9 +0x1d\n", string(log.ReadLines("", 0)))
	}
}

func TestRedactRemovesKeysAndAllButTheHostOfURLs(t *testing.T) {
	for text, expected := range map[string]string{
		`error="dial rtsp://admin:p@ss/word@10.0.0.1:554/a?b=c failed" next=1`: `error="dial rtsp://10.0.0.1:554 failed" next=1`,
		`source=srt://[::1]:9000?passphrase=secret`:                            `source=srt://[::1]:9000`,
		`rtmp://host/live/secret rtsp://other`:                                 `rtmp://host rtsp://other`,
		`key="fieldcam1_AbC-d_9" user=a@b`:                                     `key="[stream key]" user=a@b`,
	} {
		assert.Equal(t, expected, string(Redact([]byte(text))))
	}
}

func FuzzRedactKeepsJSONValid(f *testing.F) {
	for _, text := range []string{`open "rtsp://a:b@host/c\d": failed`, "rtsp://host\nnext", `rtsp://host/\`, "\tx://a/b", "\x01a://b"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		encoded, err := json.MarshalIndent(map[string]string{"a": text, "b": "c@d"}, "", " ")
		require.NoError(t, err)
		require.True(t, json.Valid(Redact(encoded)), "%s", Redact(encoded))
	})
}
