package spool

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
)

const testDirectory = "spool"

// plainCipher leaves payloads readable. The core's tests cover encryption.
type plainCipher struct{}

func (plainCipher) WrappedKey() []byte                        { return []byte("wrapped key") }
func (plainCipher) Decrypt(ciphertext []byte) ([]byte, error) { return ciphertext, nil }
func (plainCipher) Encrypt(buffer []byte, _ uint64, plaintext []byte) []byte {
	return append(buffer, plaintext...)
}

// fixture numbers the frames of all runs from 0, in their payloads.
type fixture struct {
	*Spool
	t           require.TestingT
	disk        *vfs.MemFS
	settings    Config
	injectError func(errorfs.Op) error
	clock       media.Instant
	payloadSize int
	limit       int64
	frameCount  int
}

func newFixture(t require.TestingT) *fixture {
	return &fixture{t: t, disk: vfs.NewCrashableMem(), payloadSize: 8000, settings: Config{Directory: testDirectory, Camera: "camera 1", Cipher: plainCipher{}}}
}

func newOpenFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.startRun()
	return f
}

func (f *fixture) tryStartRun() (err error) {
	f.settings.Run++
	f.settings.Budget = NewBudget(f.limit)
	f.settings.NewID++
	f.settings.FS = errorfs.Wrap(f.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if f.injectError == nil {
			return nil
		}
		return f.injectError(operation)
	}))
	f.Spool, err = Open(f.settings)
	return err
}

// startRun abandons the previous run and binds the new one.
func (f *fixture) startRun() {
	require.NoError(f.t, f.tryStartRun())
	f.Bind(media.Incarnation(f.settings.Run), [media.SeriesCount]uint32{})
	f.Poll(f.clock)
}

func (f *fixture) buildPayload(number int) []byte {
	return bytes.Repeat(binary.BigEndian.AppendUint32(nil, uint32(number)), f.payloadSize/4)
}

func (f *fixture) appendFrames(count int) {
	for range count {
		_, err := f.Append(media.Frame{CaptureTime: media.Timestamp(f.frameCount + 1), Payload: f.buildPayload(f.frameCount)})
		require.NoError(f.t, err)
		f.frameCount++
		f.advanceTime(40 * time.Millisecond)
	}
}

func (f *fixture) advanceTime(duration time.Duration) {
	f.clock = f.clock.Add(duration)
	f.Poll(f.clock)
}

// uploadFrames reads and acknowledges at most limit frames, and returns their numbers.
func (f *fixture) uploadFrames(limit int) []int {
	var numbers []int
	for attempt := 0; len(f.Sendable()) > 0 && len(numbers) < limit; attempt++ {
		require.LessOrEqual(f.t, attempt, 2*f.frameCount, "a sendable frame cannot be read")
		numbers = f.tryUploadFrame(numbers, f.Sendable()[0].Start)
	}
	return numbers
}

// tryUploadFrame acknowledges a frame that can be read now, and appends its number to numbers.
func (f *fixture) tryUploadFrame(numbers []int, sequence media.Sequence) []int {
	frame, _, ok := f.Read(sequence)
	if !ok {
		return numbers
	}
	number := int(binary.BigEndian.Uint32(frame.Payload))
	require.True(f.t, bytes.Equal(f.buildPayload(number), frame.Payload), "frame %d is corrupt", number)
	f.Acknowledge(sequence.ToRange(), func(media.RunID, uint32, media.Sequence) {})
	f.Poll(f.clock)
	return append(numbers, number)
}

func (f *fixture) uploadAll() []int { return f.uploadFrames(f.frameCount * 2) }

func (f *fixture) listSegments() []string {
	names, err := f.disk.List(testDirectory)
	require.NoError(f.t, err)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, "-") })
}

func (f *fixture) editFile(name string, edit func([]byte) []byte) {
	path := f.disk.PathJoin(testDirectory, name)
	file, err := f.disk.Open(path)
	require.NoError(f.t, err)
	data, err := io.ReadAll(file)
	require.NoError(f.t, err)
	file, err = f.disk.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(f.t, err)
	_, err = file.Write(edit(data))
	require.NoError(f.t, err)
}

func (f *fixture) flipBit(name string, offset int) {
	f.editFile(name, func(data []byte) []byte {
		data[offset%len(data)] ^= 1 << (offset % 8)
		return data
	})
}

func listNumbers(first, end int) []int {
	var numbers []int
	for number := first; number < end; number++ {
		numbers = append(numbers, number)
	}
	return numbers
}
