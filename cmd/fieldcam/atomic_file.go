package main

import (
	"errors"
	"io"
	"os"
	"path/filepath"
)

// writeFileAtomically creates or replaces path, readable by the current user only, once write has succeeded. Package
// renameio does not support Windows.
func writeFileAtomically(path string, write func(io.Writer) error) error {
	return publishFile(path, write, os.Rename)
}

// createFileAtomically is writeFileAtomically, but fails with fs.ErrExist if path exists when write has ended.
func createFileAtomically(path string, write func(io.Writer) error) error {
	return publishFile(path, write, func(temporaryPath, path string) error {
		if os.Link(temporaryPath, path) == nil {
			return os.Remove(temporaryPath)
		}
		// FAT and exFAT have no hard links. There an empty file reserves the name.
		reserved, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
		if err != nil {
			return err
		}
		return errors.Join(reserved.Close(), os.Rename(temporaryPath, path))
	})
}

func publishFile(path string, write func(io.Writer) error, rename func(temporaryPath, path string) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path))
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(file.Name()) }()
	if err := errors.Join(write(file), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := rename(file.Name(), path); err != nil {
		return err
	}
	return syncParent(path)
}
