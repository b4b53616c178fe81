//go:build knownissues

package fleet

import (
	"cmp"
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/control/controltest"
)

// overloadedStore applies each commit, and answers after the caller's timeout.
type overloadedStore struct{ control.Store }

func (s overloadedStore) Commit(ctx context.Context, ops ...control.Op) (control.Revision, error) {
	_, err := s.Store.Commit(ctx, ops...)
	return 0, cmp.Or(err, control.ErrUnavailable)
}

func TestKnownIssueImportWhoseCommitTimesOutReportsItsOutcome(t *testing.T) {
	registry := newRegistry(t, overloadedStore{controltest.NewStore()})
	changes, _ := registry.Import(t.Context(), newEntries("214/patrol"), importOptions)
	require.Len(t, changes, len(registry.ListCameras()))
}
