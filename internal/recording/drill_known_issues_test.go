//go:build knownissues

package recording

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/archive/bucket/buckettest"
)

func TestKnownIssueUndeclaredDrillChangesNoRuleOfALaterRestore(t *testing.T) {
	shared := &buckettest.Memory{}
	original, declaredDrill := startDeclaredDrill(t, shared)
	declaredDrill.stopNode(0)
	undeclaredDrill := startRestoredCluster(t, shared, RetentionRule{"even", 200 * 365 * day})
	undeclaredDrill.stopNode(0)
	expected := RetentionRule{"even", 100 * 365 * day}
	original.commitOps(ruleSchema.PutOp(expected.Group, expected))
	original.waitForPolicyExchange()
	original.stopNode(0)
	original.stopNode(1)

	restored := startRestoredCluster(t, shared, expected)
	require.Equal(t, []RetentionRule{expected}, restored.nodes[0].ListRetention(), "retention rules after the restore")
}
