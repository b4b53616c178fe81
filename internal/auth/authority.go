package auth

import (
	"context"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/control"
)

var errCredentialWithdrawn = apierror.Errorf(apierror.Unauthenticated, "the session or token was ended during the request")

// WithAuthority returns a context under which a commit fails unless, in the state to which it is applied, the
// credential of actor is valid and has all of actor's permissions.
func (s *Service) WithAuthority(ctx context.Context, actor Principal) context.Context {
	subject := actor.credential
	if subject.SessionID != "" {
		ctx = control.WithPrecondition(ctx, signOutSchema.Key(subject.SessionID), func(entry control.Entry) error {
			if entry.Exists() {
				return errCredentialWithdrawn
			}
			return nil
		})
	}
	key := userSchema.Key(subject.Account)
	if subject.IsToken {
		key = tokenSchema.Key(subject.Account)
	}
	return control.WithPrecondition(ctx, key, func(entry control.Entry) error {
		grant, isValid, err := s.decodeGrant(subject, entry)
		switch {
		case err != nil:
			return err
		case !isValid:
			return errCredentialWithdrawn
		case !grant.Includes(actor.Grant):
			return apierror.Errorf(apierror.Forbidden, "the permissions of %s were reduced during the request", actor.Name)
		}
		return nil
	})
}

// decodeGrant returns the permissions in the entry of subject's account, and whether subject is valid for it.
func (s *Service) decodeGrant(subject credential, entry control.Entry) (grant Grant, isValid bool, err error) {
	if subject.IsToken {
		row, err := tokenSchema.DecodeEntry(entry)
		return row.Value.Grant, row.Exists() && row.Value.matchesDigest(subject.Generation) && !row.Value.IsExpired(), err
	}
	row, err := userSchema.DecodeEntry(entry)
	return s.computeGrant(row.Value), row.Exists() && !row.Value.Disabled && row.Value.Generation == subject.Generation, err
}
