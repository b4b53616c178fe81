package member

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
)

func TestChangeLogKeepsABurstForAWhileAndAnswersInParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const updateCount = 100
		log, value := newChangeLog(0), make([]byte, 1<<20)
		for revision := range control.Revision(updateCount) {
			log.appendUpdates([]control.Update{{Revision: revision + 1, Entries: []control.Entry{{Key: "key", Value: value}}}})
		}
		_, isComplete, _ := log.listUpdates(0)
		require.False(t, isComplete)
		require.LessOrEqual(t, log.byteCount, maxChangeLogBytes)

		updates, isComplete, _ := log.listUpdates(updateCount / 2)
		require.True(t, isComplete)
		require.Len(t, updates, maxChangesBytes/len(value))
		require.EqualValues(t, updateCount/2+1, updates[0].Revision)

		time.Sleep(changeLogDuration)
		_, isComplete, _ = log.listUpdates(updateCount - 1)
		require.True(t, isComplete)
		require.LessOrEqual(t, log.byteCount, minChangeLogBytes)
	})
}
