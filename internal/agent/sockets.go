package agent

import (
	"context"
	"log/slog"
	"path/filepath"
	"slices"

	"example.com/fieldcam/internal/agent/control"
	"example.com/fieldcam/internal/config"
)

// openSockets listens on those sockets of the latest camera of change that no running camera has. A camera with a
// control_socket also has the default one, where `fieldcam agent alert` finds all cameras.
func (l *eventLoop) openSockets(change *vehicleChange, settings config.Camera) error {
	c := change.cameras[len(change.cameras)-1]
	paths := []string{settings.ControlSocket}
	// The default sockets of a vehicle belong to its own agent, which may run beside the upload of a removed camera.
	if !l.config.UploadOnly || settings.Name != "" || !hasCameraDirectories(l.config.SpoolDirectory) {
		paths = append(paths, control.PrepareSocketPath(l.config.SpoolDirectory, settings.Name))
	}
	for _, given := range paths {
		path := filepath.Clean(given)
		if given == "" || slices.Contains(change.socketPaths[c], path) {
			continue
		}
		if !l.isSocketInUse(path) {
			listener, err := control.Listen(path)
			if err != nil && given == settings.ControlSocket {
				return err
			} else if err != nil {
				logSocketError(l.config.Logger, nameError(settings, err))
				continue
			}
			change.listeners[path] = listener
		}
		change.socketPaths[c] = append(change.socketPaths[c], path)
	}
	return nil
}

func (l *eventLoop) isSocketInUse(path string) bool {
	return slices.ContainsFunc(l.cameras, func(c *camera) bool { return c.sockets[path] != nil })
}

// openReleasedSockets listens on the sockets that pass from one camera to another.
func (l *eventLoop) openReleasedSockets(change *vehicleChange) {
	for _, paths := range change.socketPaths {
		for _, path := range paths {
			if change.listeners[path] != nil || l.isSocketInUse(path) {
				continue
			}
			if listener, err := control.Listen(path); err != nil {
				logSocketError(l.config.Logger, err)
			} else {
				change.listeners[path] = listener
			}
		}
	}
}

func (c *camera) takeObsoleteSockets(keptPaths []string) (obsolete []*task) {
	for path, server := range c.sockets {
		if !slices.Contains(keptPaths, path) {
			obsolete = append(obsolete, server)
			delete(c.sockets, path)
		}
	}
	return obsolete
}

func (c *camera) serveSockets(ctx context.Context, change *vehicleChange) {
	for _, path := range change.socketPaths[c] {
		listener, logger := change.listeners[path], c.logger
		if listener == nil {
			continue
		}
		delete(change.listeners, path)
		c.sockets[path] = c.loop.startTask(ctx, func(ctx context.Context) {
			if err := c.control.Serve(ctx, listener); err != nil {
				logSocketError(logger, err)
			}
		})
	}
}

// logSocketError only warns: a spool on a FAT memory card cannot hold a socket, and video does not depend on one.
func logSocketError(logger *slog.Logger, err error) {
	logger.Warn("the local interface is unavailable; give another path with --control-socket or control_socket", "error", err)
}
