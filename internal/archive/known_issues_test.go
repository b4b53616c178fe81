//go:build knownissues

package archive

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The clone has the original's Config.Installation, as a disk image has, and the head has none, as under an earlier release.
func TestKnownIssueIndistinguishableCloneThatWritesFirstDeletesNoObject(t *testing.T) {
	w := newWorld(t)
	defer w.close()
	w.runScript("capture, upload 0")
	expected := w.bucket.ListKeys("/objects/")
	w.runScript("clone, expire 2, delete 2")
	require.Equal(t, expected, w.bucket.ListKeys("/objects/"))
}
