package ownership_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership"
)

func TestWithdrawalOfASecretEndsNoRevocation(t *testing.T) {
	c := newTestCluster(t, 4, 1)
	operator := c.getNonMember(c.claimCamera(testCamera).Configuration)
	_, err := operator.Revoke(t.Context(), []media.CameraID{testCamera})
	require.NoError(t, err)
	c.waitForRecord(testCamera, func(r *ownership.Record) bool { return r.Revoked })
	require.NoError(t, operator.WithdrawSecret(t.Context(), testCamera))
	current, _ := operator.Lookup(testCamera)
	require.True(t, current.Revoked)
}
