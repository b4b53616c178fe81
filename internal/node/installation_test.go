package node

import (
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestInstallationIDChangesWithTheMachineButNotAtARestart(t *testing.T) {
	isIdentifying := map[string]bool{
		"etc/machine-id": true, "sys/class/dmi/id/product_uuid": true, "sys/class/net/eth0/address": true,
		"sys/class/net/usb0/address": false, "sys/class/net/veth0/address": false,
	}
	for changedFile, expectsChange := range isIdentifying {
		root := fstest.MapFS{
			"sys/class/net/eth0/device": {}, "sys/class/net/eth0/addr_assign_type": {Data: []byte("0\n")},
			"sys/class/net/usb0/device": {}, "sys/class/net/usb0/addr_assign_type": {Data: []byte("1\n")},
			"sys/class/net/veth0/addr_assign_type": {Data: []byte("0\n")},
		}
		for name := range isIdentifying {
			root[name] = &fstest.MapFile{Data: []byte(name)}
		}
		original := identifyInstallation(root, time.Unix(1, 0))
		root[changedFile].Data = []byte("changed")
		assert.Equal(t, expectsChange, identifyInstallation(root, time.Unix(1, 0)).ID != original.ID, changedFile)
	}
}

func TestInstallationIDIncludesAdaptersWithAssignedAddresses(t *testing.T) {
	identifyHost := func(assignType, address, beforeBonding string) string {
		return identifyInstallation(fstest.MapFS{
			"sys/class/net/eth0/device":                    {},
			"sys/class/net/eth0/addr_assign_type":          {Data: []byte(assignType)},
			"sys/class/net/eth0/address":                   {Data: []byte(address)},
			"sys/class/net/eth0/bonding_slave/perm_hwaddr": {Data: []byte(beforeBonding)},
		}, time.Unix(1, 0)).ID
	}
	const original, image, bond = "52:54:00:00:00:01", "52:54:00:00:00:02", "52:54:00:00:00:03"
	assert.Equal(t, identifyHost("0", original, ""), identifyHost("3", bond, original), "the adapter joins a bond")
	assert.NotEqual(t, identifyHost("3", bond, original), identifyHost("3", bond, image), "an image of a bonded host")
	assert.NotEqual(t, identifyHost("3", original, ""), identifyHost("3", image, ""), "an image without a permanent address")
}
