package node

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"

	"example.com/fieldcam/internal/archive"
	"example.com/fieldcam/internal/media"
)

// These are the addr_assign_type of a hardware address that the adapter itself has, and of one that software has set.
const (
	permanentAddressType = "0"
	assignedAddressType  = "3"
)

// identifyInstallation returns an ID that differs for a file-level copy of the state directory, which has another
// createdAt, and for a disk image on another physical or virtual machine. root is the root directory of the host.
// It avoids inode numbers, which can change at each mount.
func identifyInstallation(root fs.FS, createdAt time.Time) archive.Installation {
	// Only the superuser can read the firmware's UUID.
	host := append(listAdapterAddresses(root), readOptionalFile(root, "etc/machine-id"), readOptionalFile(root, "sys/class/dmi/id/product_uuid"))
	installation := archive.Installation{ID: fmt.Sprintf("%.8x", sha256.Sum256(fmt.Append(nil, host, createdAt.UTC())))}
	if !createdAt.IsZero() {
		installation.CreatedAt = media.NewTimestamp(createdAt)
	}
	return installation
}

// listAdapterAddresses returns the sorted permanent addresses of the network adapters. It leaves out interfaces without a
// device, such as those of containers, whose addresses can change at each start. An assigned address can too, so
// those count only on a host that shows no permanent one.
func listAdapterAddresses(root fs.FS) (addresses []string) {
	var assigned []string
	devices, _ := fs.Glob(root, "sys/class/net/*/device") // It fails only for a malformed pattern.
	for _, device := range devices {
		readAttribute := func(name string) string { return readOptionalFile(root, path.Join(path.Dir(device), name)) }
		switch assignType, beforeBonding := readAttribute("addr_assign_type"), readAttribute("bonding_slave/perm_hwaddr"); {
		case beforeBonding != "":
			addresses = append(addresses, beforeBonding)
		case assignType == permanentAddressType:
			addresses = append(addresses, readAttribute("address"))
		case assignType == assignedAddressType:
			assigned = append(assigned, readAttribute("address"))
		}
	}
	if len(addresses) == 0 {
		addresses = assigned
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// readOptionalFile returns "" for a file that is absent or unreadable.
func readOptionalFile(root fs.FS, name string) string {
	content, _ := fs.ReadFile(root, name)
	return strings.TrimSpace(string(content))
}
