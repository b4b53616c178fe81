package gateway

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.com/fieldcam/internal/agent"
	"example.com/fieldcam/internal/gateway/push"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
	"example.com/fieldcam/internal/wire"
)

// workerTick is the period of a fixed camera's positions, as of a GPS receiver's.
const workerTick = time.Second

// finalStatusTimeout is how long after the end of its source an agent with no backlog may take to connect, and to report why it ended.
const finalStatusTimeout = 10 * time.Second

// worker owns one camera's spool, source and claim, for as long as the camera has a source or a backlog on this gateway.
type worker struct {
	gateway *gateway
	id      media.CameraID
	logger  *slog.Logger
	// captures carries the connections that push. sessionCount is the number that are running or about to be sent.
	captures     chan *capture
	sessionCount int
	wakeUp       chan struct{}
	summary      atomic.Pointer[workerSummary]

	// The remaining fields belong to the worker's goroutine.
	camera  *agent.HostedCamera // nil while the spool is closed
	current *capture            // nil while there is no source
	claimer claimer
	// isClean says that the spool need not be opened until there is a source.
	isClean bool
	// streamKey, secretDigest and delay are what camera was last configured with.
	streamKey    wire.StreamKey
	secretDigest wire.PublicKey
	delay        media.SourceDelay
	// lostAt is when the cluster last refused a claim for the source.
	lostAt time.Time
	// endedAt is when the latest source ended by itself.
	endedAt    time.Time
	failureLog rate.Sometimes
}

// workerSummary describes one worker, or the sum of all.
type workerSummary struct {
	sourceCount  int
	backlogBytes int64
	// isHandingOver says that a gateway that stops has a reason to wait.
	isHandingOver bool
}

// findOrStartWorker needs g.mutex. A new worker opens the spool only for a source, unless mayHaveBacklog is set.
func (g *gateway) findOrStartWorker(id media.CameraID, mayHaveBacklog bool) *worker {
	w := g.workers[id]
	if w == nil {
		w = &worker{
			gateway: g, id: id, logger: g.logger.With("camera_id", id), captures: make(chan *capture), wakeUp: make(chan struct{}, 1),
			claimer: newClaimer(), isClean: !mayHaveBacklog, failureLog: rate.Sometimes{Interval: time.Minute},
		}
		w.summary.Store(&workerSummary{})
		g.workers[id] = w
		g.workerGroup.Go(func() { w.run(g.workerContext) })
	}
	return w
}

func (g *gateway) summarizeWorkers() (total workerSummary) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, w := range g.workers {
		summary := w.summary.Load()
		total.sourceCount += summary.sourceCount
		total.backlogBytes += summary.backlogBytes
		total.isHandingOver = total.isHandingOver || summary.isHandingOver
	}
	return total
}

func (w *worker) run(ctx context.Context) {
	defer w.closeCamera()
	ticker := time.NewTicker(workerTick)
	defer ticker.Stop()
	for !w.reconcile(ctx) {
		var sourceDone, sourceChanges <-chan struct{}
		if w.current != nil {
			sourceDone, sourceChanges = w.current.done, w.current.changes
		}
		select {
		case <-ctx.Done():
			return
		case next := <-w.captures:
			w.startCapture(next)
		case <-sourceDone:
			w.stopCapture(nil)
			w.endedAt = time.Now()
		case <-w.claimer.refusals:
			w.claimer.noteRefusal()
		case err := <-w.claimer.results:
			w.finishClaim(err)
		case <-ticker.C:
			w.captureFixedPosition()
		case <-sourceChanges:
		case <-w.wakeUp:
		}
	}
}

// reconcile makes the source, the key and the claim follow the assignment. It reports whether the worker has ended.
func (w *worker) reconcile(ctx context.Context) (hasEnded bool) {
	latest := w.gateway.assignment.Load()
	assigned := latest.byID[w.id]
	assigned.URL = w.getPullURL(latest)
	w.followPullURL(assigned)
	if w.current != nil && w.gateway.isExpired(assigned) {
		w.logger.Info("the caller's link has expired", "expires_at", assigned.ExpiresAt.Time())
		w.loseCapture(push.ErrRefused)
	}
	if w.camera == nil && w.claimer.isSuspended(assigned.secretDigest, w.secretDigest) {
		return false
	}
	if w.camera == nil && (w.isClean || w.openCamera(assigned.secretDigest) != nil) {
		return w.tryToEnd()
	}
	status, err := w.camera.GetStatus()
	if err != nil {
		w.logger.Error("restarting the camera's agent", "error", err)
		w.closeCamera()
		return false
	}
	summary := workerSummary{backlogBytes: int64(status.BacklogBytes), isHandingOver: status.IsConnected && status.BacklogFrames > status.StuckFrames}
	if c := w.current; c != nil {
		summary.sourceCount, summary.isHandingOver = 1, summary.isHandingOver || c.hasVideo.Load()
		w.configureCamera(c.secretDigest, assigned.delay)
		w.camera.SetDelayUnknown(!c.isDelayKnown.Load() && assigned.delay == 0)
		w.notePullResult(c)
		c.isConnected.Store(status.IsConnected)
	} else {
		w.configureCamera(assigned.secretDigest, w.delay)
	}
	w.summary.Store(&summary)
	awaitsSession := !status.IsConnected && !assigned.HasOtherHolder && time.Since(w.endedAt) < finalStatusTimeout
	if w.current == nil && status.IsFinished && !awaitsSession {
		w.closeCamera()
		return w.tryToEnd()
	}
	w.startClaimIfDue(ctx, assigned, status)
	return false
}

