package node

import (
	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/health"
	"example.com/fieldcam/internal/webhook"
)

// webhookEntriesPerMiB gives the events of webhooks at most 1/16 of memory_mib.
const webhookEntriesPerMiB = 100

func (n *node) buildWebhooks(auditLog *audit.Log) {
	n.webhooks = webhook.New(webhook.Config{
		Store: n.cluster.Store(), Index: n.index, Audit: auditLog, Fleet: n.fleet, Cameras: n.directory,
		ListAlarms: func() []client.Alarm { return n.health.ListAlarms(n.health.ReadState(), health.FullAccess) },
		AlarmKinds: health.AlarmKinds, HasQuorum: n.cluster.HasQuorum, IsSuspended: n.cluster.IsQuarantined,
		Secret: n.cluster.Secrets().SignInKey, Now: n.readClusterTime, NodeName: n.settings.Name, StateDirectory: n.settings.StateDirectory,
		MaxEntries: webhookEntriesPerMiB * n.settings.MemoryMiB, Logger: n.logger, Registerer: n.registry,
	})
}
