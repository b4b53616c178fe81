package main

import (
	"errors"
	"io"
	"os"
	"path/filepath"
)

// writeFileAtomically creates path, readable by the current user only, once write has succeeded. Package renameio
// does not support Windows.
func writeFileAtomically(path string, write func(io.Writer) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path))
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(file.Name()) }()
	if err := errors.Join(write(file), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return syncParent(path)
}
