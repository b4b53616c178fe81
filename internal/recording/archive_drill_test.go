package recording

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/archive/bucket/buckettest"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/recording/footage"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/restore"
	"example.com/fieldcam/internal/store/storetest"
)

// quarantineKey is the control key that makes a testCluster a drill, which is a restore in quarantine.
const quarantineKey = "test/drill"

func (c *testCluster) waitForPolicyExchange() {
	c.waitUntil("the policy is exchanged", func() bool { return c.nodes[0].ExchangePolicy(c.t.Context()) == nil })
}

// startRestoredCluster returns one node that was restored with rule, and has exchanged policies with shared.
func startRestoredCluster(t *testing.T, shared *buckettest.Memory, rule retention.Rule, ops ...control.Op) *testCluster {
	c := startCluster(t, 1, Config{})
	c.commitOps(append(ops, control.RestoreSchema.PutOp("", control.Restore{}), retention.RuleSchema.PutOp(rule.Group, rule))...)
	c.enableArchive(shared, 0)
	c.waitUntil("the generations are inherited", func() bool { return c.nodes[0].config.Archive.Archive.GetStatus().AwaitsTakeOver })
	c.waitForPolicyExchange()
	return c
}

// startDrill returns a cluster with archived footage and its drill. Both keep the group "even" for 200 years.
func startDrill(t *testing.T, shared *buckettest.Memory) (original, drill *testCluster) {
	original, rule := startCluster(t, 2, Config{}, disableCommitTimer), retention.Rule{Group: "even", Period: 200 * 365 * day}
	original.commitOps(retention.RuleSchema.PutOp(rule.Group, rule))
	original.storeFrames(storetest.NewStream(1).Frames(0, 50), 0, 1)
	original.enableArchive(shared, 0, 1)
	original.evictAll()
	original.waitForPolicyExchange()
	return original, startRestoredCluster(t, shared, rule, control.Put(quarantineKey, []byte("true")))
}

func TestDrillChangesNoRuleOfALaterRestore(t *testing.T) {
	t.Parallel()
	shared := &buckettest.Memory{}
	original, drill := startDrill(t, shared)
	drill.stopNode(0)
	expected := []retention.Rule{{Group: "even", Period: 100 * 365 * day}, {Group: "odd", Period: 100 * 365 * day}}
	original.commitOps(retention.RuleSchema.PutOp("even", expected[0]), retention.RuleSchema.PutOp("odd", expected[1]))
	original.waitForPolicyExchange()
	original.stopNode(0)
	original.stopNode(1)

	restored := startRestoredCluster(t, shared, expected[0])
	require.Equal(t, expected[:1], restored.nodes[0].ListRetention())
	unapplied := restore.NewUnappliedChanges(restored.control)
	defer unapplied.Close()
	require.Equal(t, []string{`Group "odd" had the shorter retention period of 36500d.`}, unapplied.ListDescriptions())
}

func TestDrillCannotTakeOverTheArchive(t *testing.T) {
	t.Parallel()
	_, drill := startDrill(t, &buckettest.Memory{})
	require.ErrorIs(t, drill.nodes[0].TakeOverArchive(t.Context()), footage.ErrInvalidArgument)
	require.True(t, drill.nodes[0].config.Archive.Archive.GetStatus().AwaitsTakeOver)
}
