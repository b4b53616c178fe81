//go:build knownissues

package archive

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/archive/bucket"
)

func TestKnownIssueRestartDuringAnOutageEndsTheRefusalOfTheBucket(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, backup, upload 0, add-lifecycle-rule, restart 0")
	node := w.nodes[0]
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	node.config.CheckBucket = func(context.Context) error {
		cancel()
		return bucket.ErrUnavailable
	}
	node.Run(ctx, time.Hour)
	require.True(t, node.GetStatus().IsRefused)
}
