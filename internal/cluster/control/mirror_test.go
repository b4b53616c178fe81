package control

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// applyRandomUpdates writes or deletes one of 40 keys in each of count revisions.
func applyRandomUpdates(random *rand.Rand, mirror *Mirror, count int) {
	for range count {
		entry := Entry{Key: []string{"", "a/", "a/b/", "ab/"}[random.IntN(4)] + fmt.Sprint("a", random.IntN(10))}
		revision := mirror.Revision() + 1
		if random.IntN(3) > 0 {
			entry.Value, entry.Revision = fmt.Append(nil, random.Int()), revision
		}
		mirror.Apply(Update{Revision: revision, Entries: []Entry{entry}})
	}
}

func TestSnapshotHasExactlyTheKeysOfItsPrefix(t *testing.T) {
	mirror := NewMirror()
	applyRandomUpdates(rand.New(rand.NewPCG(1, 0)), mirror, 200)
	for _, prefix := range []string{"a", "a1", "a/", "a/b", "a/b/", "ab", "ab/a"} {
		expected := slices.DeleteFunc(mirror.Snapshot("").Entries, func(entry Entry) bool { return !strings.HasPrefix(entry.Key, prefix) })
		require.NotEmpty(t, expected, prefix)
		require.Equal(t, expected, mirror.Snapshot(prefix).Entries, prefix)
	}
}

func TestTrackedChangesAndDeltasReproduceTheMirror(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 0))
	source, byTracker, byDelta := NewMirror(), NewMirror(), NewMirror()
	tracker := source.NewTracker()
	for round := range 100 {
		applyRandomUpdates(random, source, 1+random.IntN(20))
		changes, isComplete := tracker.Take(false)
		require.Equal(t, round == 0, isComplete)
		byTracker.Apply(changes)

		delta := NewDelta(source.Collect(""), byDelta.Revision())
		require.LessOrEqual(t, len(delta.Entries), len(changes.Entries))
		snapshot, isComplete := delta.Expand(byDelta.Collect("").Entries)
		require.True(t, isComplete)
		byDelta.Replace(snapshot)
		require.Equal(t, source.Snapshot(""), byTracker.Snapshot(""))
		require.Equal(t, source.Snapshot(""), byDelta.Snapshot(""))
	}
}

func TestDeltaOfAnotherHistoryDoesNotExpand(t *testing.T) {
	entry := Entry{Key: "hold", Value: []byte("1"), Revision: 2}
	delta := NewDelta(Update{Revision: 3, Entries: []Entry{entry}}, 2)
	for _, known := range []Entry{{"hold", []byte("2"), 2}, {"hold", []byte("1"), 1}, {"other", []byte("1"), 2}} {
		_, isComplete := delta.Expand([]Entry{known})
		require.False(t, isComplete, "%+v", known)
	}
}

func TestTrackerThatIsNotReadStaysBounded(t *testing.T) {
	mirror := NewMirror()
	tracker := mirror.NewTracker()
	tracker.Take(false)
	for index := range Revision(2 * minTrackedKeys) {
		mirror.Apply(Update{Revision: index + 1, Entries: []Entry{{Key: fmt.Sprint(index)}}})
		require.LessOrEqual(t, len(tracker.keys), minTrackedKeys)
	}
	_, isComplete := tracker.Take(false)
	require.True(t, isComplete)
}
