//go:build !linux

package main

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	_ "time/tzdata" // Windows has no IANA zone database.
)

// Nodes, agents and the simulator run only on Linux.
var nodeCommand = newCommandGroup("node", "Drain or remove a node")

func init() { rootCommand.AddCommand(nodeCommand) }

// addLocalAddresses adds nothing, because no node runs on this host.
func (*profile) addLocalAddresses() {}

// syncParent makes the directory entry of path durable. Windows cannot sync a directory.
func syncParent(path string) error {
	if runtime.GOOS == "windows" {
		return nil
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
