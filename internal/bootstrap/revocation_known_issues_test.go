//go:build knownissues

package bootstrap

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/wire"
)

func TestKnownIssueApprovalAfterARollbackCoversALostRevocation(t *testing.T) {
	merged := mergeEditsAcrossARollback(t, record.New(1, wire.PublicKey{1}), record.Revoke(10),
		record.Revoke(20), record.RotateKey(30, wire.PublicKey{2}), record.ApproveWithheld)
	require.NotEmpty(t, merged.Withheld)
}
