package statedir

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
)

type journalFixture struct {
	t         testing.TB
	directory *Directory
	mirror    *control.Mirror
	tracker   *control.Tracker
}

func newJournalFixture(t testing.TB) *journalFixture {
	directory, err := Open(t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, directory.Close()) })
	mirror := control.NewMirror()
	return &journalFixture{t, directory, mirror, mirror.NewTracker()}
}

// saveChange writes count keys from firstIndex on, or deletes them if valueSize is 0, and returns the file's content.
func (f *journalFixture) saveChange(firstIndex, count, valueSize int) []byte {
	update := control.Update{Revision: f.mirror.Revision() + 1}
	for index := range count {
		entry := control.Entry{Key: fmt.Sprint("key/", firstIndex+index)}
		if valueSize > 0 {
			entry.Value, entry.Revision = bytes.Repeat([]byte{byte(update.Revision)}, valueSize), update.Revision
		}
		update.Entries = append(update.Entries, entry)
	}
	f.mirror.Apply(update)
	_, err := f.directory.SaveState(State{Node: 3}, f.tracker)
	require.NoError(f.t, err)
	content, err := os.ReadFile(f.directory.state.path)
	require.NoError(f.t, err)
	return content
}

func sortSnapshot(snapshot control.Update) control.Update {
	mirror := control.NewMirror()
	mirror.Replace(snapshot)
	return mirror.Snapshot("")
}

func (f *journalFixture) requireCurrentState() {
	state, err := ReadState(f.directory.Path())
	require.NoError(f.t, err)
	require.Len(f.t, state.Snapshot.Entries, len(f.mirror.Collect("").Entries))
	require.Equal(f.t, f.mirror.Snapshot(""), sortSnapshot(state.Snapshot))
}

func TestSaveAppendsOnlyTheChangeAndKeepsTheFileBounded(t *testing.T) {
	f := newJournalFixture(t)
	const entryCount = 4096 // The journal then has several records, and exceeds minJournalBytes.
	first := f.saveChange(0, 2*entryCount+1, 50)
	second := f.saveChange(5, 2, 0)
	require.True(t, bytes.HasPrefix(second, first))
	require.Less(t, len(second)-len(first), 300)
	f.requireCurrentState()
	for range 12 {
		require.Less(t, len(f.saveChange(0, entryCount+1, 50)), 3*len(first))
	}
	f.requireCurrentState()
}

func TestSaveRewritesAFileThatWasDeletedOrTruncated(t *testing.T) {
	f := newJournalFixture(t)
	f.saveChange(0, 3, 10)
	require.NoError(t, os.Truncate(f.directory.state.path, int64(len(f.saveChange(1, 1, 0))-1)))
	f.saveChange(3, 1, 10)
	f.requireCurrentState()
	require.NoError(t, os.Remove(f.directory.state.path))
	f.saveChange(4, 1, 10)
	f.requireCurrentState()
}

func TestDamagedJournalGivesAnErrorOrAWholeEarlierState(t *testing.T) {
	f := newJournalFixture(t)
	var content []byte
	var sizes []int
	var states []control.Update
	for index := range 4 {
		content = f.saveChange(index, 2, index%3)
		sizes, states = append(sizes, len(content)), append(states, f.mirror.Snapshot(""))
	}
	for offset := range content {
		flipped := bytes.Clone(content)
		flipped[offset] ^= 1 << (offset % 8)
		for _, damaged := range [][]byte{flipped, content[:offset]} {
			state, err := decodeState(damaged)
			if offset < sizes[0] {
				require.Error(t, err, "offset %d", offset)
				continue
			}
			require.NoError(t, err, "offset %d", offset)
			index := state.Snapshot.Revision - 1
			require.True(t, sizes[index] <= offset && offset < sizes[index+1], "offset %d", offset)
			require.Equal(t, states[index], sortSnapshot(state.Snapshot))
		}
	}
}

func TestCopyOfAnEarlierReleaseIsReadAndReplacedByAnEncryptedJournal(t *testing.T) {
	codec, err := NewCopyCodec([]byte("secret"))
	require.NoError(t, err)
	dataDirectory, saved := t.TempDir(), testState.Snapshot
	path := filepath.Join(dataDirectory, codec.fileName)
	data, err := encodeFile(struct {
		control.Update
		InUseAt int64
	}{saved, 7})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, codec.aead.Seal(nil, nil, data, nil), 0o600))
	writer := codec.NewWriter(dataDirectory)
	for range 3 {
		read, err := codec.Read(dataDirectory)
		require.NoError(t, err)
		require.Equal(t, saved, read)
		saved.Revision++
		require.NoError(t, writer.Save(func(needsAll bool) (control.Update, bool, error) { return saved, needsAll, nil }))
	}
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NotContains(t, string(content), "value")
}

func FuzzDecodeJournal(f *testing.F) {
	fixture := newJournalFixture(f)
	fixture.saveChange(0, 2, 3)
	f.Add(fixture.saveChange(1, 1, 0)[len(journalHeader):])
	f.Fuzz(func(t *testing.T, data []byte) {
		if record, err := decodeJournal(data, nil); err == nil {
			require.False(t, record.HasMore)
		}
	})
}