// getPullURL returns "" if this gateway should not pull the camera.
func (w *worker) getPullURL(latest *assignment) string {
	answeredAt := w.gateway.reporter.answeredAt.Load()
	isOlderThanLoss := !w.lostAt.IsZero() && (answeredAt == nil || answeredAt.Sub(w.lostAt) < reportTimeout)
	if isOlderThanLoss || w.gateway.isStopping.Load() && !latest.hasPeers {
		return ""
	}
	return latest.byID[w.id].URL
}

func (w *worker) followPullURL(assigned assignedCamera) {
	if c := w.current; c != nil && c.isPull() && (c.settings.Location != assigned.URL || c.secretDigest != assigned.secretDigest) {
		w.stopCapture(context.Canceled)
	}
	if w.current == nil && assigned.URL != "" {
		w.startCapture(w.gateway.newPullCapture(assigned))
	}
}

// notePullResult keeps the camera among the refused ones of the reports while its pull fails.
func (w *worker) notePullResult(c *capture) {
	g := w.gateway
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if c.isPull() && c.hasFailed.Load() {
		g.refusedAt[w.id] = time.Now()
	} else if c.hasVideo.Load() {
		delete(g.refusedAt, w.id)
	}
}

// tryToEnd removes a worker whose spool is closed, unless that may have a backlog, or a source is about to need it.
func (w *worker) tryToEnd() bool {
	g := w.gateway
	w.summary.Store(&workerSummary{})
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !w.isClean || w.sessionCount > 0 || g.assignment.Load().byID[w.id].URL != "" {
		return false
	}
	delete(g.workers, w.id)
	return true
}

func (w *worker) startCapture(next *capture) {
	w.stopCapture(push.ErrReplaced)
	if err := w.openCamera(next.secretDigest); err != nil {
		next.hasFailed.Store(true)
		w.notePullResult(next)
		next.fail(err)
		return
	}
	w.configureCamera(next.secretDigest, w.gateway.assignment.Load().byID[w.id].delay)
	w.current = next
	w.claimer.requestClaim()
	camera := w.camera
	w.gateway.workerGroup.Go(func() { next.runSource(camera) })
}

// stopCapture waits until the current source, if there is one, has passed on its last frame.
func (w *worker) stopCapture(cause error) {
	if w.current != nil {
		w.current.cancel(cause)
		<-w.current.done
		w.current = nil
	}
}

func (w *worker) captureFixedPosition() {
	position := w.gateway.assignment.Load().byID[w.id].Position
	if position != nil && w.current != nil && w.current.wasGranted {
		w.camera.CapturePosition(*position)
	}
}

// openCamera does nothing if the spool is open.
func (w *worker) openCamera(secretDigest wire.PublicKey) (err error) {
	if w.camera != nil {
		return nil
	}
	g := w.gateway
	if w.streamKey = g.assignment.Load().streamKey; w.streamKey.Addresses == nil {
		return errors.New("the gateway was revoked")
	}
	w.streamKey.Camera, w.streamKey.Private = w.id, g.identity.deriveCameraKey(w.id, secretDigest)
	w.secretDigest, w.delay = secretDigest, 0
	refusals := w.claimer.refusals
	w.camera, err = agent.OpenHostedCamera(agent.HostedConfig{
		Key: w.streamKey.Encode(), SpoolDirectory: g.getSpoolDirectory(w.id), SpoolLimit: int64(g.settings.SpoolLimit),
		Version: g.version, Logger: w.logger, OnRefusal: func() { wait.Notify(refusals) },
	})
	if err != nil {
		w.failureLog.Do(func() { w.logger.Error("cannot open the camera's spool", "error", err) })
	}
	w.claimer.requestClaim()
	return err
}

func (w *worker) configureCamera(secretDigest wire.PublicKey, delay media.SourceDelay) {
	if secretDigest != w.secretDigest {
		w.streamKey.Private = w.gateway.identity.deriveCameraKey(w.id, secretDigest)
		w.claimer.requestClaim()
	} else if delay == w.delay {
		return
	}
	w.secretDigest, w.delay = secretDigest, delay
	w.camera.Reconfigure(w.streamKey.Encode(), delay)
}

// closeCamera also removes an empty spool whose camera is gone. Any other keeps its identity, which spares the next source a commit.
func (w *worker) closeCamera() {
	if w.stopCapture(context.Canceled); w.camera == nil {
		return
	}
	w.claimer.cancelClaim()
	status, _ := w.camera.GetStatus() // After a failure, IsFinished is false.
	err := w.camera.Close()
	w.isClean = status.IsFinished
	if _, isAssigned := w.gateway.assignment.Load().byID[w.id]; err == nil && status.IsFinished && !isAssigned {
		err = os.RemoveAll(w.gateway.getSpoolDirectory(w.id))
	}
	if w.camera = nil; err != nil {
		w.logger.Error("the spool was not closed in order", "error", err)
	}
}
