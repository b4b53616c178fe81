package node

import (
	"context"
	"net"

	"example.com/fieldcam/internal/admission"
	"example.com/fieldcam/internal/api"
	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/cluster"
	"example.com/fieldcam/internal/health"
	"example.com/fieldcam/internal/ingest"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/restore"
	"example.com/fieldcam/web"
)

func (n *node) buildAPI() error {
	listener, err := n.listenForViewers("api.listen", n.settings.API.Listen)
	if err != nil {
		return err
	}
	var cameraListener net.Listener
	if address := n.settings.Ingest.TLSListen; address != "" {
		if cameraListener, err = n.listenTCP("ingest.tls_listen", address); err != nil {
			return err
		}
	}
	auditLog, err := n.openAuditLog()
	if err != nil {
		return err
	}
	unappliedChanges := restore.NewUnappliedChanges(n.cluster.Store())
	n.addCleanup(unappliedChanges.Close)
	n.events = ingest.EventRecorder{Log: auditLog, Fleet: n.fleet, NodeName: n.settings.Name, Now: n.readClusterTime}
	gateways, rollouts := n.buildGateways(), n.buildRollouts(auditLog)
	n.health = health.New(health.Config{
		Mesh: n.mesh, Nodes: n.cluster.Nodes(), HasQuorum: n.cluster.HasQuorum, DescribeRecovery: n.cluster.DescribeRecovery, Health: n.getHealth,
		Fleet: n.fleet, Recording: n.recording, Directory: n.directory, Gateways: gateways, ListShortages: n.shortage.ListShortages,
		IsQuarantined: n.cluster.IsQuarantined, GetSplitNode: n.cluster.GetSplitNode, CountUnappliedChanges: unappliedChanges.Count,
		ListStoppedRollouts: rollouts.ListStopped, Logger: n.logger, Registerer: n.registry,
	})
	whepServer, err := n.buildWHEP()
	if err != nil {
		return err
	}
	n.buildWebhooks(auditLog)
	n.api, err = api.New(api.Config{
		Settings:           n.settings,
		Version:            n.version,
		Listener:           listener,
		CameraListener:     cameraListener,
		Tunnel:             n.ingest.Tunnel,
		DefaultCertificate: n.cluster.GetHTTPSCertificate,
		SigningKey:         n.cluster.Secrets().SignInKey,
		Store:              n.cluster.Store(),
		Nodes:              n.cluster.Nodes(),
		HasQuorum:          n.cluster.HasQuorum,
		DescribeRecovery:   n.cluster.DescribeRecovery,
		Quarantine:         n.cluster,
		UnappliedChanges:   unappliedChanges,
		WaitUntilCopied:    n.cluster.WaitUntilCopied,
		Health:             n.getHealth,
		Mesh:               n.mesh,
		Index:              n.index,
		Fleet:              n.fleet,
		Audit:              auditLog,
		Modems:             n.buildModemHistory(),
		Ownership:          n.ownership,
		Recording:          n.recording,
		ReplayQueue:        admission.NewQueue("replay", n.budget.replays, replayBytes, n.registry),
		ExportQueue:        admission.NewQueue("export", n.budget.exports, exportBytes, n.registry),
		Upload:             n.upload,
		Directory:          n.directory,
		Gateways:           gateways,
		Webhooks:           n.webhooks,
		Rollouts:           rollouts,
		Monitor:            n.health,
		Talk:               n.buildTalk(auditLog),
		Management:         n.management,
		AgentSettings:      n.agentSettings,
		Console:            web.Files,
		Logger:             n.logger,
		Registry:           n.registry,
		Live:               n.buildLive(),
		WHEP:               whepServer,
	})
	if err != nil {
		return err
	}
	n.addComponent("audit log", auditLog.Run)
	n.addComponent("device histories", func(ctx context.Context) error { return n.devices.Run(ctx, auditLog) })
	n.addComponent("alerted cameras", func(ctx context.Context) error { return auditLog.FollowAlertedCameras(ctx, n.hub.SetAlerted) })
	n.addComponent("cluster events", func(ctx context.Context) error {
		n.cluster.ForwardEvents(ctx, func(ctx context.Context, event cluster.Event) error {
			return auditLog.CommitEvents(ctx, audit.Event{
				Time: media.NewTimestamp(event.Time), Node: event.Node, Actor: event.Actor, Action: event.Action, Detail: event.Detail,
			})
		})
		return nil
	})
	n.addComponent("webhooks", n.webhooks.Run)
	n.addComponent("API", n.api.Run)
	n.addComponent("single sign-on checks", func(ctx context.Context) error {
		// A drill would use the real cluster's refresh tokens a second time, for which a provider revokes them.
		n.api.CheckSingleSignOn(ctx, func() bool { return n.cluster.IsLeader() && !n.cluster.IsQuarantined() })
		return nil
	})
	return nil
}

func (n *node) readClusterTime() media.Timestamp {
	now, _ := n.mesh.ClusterTime()
	return now
}
