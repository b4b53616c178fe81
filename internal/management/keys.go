package management

import (
	"context"
	"errors"
	"time"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/wait"
	"example.com/fieldcam/internal/wire"
)

const (
	// confirmationTimeout is how long a rotation waits for the agent to connect with its new key.
	confirmationTimeout      = 10 * time.Second
	confirmationPollInterval = 100 * time.Millisecond
)

// Rotation is what RotateKey has done.
type Rotation struct {
	// IsReplaced says that the cluster no longer has the earlier key.
	IsReplaced bool
	// IsConfirmed says that the agent has connected with the new key.
	IsConfirmed bool
	// IsPending says that unreachable nodes may still accept the earlier key.
	IsPending bool
}

// RotateKey has the camera's connected agent make a new key, and stores its public half. The agent keeps both keys until the cluster
// accepts the new one, so no failure locks it out. The commit runs under ctx. With an error, the key may be replaced all the same.
func (s *Service) RotateKey(ctx context.Context, camera media.CameraID) (rotation Rotation, err error) {
	isReused, err := s.replaceKey(ctx, camera, &rotation)
	if err != nil || !isReused {
		return rotation, err
	}
	// That key is older than this request, so it may have been copied together with the one that was to be replaced.
	if !rotation.IsConfirmed {
		return rotation, apierror.Errorf(apierror.Conflict, "the agent has only finished an earlier rotation, and has not reconnected; repeat this one")
	}
	_, err = s.replaceKey(ctx, camera, &rotation)
	return rotation, err
}

// replaceKey returns wire.PreparedKey.IsReused.
func (s *Service) replaceKey(ctx context.Context, camera media.CameraID, rotation *Rotation) (isReused bool, err error) {
	holder, _ := s.config.LookupRecord(camera)
	answer, err := s.callHolder(ctx, holder, wire.MethodPrepareKey, nil)
	if err != nil {
		return false, err
	}
	prepared, err := wire.ParsePreparedKey(answer)
	if err != nil || prepared.PublicKey == holder.PublicKey || prepared.PublicKey == (wire.PublicKey{}) {
		return false, apierror.Errorf(apierror.Conflict, "the agent answered with no new key")
	}
	isPending, err := s.config.RenewKey(ctx, holder, prepared.PublicKey)
	switch {
	case errors.Is(err, record.ErrRevoked):
		return false, ErrRevoked
	case errors.Is(err, record.ErrHolderChanged) || isSuperseded(err):
		return false, ErrHolderChanged
	case err != nil:
		return false, err
	}
	*rotation = Rotation{IsReplaced: true, IsPending: isPending, IsConfirmed: s.confirmKey(ctx, camera, prepared.PublicKey)}
	return prepared.IsReused, nil
}

// isSuperseded reports whether another request has changed the camera's record since this one was made.
func isSuperseded(err error) bool {
	apiError, isAPIError := errors.AsType[*apierror.Error](err)
	return isAPIError && apiError.Superseded
}

func (s *Service) confirmKey(ctx context.Context, camera media.CameraID, key wire.PublicKey) (isConfirmed bool) {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	for {
		if holder, exists := s.config.LookupRecord(camera); exists && holder.PublicKey == key {
			if _, err := s.callHolder(ctx, holder, wire.MethodConfirmKey, nil); err == nil {
				return true
			}
		}
		if wait.Sleep(ctx, confirmationPollInterval) != nil {
			return false
		}
	}
}
