//go:build knownissues

package store

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownIssueOpenRepairsAFlippedBitThatRaisesTheFormatVersion(t *testing.T) {
	f := openFixture(t, Config{ClusterID: "0123456789abcdef"})
	require.NoError(t, f.Close())
	directory := newDirectory(f.config.FS, dataDirectory)
	path := directory.joinPath(formatFile)
	data, err := directory.readFile(path)
	require.NoError(t, err)
	data[len(`{"version":`)] ^= 4
	require.NoError(t, directory.replaceFile(path, data))
	s, err := Open(f.config)
	require.NoError(t, err, "Open after the bit flip")
	require.NoError(t, s.Close())
}
