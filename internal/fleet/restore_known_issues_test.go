//go:build knownissues

package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
)

// A node of 997b6b5 renames a camera without setting RenamedAt. After a rollback, the camera moves to another group.
func TestKnownIssueRenameByAnEarlierReleaseSurvivesARollback(t *testing.T) {
	newEntry := func(camera Camera, revision control.Revision) control.Entry {
		op := camera.newPutOp()
		return control.Entry{Key: op.Key, Value: op.Value, Revision: revision}
	}
	original := Camera{ID: 7, Name: "Plow 3", Group: "roads", CreatedAt: 10}
	renamed, moved := original, original
	renamed.Name = "Plow 4"
	moved.moveToGroup("parks", 30)
	value, err := AdoptLostEdits(newEntry(moved, 60), newEntry(renamed, 90), 50)
	require.NoError(t, err)
	require.Contains(t, string(value), renamed.Name)
}
