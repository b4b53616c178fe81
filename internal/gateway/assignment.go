package gateway

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/agent/spool"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
	"example.com/fieldcam/internal/wire"
)

const spoolNameFormat = "camera-%d"

// assignment is an indexed client.GatewayAssignment. It is immutable.
type assignment struct {
	digest   string
	hasPeers bool
	requests []client.GatewayRequest
	// streamKey lacks the camera and the private key. Its addresses are nil until the first report.
	streamKey wire.StreamKey
	byID      map[media.CameraID]assignedCamera
	// bySecret has the cameras that push.
	bySecret map[wire.PublicKey]assignedCamera
}

// assignedCamera is the zero value for a camera that is revoked or unknown, or whose call has ended.
type assignedCamera struct {
	client.AssignedCamera
	secretDigest wire.PublicKey
	delay        media.SourceDelay
}

func newAssignment(received client.GatewayAssignment) *assignment {
	a := &assignment{
		digest: received.Digest, hasPeers: received.HasPeers, requests: received.Requests,
		byID: map[media.CameraID]assignedCamera{}, bySecret: map[wire.PublicKey]assignedCamera{},
	}
	if a.streamKey, _ = wire.ParseStreamKey(received.StreamKey); len(a.streamKey.Addresses) == 0 {
		return &assignment{} // No camera could connect, and the next report asks again.
	}
	for _, listed := range received.Cameras {
		camera := assignedCamera{AssignedCamera: listed}
		copy(camera.secretDigest[:], listed.SecretDigest)
		_ = camera.delay.UnmarshalText([]byte(listed.SourceDelay)) // Without a delay, it stays zero.
		if a.byID[camera.ID] = camera; camera.Kind != "pull" {
			a.bySecret[camera.secretDigest] = camera
		}
	}
	return a
}

// isExpired reports whether camera's link has expired while no node answers. Otherwise the cluster withdraws the secret,
// so that a wrong clock on this host ends no call.
func (g *gateway) isExpired(camera assignedCamera) bool {
	return camera.ExpiresAt != 0 && time.Now().After(camera.ExpiresAt.Time()) && !g.reporter.isReady()
}

// restoreAssignment lets a gateway that starts while the cluster is unreachable record its cameras.
func (g *gateway) restoreAssignment() {
	var saved client.GatewayAssignment
	if err := readStateFile(g.settings.StateDirectory, assignmentFileName, &saved); err != nil {
		g.logger.Warn("ignoring the saved list of cameras", "error", err)
	}
	g.assignment.Store(&assignment{})
	g.applyAssignment(saved, false)
}

// applyAssignment starts the workers that received needs. Unless it is current, no camera is pulled: another gateway has
// probably taken it, and the cluster would get its video twice.
func (g *gateway) applyAssignment(received client.GatewayAssignment, isCurrent bool) {
	if len(received.Addresses) > 0 {
		if err := g.cluster.SetAddresses(received.Addresses); err != nil {
			g.logger.Warn("ignoring the nodes' addresses", "error", err)
		}
	}
	if !isCurrent && received.HasPeers {
		received.Digest = ""
		for index := range received.Cameras {
			received.Cameras[index].URL = ""
		}
	}
	next := newAssignment(received)
	if previous := g.assignment.Swap(next); previous.streamKey.Addresses == nil && next.streamKey.Addresses != nil {
		g.workerGroup.Go(func() { g.resumeBacklogs(next) })
	}
	g.mutex.Lock()
	for id, camera := range next.byID {
		if camera.URL != "" {
			g.findOrStartWorker(id, true)
		}
	}
	g.mutex.Unlock()
	g.wakeWorkers()
}

func (g *gateway) wakeWorkers() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, w := range g.workers {
		wait.Notify(w.wakeUp)
	}
}

func (g *gateway) getSpoolDirectory(camera media.CameraID) string {
	return filepath.Join(g.getSpoolRoot(), fmt.Sprintf(spoolNameFormat, camera))
}

// resumeBacklogs starts a worker for each spool that an earlier run has left with frames, or whose camera is gone.
func (g *gateway) resumeBacklogs(current *assignment) {
	entries, _ := os.ReadDir(g.getSpoolRoot()) // The first camera creates it.
	for _, entry := range entries {
		var id media.CameraID
		if _, err := fmt.Sscanf(entry.Name(), spoolNameFormat, &id); err != nil {
			continue
		}
		_, isAssigned := current.byID[id]
		if _, _, byteCount := spool.ReadBacklog(vfs.Default, g.getSpoolDirectory(id)); byteCount > 0 || !isAssigned {
			g.mutex.Lock()
			g.findOrStartWorker(id, true)
			g.mutex.Unlock()
		}
	}
	g.hasResumedBacklogs.Store(true)
}
