//go:build linux

package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVehicleCameraNameMatchesInAnyLetterCase(t *testing.T) {
	directory := t.TempDir()
	for _, name := range []string{"front.sock", "cabin.sock"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o600))
	}
	paths, err := findSockets(directory, "Front")
	require.NoError(t, err)
	require.Equal(t, []string{filepath.Join(directory, "front.sock")}, paths)
	_, err = findSockets(directory, "rear")
	require.ErrorContains(t, err, "cabin.sock, front.sock")
}
