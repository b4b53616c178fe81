// Package registry is the nodes' side of gateways: their enrolment and revocation, their presence, and the cameras that each serves.
//
// It imports client, control, fleet, index, rpc, record, media and wire. A Service is safe for concurrent use. Run and WatchOutages each
// need a goroutine.
package registry

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"encoding/pem"
	"log/slog"
	"regexp"
	"strings"
	"sync/atomic"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/index"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/wait"
	"example.com/fieldcam/internal/wire"
)

const (
	// KeyPrefix precedes the name in the control key of each gateway.
	KeyPrefix = "gateways/"
	// MaxGatewayCount bounds the presence table, which every report reads.
	MaxGatewayCount = 100

	maxTokenAddresses = 6
)

var (
	schema      = control.Schema[Gateway]{Prefix: KeyPrefix, Version: 1, Tracking: control.TrackWrites}
	namePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,62}$`)

	errUnknownGateway = apierror.Errorf(apierror.Unauthenticated, "the gateway is unknown or was revoked")
)

// Gateway is one row of the control state. It holds no secret.
type Gateway struct {
	ID   record.GatewayID `json:"id"`
	Name string           `json:"name"`
	// EnrolmentDigest is the SHA-256 of the token's secret, and CredentialDigest that of the enrolled process's bearer token.
	EnrolmentDigest  []byte `json:"enrolment_digest"`
	CredentialDigest []byte `json:"credential_digest,omitempty"`
	// Endpoints are kept here so that a camera can be given its URLs while the gateways are offline.
	Endpoints client.GatewayEndpoints `json:"endpoints,omitzero"`
}

// Ownership is the part of ownership.Service that a Service uses.
type Ownership interface {
	Lookup(camera media.CameraID) (*record.Record, bool)
	GrantClaim(ctx context.Context, camera media.CameraID, claim record.Claim) error
	WithdrawGateway(ctx context.Context, gateway record.GatewayID, cameras []media.CameraID) (pending []media.CameraID, err error)
}

// Config configures a Service.
type Config struct {
	Store     control.Store
	Fleet     *fleet.Registry
	Ownership Ownership
	Index     *index.Service
	Requests  FootageRequests
	// ListAddresses returns the base URLs of the nodes' API.
	ListAddresses func() []string
	AuthorityPEM  []byte
	// SigningKey derives the SRT passphrases. It is the same on every node.
	SigningKey []byte
	Now        func() media.Timestamp
	Logger     *slog.Logger
}

// Service is one node's view of the gateways.
type Service struct {
	config   Config
	table    *control.Table[Gateway]
	presence presenceTable
	// outages and copies are names of gateways.
	outages, copies atomic.Pointer[[]string]
	// removals wakes Run.
	removals chan struct{}
}

// New returns a Service that follows the control state until Close.
func New(config Config) *Service {
	s := &Service{config: config, removals: make(chan struct{}, 1)}
	s.table = control.NewTable(control.TableConfig[Gateway]{Store: config.Store, Schema: schema, Logger: config.Logger, OnChange: s.noteRemovals})
	s.servePresence()
	return s
}

func (s *Service) noteRemovals(changes []control.Change[Gateway]) {
	for _, change := range changes {
		if change.Old.Exists() && change.Old.Value.ID != change.New.Value.ID {
			wait.Notify(s.removals)
		}
	}
}

// Close stops following the control state.
func (s *Service) Close() { s.table.Close() }

func computeDigest(text string) []byte { return new(sha256.Sum256([]byte(text)))[:] }

func matchesDigest(text string, digest []byte) bool {
	return subtle.ConstantTimeCompare(computeDigest(text), digest) == 1
}

// AddGateway registers a gateway that awaits its enrolment.
func (s *Service) AddGateway(ctx context.Context, name string) (client.GatewayToken, error) {
	if name = strings.ToLower(name); !namePattern.MatchString(name) {
		return client.GatewayToken{}, apierror.Errorf(apierror.Invalid, "name %.80q is not 1 to 63 letters, digits, dots, hyphens and underscores", name)
	}
	addresses := s.config.ListAddresses()
	token := wire.EnrolmentToken{Name: name, Secret: rand.Text(), Addresses: addresses[:min(len(addresses), maxTokenAddresses)]}
	if block, _ := pem.Decode(s.config.AuthorityPEM); block != nil {
		token.Authority = block.Bytes
	}
	_, err := schema.Modify(ctx, s.config.Store, name, func(gateway *Gateway, exists bool) error {
		if exists {
			return apierror.Errorf(apierror.Conflict, "gateway %q exists; revoke it first, or choose another name", name)
		}
		if s.table.Len() >= MaxGatewayCount {
			return apierror.Errorf(apierror.TooLarge, "the cluster has its limit of %d gateways", MaxGatewayCount)
		}
		// 53 bits are exact in JSON.
		id := binary.BigEndian.Uint64(computeDigest(rand.Text()))>>11 | 1
		*gateway = Gateway{ID: record.GatewayID(id), Name: name, EnrolmentDigest: computeDigest(token.Secret)}
		return nil
	})
	return client.GatewayToken{Name: name, EnrolmentToken: token.Encode()}, err
}

// EnrolGateway binds the first credential that comes with a gateway's token. isNew is false for a repetition.
func (s *Service) EnrolGateway(ctx context.Context, enrolment client.GatewayEnrolment) (isNew bool, err error) {
	if len(enrolment.CredentialDigest) != sha256.Size || !namePattern.MatchString(enrolment.Name) {
		return false, apierror.Errorf(apierror.Invalid, "expected a gateway's name, and a credential_digest of %d bytes", sha256.Size)
	}
	_, err = schema.Modify(ctx, s.config.Store, enrolment.Name, func(gateway *Gateway, _ bool) error {
		if !matchesDigest(enrolment.Secret, gateway.EnrolmentDigest) {
			return errUnknownGateway
		}
		if isNew = gateway.CredentialDigest == nil; !isNew && subtle.ConstantTimeCompare(gateway.CredentialDigest, enrolment.CredentialDigest) == 0 {
			return apierror.Errorf(apierror.Conflict, `another process has used the token of gateway %q`, gateway.Name)
		}
		gateway.CredentialDigest = enrolment.CredentialDigest
		return nil
	})
	return isNew, err
}

// Authenticate returns the gateway whose bearer token is credential: its name, a slash and a secret.
func (s *Service) Authenticate(ctx context.Context, credential string) (Gateway, error) {
	name, _, _ := strings.Cut(credential, "/")
	row, _ := s.table.Get(name)
	if !matchesDigest(credential, row.Value.CredentialDigest) { // Another node may have just enrolled it.
		if err := s.config.Store.Sync(ctx); err != nil {
			return Gateway{}, err
		}
		if row, _ = s.table.Get(name); !matchesDigest(credential, row.Value.CredentialDigest) {
			return Gateway{}, errUnknownGateway
		}
	}
	return row.Value, nil
}

// WithAuthority returns a context under which a commit fails once gateway is revoked.
func WithAuthority(ctx context.Context, gateway Gateway) context.Context {
	return control.WithPrecondition(ctx, schema.Key(gateway.Name), func(entry control.Entry) error {
		row, err := schema.DecodeEntry(entry)
		if err == nil && row.Value.ID != gateway.ID {
			return errUnknownGateway
		}
		return err
	})
}
