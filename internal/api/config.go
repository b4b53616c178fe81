// Package api serves one node's HTTPS port: the HTTP API, the live WebSocket, the console, health
// checks and metrics. It authenticates, authorizes and audits each request.
//
// The JSON types are those of package client, and routes.go lists every route. Nothing but the
// node's assembly imports this package. Handlers run on net/http's goroutines; Run also owns the
// goroutine that ends the streams of disabled users.
package api

import (
	"context"
	"crypto/tls"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/fieldcam/internal/admission"
	"example.com/fieldcam/internal/api/live"
	"example.com/fieldcam/internal/api/whep"
	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/directory"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/gateway/registry"
	"example.com/fieldcam/internal/health"
	"example.com/fieldcam/internal/index"
	"example.com/fieldcam/internal/ingest/tunnel"
	"example.com/fieldcam/internal/management"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/modemhistory"
	"example.com/fieldcam/internal/ownership"
	"example.com/fieldcam/internal/recording"
	"example.com/fieldcam/internal/restore"
	"example.com/fieldcam/internal/rollout"
	"example.com/fieldcam/internal/settings/desired"
	"example.com/fieldcam/internal/talk"
	"example.com/fieldcam/internal/upload"
	"example.com/fieldcam/internal/webhook"
	"example.com/fieldcam/internal/wire"
)

// Config configures a Server.
type Config struct {
	// Settings supplies the node's name and its api and oidc sections.
	Settings config.Node
	Version  string
	Listener net.Listener
	// CameraListener, which may be nil, serves only Tunnel. Listener serves that too.
	CameraListener net.Listener
	Tunnel         *tunnel.Server
	// DefaultCertificate is used when Settings names no certificate file.
	DefaultCertificate func(*tls.ClientHelloInfo) (*tls.Certificate, error)
	// SigningKey authenticates sessions. It is the same on every node.
	SigningKey []byte

	Store     control.Store
	Nodes     *control.NodeTable
	HasQuorum func() bool
	// DescribeRecovery returns the sentences that tell an operator how to regain the quorum.
	DescribeRecovery func() string
	Quarantine       Quarantine
	UnappliedChanges *restore.UnappliedChanges
	// WaitUntilCopied waits until the earlier commits would survive a restore.
	WaitUntilCopied func(context.Context) error
	// Health returns what this node reports in its heartbeats.
	Health    func() mesh.Health
	Mesh      Mesh
	Index     *index.Service
	Fleet     *fleet.Registry
	Audit     *audit.Log
	Modems    *modemhistory.History
	Ownership Ownership
	Recording *recording.Service
	// ReplayQueue and ExportQueue divide the node's memory for each among the users.
	ReplayQueue, ExportQueue *admission.Queue
	Upload                   *upload.Service
	Directory                *directory.Directory
	Gateways                 *registry.Service
	Webhooks                 *webhook.Service
	Rollouts                 *rollout.Service
	Monitor                  *health.Monitor
	Live                     LiveHandler
	// WHEP is nil unless whep.listen is set.
	WHEP          *whep.Server
	Talk          *talk.Service
	Management    *management.Service
	AgentSettings *desired.Service
	// Console holds the files that are served outside the API's paths.
	Console fs.FS

	Logger   *slog.Logger
	Registry *prometheus.Registry
}

// Mesh is the part of mesh.Mesh that the API uses.
type Mesh interface {
	Self() mesh.Member
	Peers() []mesh.PeerState
	Links() []mesh.PeerState
	GetNodeState(node mesh.NodeID) mesh.PeerState
	ClusterTime() (now media.Timestamp, uncertainty time.Duration)
}

// Ownership is the part of ownership.Service that the API uses.
type Ownership interface {
	Lookup(camera media.CameraID) (*ownership.Record, bool)
	Loads() map[mesh.NodeID]ownership.Load
	Revoke(ctx context.Context, cameras []media.CameraID) (pending []media.CameraID, err error)
	RotateKey(ctx context.Context, camera media.CameraID, key wire.PublicKey) (pending bool, err error)
	WithdrawSecret(ctx context.Context, camera media.CameraID) error
	ApproveSpool(ctx context.Context, camera media.CameraID, spool media.SpoolID) error
	ApproveWithheld(ctx context.Context, camera media.CameraID) error
}

// LiveHandler is the part of live.Handler that the API uses.
type LiveHandler interface {
	Serve(w http.ResponseWriter, r *http.Request, access live.Access)
}
