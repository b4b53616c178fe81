// Package push is the interface between a gateway and its protocol servers.
//
// It imports agent/source, media and wire, and starts no goroutine.
package push

import (
	"context"
	"errors"

	"example.com/fieldcam/internal/agent/source"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

var (
	// ErrRefused reports a secret that is unknown, revoked or replaced.
	ErrRefused = errors.New("the secret is unknown, revoked or replaced")
	// ErrReplaced reports that a later connection has the camera, on this gateway or another.
	ErrReplaced = errors.New("a later connection has replaced this one")
)

// AcceptFunc authenticates a connection. It asks the cluster for a secret that it does not know, so one that was just issued
// works. An error other than ErrRefused is temporary.
type AcceptFunc func(ctx context.Context, secret wire.PushSecret) (Session, error)

// Session is one authenticated connection. It holds no resource outside Run, and is safe for concurrent use.
type Session interface {
	GetCamera() media.CameraID
	// Run replaces any earlier connection of the camera, and records input until that fails or ctx ends. It returns ErrRefused
	// once the secret is withdrawn, and ErrReplaced. Call it once.
	Run(ctx context.Context, input *source.Input) error
	// CapturePosition records a fix. It does nothing outside Run.
	CapturePosition(media.Position)
	// SetDelayKnown says whether the frames' capture times and ages include the delay before the gateway. The default is false.
	SetDelayKnown(isKnown bool)
	// IsConnected reports whether the camera had a session with the cluster within the last second. Otherwise it only spools.
	IsConnected() bool
}
