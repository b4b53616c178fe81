package auth

import (
	"context"
	"time"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/wait"
)

const (
	// maxPurgedSignOuts bounds the expired rows that one sign-out deletes.
	maxPurgedSignOuts    = 1000
	signOutRetryInterval = time.Second
)

// signOut marks a session as ended until it would have expired.
type signOut struct {
	ExpiresAt time.Time `json:"expires_at"`
}

var signOutSchema = control.Schema[signOut]{Prefix: "auth/sign-outs/", Version: 1}

// SignOut ends the principal's session on every node. If it fails for lack of a quorum, the session
// has ended on this node, and RetrySignOuts ends it on the others.
func (s *Service) SignOut(ctx context.Context, principal Principal) error {
	sessionID, record := principal.credential.SessionID, signOut{principal.credential.ExpiresAt}
	if sessionID == "" {
		return apierror.Errorf(apierror.Invalid, "an API token has no session to end; revoke the token instead")
	}
	if principal.isExtendable() {
		record.ExpiresAt = principal.credential.ExtendableUntil // Another holder may have extended the session.
	}
	s.pendingSignOuts.Store(sessionID, record)
	return s.commitSignOut(ctx, sessionID, record)
}

// RetrySignOuts commits the sign-outs that found no quorum, until ctx ends.
func (s *Service) RetrySignOuts(ctx context.Context) {
	for wait.Sleep(ctx, signOutRetryInterval) == nil {
		s.pendingSignOuts.Range(func(sessionID, record any) bool {
			return s.commitSignOut(ctx, sessionID.(string), record.(signOut)) == nil
		})
	}
}

func (s *Service) commitSignOut(ctx context.Context, sessionID string, record signOut) error {
	ops := []control.Op{signOutSchema.PutOp(sessionID, record)}
	for _, row := range s.signOuts.Rows() {
		// The extra hour allows for a node whose clock is behind.
		if len(ops) <= maxPurgedSignOuts && time.Since(row.Value.ExpiresAt) > time.Hour && row.Name != sessionID {
			ops = append(ops, signOutSchema.DeleteOp(row.Name))
		}
	}
	_, err := s.store.Commit(ctx, ops...)
	if err == nil {
		s.pendingSignOuts.Delete(sessionID)
	}
	return err
}

func (s *Service) isSignedOut(sessionID string) bool {
	_, isPending := s.pendingSignOuts.Load(sessionID)
	_, isCommitted := s.signOuts.Get(sessionID)
	return isPending || isCommitted
}
