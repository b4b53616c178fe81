package registry

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base32"
	"encoding/hex"
	"encoding/json"
	"errors"
	"slices"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/wire"
)

const passphraseLength = 26

// HandleReport notes that gateway is online, and returns what it serves.
func (s *Service) HandleReport(ctx context.Context, gateway Gateway, report client.GatewayReport) (client.GatewayAssignment, error) {
	presences, isKnown := s.exchangePresence(ctx, presence{Gateway: gateway.ID, Report: report})
	if !isKnown {
		return client.GatewayAssignment{}, apierror.Errorf(apierror.Unavailable, "no index node answered")
	}
	if report.NeedsCurrentState {
		if err := s.config.Store.Sync(ctx); err != nil {
			return client.GatewayAssignment{}, err
		}
	}
	if report.Endpoints != gateway.Endpoints {
		_, err := schema.Modify(WithAuthority(ctx, gateway), s.config.Store, gateway.Name, func(stored *Gateway, _ bool) error {
			stored.Endpoints = report.Endpoints
			return nil
		})
		if err != nil {
			return client.GatewayAssignment{}, err
		}
	}
	s.completeRequests(ctx, report.FinishedRequests, presences)
	assignment := s.buildAssignment(gateway.ID, newPullPlan(presences))
	digest := sha256.New()
	if err := json.NewEncoder(digest).Encode(assignment); err != nil {
		return client.GatewayAssignment{}, err
	}
	if assignment.Digest = hex.EncodeToString(digest.Sum(nil)); assignment.Digest == report.AssignmentDigest {
		return client.GatewayAssignment{Digest: assignment.Digest}, nil
	}
	// The digest leaves out the ingest addresses, which differ between nodes. Each session learns the current ones.
	key := s.config.Fleet.NewStreamKey(0)
	key.Private = wire.PrivateKey{}
	assignment.StreamKey = key.Encode()
	for index, camera := range assignment.Cameras {
		if camera.Kind == string(fleet.SourcePush) {
			assignment.Cameras[index].SRTPassphrase = s.derivePassphrase(wire.PublicKey(camera.SecretDigest))
		}
	}
	return assignment, nil
}

func (s *Service) buildAssignment(gateway record.GatewayID, plan pullPlan) client.GatewayAssignment {
	assignment := client.GatewayAssignment{Addresses: s.config.ListAddresses(), Requests: s.listOpenRequests()}
	assignment.HasPeers = slices.ContainsFunc(plan.online, func(other onlineGateway) bool { return other.id != gateway })
	for _, camera := range s.config.Fleet.ListGatewayCameras() {
		owned, exists := s.config.Ownership.Lookup(camera.ID)
		if !exists || owned.Revoked || owned.PublicKey == wire.NoSecretDigest {
			continue
		}
		source := camera.Source
		assigned := client.AssignedCamera{ID: camera.ID, Kind: string(source.Kind), SecretDigest: owned.PublicKey[:], Position: source.Position}
		if source.Delay != 0 {
			assigned.SourceDelay = source.Delay.Duration().String()
		}
		if source.Link != nil {
			assigned.ExpiresAt = source.Link.ExpiresAt
		}
		if source.Kind == fleet.SourcePull {
			if shouldPull, hasOtherHolder := plan.decidePull(camera.ID, source.URL, owned.GetDelegation().Holder.Gateway, gateway); shouldPull {
				assigned.URL, assigned.HasOtherHolder = source.URL, hasOtherHolder
			}
		}
		assignment.Cameras = append(assignment.Cameras, assigned)
	}
	slices.SortFunc(assignment.Cameras, func(a, b client.AssignedCamera) int { return cmp.Compare(a.ID, b.ID) })
	return assignment
}

// derivePassphrase returns the SRT passphrase of a secret. Whoever sees the stream ID on the network knows digest, but not the key.
func (s *Service) derivePassphrase(digest wire.PublicKey) string {
	mac := hmac.New(sha256.New, s.config.SigningKey)
	mac.Write(append([]byte("fieldcam SRT passphrase "), digest[:]...))
	return base32.StdEncoding.EncodeToString(mac.Sum(nil))[:passphraseLength]
}

