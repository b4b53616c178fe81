//go:build !linux

package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func enableDirectIO(vfs.File) {}

func adviseHugePages([]byte) {}

func punchHole(vfs.File, int64, int64) error { return errors.ErrUnsupported }
