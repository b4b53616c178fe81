package auth

import (
	"context"
	"crypto/subtle"
	"net/netip"
	"slices"
	"strings"
	"sync"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
)

const (
	// shareSecretPrefix versions the format "fcl1.<link ID>.<130 random bits>".
	shareSecretPrefix = "fcl1."
	// GuestNamePrefix precedes the ID of a link in the Principal.Name of its guests.
	GuestNamePrefix = "share:"
)

// ShareState says whether a link works now.
type ShareState string

// The states of a link. It is suspended while its creator is not an enabled supervisor or administrator.
const (
	ShareActive    ShareState = "active"
	ShareSuspended ShareState = "suspended"
	ShareExpired   ShareState = "expired"
	ShareRevoked   ShareState = "revoked"
)

var (
	// ErrPasscodeRequired is the refusal of a link that is otherwise valid.
	ErrPasscodeRequired = apierror.Errorf(apierror.Forbidden, "this link needs its passcode")
	// ErrUnknownLink is also the refusal of a link that this node has not yet learned of.
	ErrUnknownLink = apierror.Errorf(apierror.Unauthenticated, "this link is not valid")

	errWrongPasscode = apierror.Errorf(apierror.Forbidden, "the passcode is wrong")
	errExpiredLink   = apierror.Errorf(apierror.Unauthenticated, "this link has expired")
	// errSuspendedLink has another code, since the link may work again.
	errSuspendedLink = apierror.Errorf(apierror.Conflict, "this link is suspended")
	errEndedLink     = apierror.Errorf(apierror.Unauthenticated, "this link has been ended")
)

// parseShareSecret returns a credential that resolves only if secret is that of a link.
func parseShareSecret(secret string) credential {
	id, _, _ := strings.Cut(strings.TrimPrefix(secret, shareSecretPrefix), ".")
	return credential{Account: id, IsShareLink: true, Generation: computeDigest(secret)}
}

// GetShareState returns the state of link, and its creator's present permissions if that is ShareActive.
func (s *Service) GetShareState(link *ShareLink) (ShareState, Grant) {
	if link.RevokedAt != 0 {
		return ShareRevoked, Grant{}
	}
	if s.getClusterTime() >= link.ExpiresAt {
		return ShareExpired, Grant{}
	}
	var account Account
	if link.Creator.IsToken {
		if row, _ := s.tokens.Get(link.Creator.Name); !row.Value.IsExpired() {
			account = row.Value.Account
		}
	} else if row, _ := s.users.Get(link.Creator.Name); !row.Value.Disabled {
		account = row.Value.Account
		account.Grant = s.computeGrant(row.Value)
	}
	if !account.CreatedAt.Equal(link.Creator.CreatedAt) || !account.Role.Includes(RoleSupervisor) {
		return ShareSuspended, Grant{}
	}
	return ShareActive, account.Grant
}

// resolveGuest returns, with a refusal of a link whose secret is right, a Principal that has its Name and Link and no permission.
func (s *Service) resolveGuest(subject credential) (Principal, error) {
	row, exists := s.shareLinks.Get(subject.Account)
	if !exists || subtle.ConstantTimeCompare([]byte(row.Value.Digest), []byte(subject.Generation)) != 1 {
		return Principal{}, ErrUnknownLink
	}
	guest := Principal{Name: GuestNamePrefix + row.Name, Link: &row.Value}
	state, creatorGrant := s.GetShareState(guest.Link)
	switch {
	case state == ShareExpired:
		return guest, errExpiredLink
	case state == ShareSuspended:
		return guest, errSuspendedLink
	case state != ShareActive:
		return guest, errEndedLink
	case guest.Link.Passcode != nil && !subject.IsUnlocked:
		return guest, ErrPasscodeRequired
	}
	guest.Role, guest.creatorGrant, guest.credential = RoleGuest, creatorGrant, subject
	return guest, nil
}

// OpenShareLink starts the session of a guest, which ends with the link. source is the client's address, for rate limiting.
// After a refusal that should be audited, the result has the Name and the Link.
func (s *Service) OpenShareLink(ctx context.Context, secret, passcode string, source netip.Addr) (Session, error) {
	subject := parseShareSecret(secret)
	subject.IsUnlocked = true
	guest, err := s.resolveLatest(ctx, subject)
	if err == nil && guest.Link.Passcode != nil {
		err = s.checkPasscode(ctx, guest, strings.TrimSpace(passcode), source)
	} else if err != nil && guest.Link != nil {
		buckets := s.guestFailures.findBuckets(guest.Name, source)
		if buckets.checkLimits() != nil {
			return Session{}, err // Nothing can stop the holder of an ended link, who must not be able to fill the audit log.
		}
		buckets.countFailure()
	}
	if err != nil {
		return Session{Principal: Principal{Name: guest.Name, Link: guest.Link}}, err
	}
	// The link's expiry ends the session. The claim's own must not come sooner, whatever this host's clock reads.
	return Session{Principal: guest, Token: signClaim(s, purposeSession, subject, 2*MaxShareLifetime)}, nil
}

func (s *Service) checkPasscode(ctx context.Context, guest Principal, passcode string, source netip.Addr) error {
	if passcode == "" {
		return ErrPasscodeRequired
	}
	isRight, err := s.limitAttempt(ctx, s.guestFailures.findBuckets(guest.Name, source), func() bool { return guest.Link.Passcode.matchesPassword(passcode) })
	if err == nil && !isRight {
		return errWrongPasscode
	}
	return err
}

// shareIndex has the IDs of each camera's links that are not revoked. The zero value is empty.
type shareIndex struct {
	mutex       sync.RWMutex
	idsByCamera map[media.CameraID][]string
}

func (x *shareIndex) applyChanges(changes []control.Change[ShareLink]) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.idsByCamera == nil {
		x.idsByCamera = map[media.CameraID][]string{}
	}
	for _, change := range changes {
		for _, camera := range change.Old.Value.Cameras {
			x.idsByCamera[camera] = slices.DeleteFunc(x.idsByCamera[camera], func(id string) bool { return id == change.Old.Name })
			if len(x.idsByCamera[camera]) == 0 {
				delete(x.idsByCamera, camera)
			}
		}
		if link := &change.New.Value; link.RevokedAt == 0 {
			for _, camera := range link.Cameras {
				x.idsByCamera[camera] = append(x.idsByCamera[camera], change.New.Name)
			}
		}
	}
}

// IsShared reports whether a link now shows camera, which is in group.
func (s *Service) IsShared(camera media.CameraID, group string) bool {
	s.sharedCameras.mutex.RLock()
	defer s.sharedCameras.mutex.RUnlock()
	return slices.ContainsFunc(s.sharedCameras.idsByCamera[camera], func(id string) bool {
		row, _ := s.shareLinks.Get(id)
		_, creatorGrant := s.GetShareState(&row.Value)
		return creatorGrant.CoversGroup(group)
	})
}