// GetEndpoints returns, for each protocol, the public base URL of the first gateway by name that offers it.
func (s *Service) GetEndpoints() (endpoints client.GatewayEndpoints) {
	for _, row := range s.table.Rows() {
		offered := row.Value.Endpoints
		endpoints.RTMPS, endpoints.RTMP = cmp.Or(endpoints.RTMPS, offered.RTMPS), cmp.Or(endpoints.RTMP, offered.RTMP)
		endpoints.SRT, endpoints.HTTPS = cmp.Or(endpoints.SRT, offered.SRT), cmp.Or(endpoints.HTTPS, offered.HTTPS)
	}
	return endpoints
}

// BuildPushURLs fails with apierror.Conflict until a gateway has reported its endpoints.
func (s *Service) BuildPushURLs(secret wire.PushSecret) (*client.PushURLs, error) {
	endpoints := s.GetEndpoints()
	if endpoints == (client.GatewayEndpoints{}) {
		return nil, apierror.Errorf(apierror.Conflict, `no gateway accepts pushes yet; run "fieldcam gateway add", and start that gateway`)
	}
	buildURL := func(base, suffix string) string {
		if base == "" {
			return ""
		}
		return base + suffix
	}
	return &client.PushURLs{
		RTMPS: buildURL(endpoints.RTMPS, "/live/"+string(secret)),
		RTMP:  buildURL(endpoints.RTMP, "/live/"+string(secret)),
		SRT:   buildURL(endpoints.SRT, "?streamid="+secret.DeriveStreamID()+"&passphrase="+s.derivePassphrase(secret.ComputeDigest())),
		WHIP:  buildURL(endpoints.HTTPS, "/whip/"+string(secret)),
	}, nil
}

// GrantClaim authorizes gateway's key for one gateway camera. The error is apierror.Forbidden for a secret that is not valid,
// and apierror.Conflict for a renewal that another gateway has overtaken. Other errors are temporary.
func (s *Service) GrantClaim(ctx context.Context, gateway Gateway, claim client.GatewayClaim) error {
	if size := len(wire.PublicKey{}); len(claim.SecretDigest) != size || len(claim.PublicKey) != size || claim.Spool == 0 {
		return apierror.Errorf(apierror.Invalid, "expected a spool, and %d bytes in secret_digest and in public_key", size)
	}
	if s.config.Fleet.GetCamera(claim.Camera) == nil {
		if err := s.config.Store.Sync(ctx); err != nil {
			return err
		}
	}
	if camera := s.config.Fleet.GetCamera(claim.Camera); camera == nil || camera.Source == nil {
		return apierror.Errorf(apierror.Forbidden, "camera %d is not a gateway camera", claim.Camera)
	}
	err := s.config.Ownership.GrantClaim(WithAuthority(ctx, gateway), claim.Camera, record.Claim{
		Delegate:     record.Delegate{Gateway: gateway.ID, GatewayName: gateway.Name, PublicKey: wire.PublicKey(claim.PublicKey)},
		SecretDigest: wire.PublicKey(claim.SecretDigest), Spool: media.SpoolID(claim.Spool),
		IsRenewal: claim.IsRenewal, IsBacklogOnly: claim.IsBacklogOnly,
	})
	return classifyClaimError(claim.Camera, err)
}

func classifyClaimError(camera media.CameraID, err error) error {
	for cause, code := range map[error]apierror.Code{
		record.ErrRevoked: apierror.Forbidden, record.ErrOtherSecret: apierror.Forbidden, record.ErrOtherHolder: apierror.Conflict,
		record.ErrOtherUploader: apierror.RateLimited, record.ErrUnendedEpoch: apierror.RateLimited,
	} {
		if errors.Is(err, cause) {
			return apierror.Errorf(code, "claim camera %d: %v", camera, cause)
		}
	}
	return err
}
