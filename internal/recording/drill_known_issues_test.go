//go:build knownissues

package recording

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/archive/bucket/buckettest"
	"example.com/fieldcam/internal/recording/retention"
)

func TestKnownIssueUndeclaredDrillChangesNoRuleOfALaterRestore(t *testing.T) {
	shared := &buckettest.Memory{}
	original, declaredDrill := startDeclaredDrill(t, shared)
	declaredDrill.stopNode(0)
	undeclaredDrill := startRestoredCluster(t, shared, retention.Rule{Group: "even", Period: 200 * 365 * day})
	undeclaredDrill.stopNode(0)
	expected := retention.Rule{Group: "even", Period: 100 * 365 * day}
	original.commitOps(retention.RuleSchema.PutOp(expected.Group, expected))
	original.waitForPolicyExchange()
	original.stopNode(0)
	original.stopNode(1)

	restored := startRestoredCluster(t, shared, expected)
	require.Equal(t, []retention.Rule{expected}, restored.nodes[0].ListRetention(), "retention rules after the restore")
}
