package main

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDownloadKeepsAFileThatAppearedMeanwhile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "export.zip")
	err := createFileAtomically(path, func(io.Writer) error {
		require.NoError(t, createFileAtomically(path, func(file io.Writer) error {
			_, err := io.WriteString(file, "first to finish")
			return err
		}))
		return nil
	})
	require.ErrorIs(t, err, fs.ErrExist)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "first to finish", string(content))
	entries, err := os.ReadDir(filepath.Dir(path))
	require.NoError(t, err)
	require.Len(t, entries, 1)
}
