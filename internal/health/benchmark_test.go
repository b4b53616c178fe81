package health

import (
	"testing"

	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/directory"
	"example.com/fieldcam/internal/recording/repair"
	"example.com/fieldcam/internal/store"
)

// BenchmarkAlarmsOfSixtyNodes is the part of each console's request for the alarms that grows with the cluster.
func BenchmarkAlarmsOfSixtyNodes(b *testing.B) {
	monitor := newTestMonitor(func(control.NodeInfo) bool { return true })
	reports := map[control.SubclusterID]subclusterReport{}
	for _, node := range monitor.config.Nodes.List() {
		report := reports[node.Subcluster]
		report.Storage.Nodes = append(report.Storage.Nodes, repair.NodeStatus{Node: uint16(node.ID), Disks: []store.DiskStatus{{FreeBytes: 1}}})
		reports[node.Subcluster] = report
	}
	b.ReportAllocs()
	for b.Loop() {
		monitor.computeAlarms(auth.RoleViewer, monitor.joinState(&directory.Overview{}, reports[0], reports), nil)
	}
}
