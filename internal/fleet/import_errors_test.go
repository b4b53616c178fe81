package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control/controltest"
)

func TestImportSaysThatItsListOfInvalidRowsIsIncomplete(t *testing.T) {
	entries := make([]Entry, maxReportedRowErrors+1)
	for index := range entries {
		entries[index].Problem = "malformed"
	}
	_, err := newRegistry(t, controltest.NewStore()).planImport(entries, ImportOptions{})
	require.ErrorContains(t, err, "only the first 1000 are listed")
}
