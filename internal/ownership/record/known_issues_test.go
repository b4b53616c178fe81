//go:build knownissues

package record

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/wire"
)

func TestKnownIssueDeviceThatWasReplacedUnder8e56d09IsUnknown(t *testing.T) {
	r := New(1, wire.PublicKey{1})
	r.AddSpool(1)
	r.AddSpool(2)
	_, err := ApproveSpool(2)(r)
	require.NoError(t, err)
	r.HasReplacedSpool, r.ApprovalRevision = false, 0 // 8e56d09 stored neither.
	require.NotZero(t, r.GetSharedKeyEnd())
}
