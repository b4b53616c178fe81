package node

import (
	"crypto/sha256"
	"fmt"
	"os"
)

// identifyInstallation returns a value that differs on a host with another machine ID, and for a file-level copy of
// stateDirectory. An image of the whole host has the same. It avoids inode numbers, which can change at each mount.
func identifyInstallation(stateDirectory string) string {
	machineID, _ := os.ReadFile("/etc/machine-id") // A container may have none.
	return fmt.Sprintf("%.8x", sha256.Sum256(fmt.Append(machineID, readCreationTime(stateDirectory).UTC())))
}
