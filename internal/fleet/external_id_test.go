package fleet

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/control/controltest"
)

func TestExternalIDIsUniqueAndFollowsImportsAndEdits(t *testing.T) {
	registry, scope := newRegistry(t, controltest.NewStore()), groupScope(DefaultGroup)
	importFile := func(text string) ([]Change, error) {
		sheet, err := ParseCSV([]byte(text))
		require.NoError(t, err)
		require.Empty(t, sheet.IgnoredColumns)
		return registry.Import(t.Context(), sheet.Entries, ImportOptions{Scope: scope, UpdateExisting: true})
	}
	listProblems := func(text string) (problems []string) {
		_, err := importFile(text)
		var refusal *apierror.Error
		require.ErrorAs(t, err, &refusal)
		for _, row := range refusal.Rows {
			problems = append(problems, row.Message)
		}
		return problems
	}
	_, err := importFile("External ID;Name\n 007 ;A\n;B\n;C\n")
	require.NoError(t, err)
	assert.Equal(t, "A", registry.FindByExternalID("007").Name)
	assert.Nil(t, registry.FindByExternalID(""))

	assert.Equal(t, []string{`external_id "007" is already in use by camera "A"`, `external_id "x" is also in row 3`, "external_id has 101 characters, more than the limit of 100"},
		listProblems("name,external_id\nB,007\nC,x\nD,x\nE,"+strings.Repeat("1", 101)+"\n"))
	changes, err := importFile("name,external_id\nA,\nB,008\nC,\n")
	require.NoError(t, err)
	require.Len(t, changes, 1, "an empty cell changes nothing")
	assert.NotEqual(t, ComputeDigest(changes), ComputeDigest([]Change{{Camera: Camera{Name: "B", Group: DefaultGroup}, OldGroup: DefaultGroup}}))

	_, err = registry.EditCamera(t.Context(), 3, "", "", new("008"), scope)
	assert.True(t, apierror.HasCode(err, apierror.Conflict), err)
	_, err = registry.EditCamera(t.Context(), 2, "", "", new(""), scope)
	require.NoError(t, err)
	_, err = registry.EditCamera(t.Context(), 3, "Renamed", "", new("008"), scope)
	require.NoError(t, err)
	assert.Equal(t, "Renamed", registry.FindByExternalID("008").Name)

	_, err = registry.EditCamera(t.Context(), 2, "", "", new("  008"), scope)
	require.NoError(t, err)
	assert.Equal(t, "B", registry.FindByExternalID("  008").Name)
	_, err = registry.EditCamera(t.Context(), 2, "", "", new(" "), scope)
	require.ErrorContains(t, err, "only white space")
	_, err = registry.Import(t.Context(), []Entry{{Row: 1, Name: "F", Group: "fire", ExternalID: "008"}}, ImportOptions{Scope: groupScope("fire")})
	require.ErrorContains(t, err, "already in use")
	assert.NotContains(t, err.Error(), "Renamed", "the camera is outside the caller's groups")
}
