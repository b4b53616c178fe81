package recording

import (
	"bytes"
	"testing"

	"example.com/fieldcam/internal/archive"
	"example.com/fieldcam/internal/archive/bucket/buckettest"
	"example.com/fieldcam/internal/cluster/control"
)

func TestChangedInstallationIsRegisteredWhileTheBucketIsDown(t *testing.T) {
	t.Parallel()
	c, shared := startCluster(t, 2, Config{}), &buckettest.Memory{}
	changeInstallation := func(index int, id string) {
		c.nodes[index].installation.ID = id
		c.enableArchive(shared, index)
		c.waitUntil("the head has the installation "+id, func() bool {
			heads := control.ListEntries(c.control, archive.HeadKey)
			return len(heads) > 0 && bytes.Contains(heads[0].Value, []byte(id))
		})
	}
	changeInstallation(0, "first-host")
	changeInstallation(1, "second-host")
	shared.IsDown.Store(true)
	for _, node := range c.nodes {
		c.waitUntil("the probe fails", func() bool { return !node.config.Archive.Archive.GetStatus().IsReadable })
	}
	changeInstallation(0, "third-host")
}
