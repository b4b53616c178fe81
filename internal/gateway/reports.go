package gateway

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/wait"
)

const (
	reportInterval = time.Second
	// reportTimeout leaves time for a further report before the other gateways take this one's cameras.
	reportTimeout = 2 * time.Second
	// minReportInterval limits the reports that unknown secrets cause.
	minReportInterval = 100 * time.Millisecond
	// readyTimeout is how long the gateway counts as ready after a report.
	readyTimeout = 5 * time.Second

	// refusalDuration is how long a gateway leaves a camera that it could not pull to the others.
	refusalDuration = time.Minute
	// maxRefusedCameras keeps a report within the size that a node accepts.
	maxRefusedCameras = 1000
)

// reporter lets any goroutine wait for an early report.
type reporter struct {
	run      uint32
	requests chan struct{}
	// answeredAt is the time of the latest successful report.
	answeredAt atomic.Pointer[time.Time]

	mutex sync.Mutex // A leaf lock.
	// next is the report that has not started, or nil if nobody waits for it.
	next *reportResult
}

type reportResult struct {
	done chan struct{}
	err  error
}

func newReporter() reporter { return reporter{run: rand.Uint32(), requests: make(chan struct{}, 1)} }

// refreshAssignment returns once the assignment includes every commit that preceded the call.
func (r *reporter) refreshAssignment(ctx context.Context) error {
	r.mutex.Lock()
	if r.next == nil {
		r.next = &reportResult{done: make(chan struct{})}
	}
	result := r.next
	r.mutex.Unlock()
	wait.Notify(r.requests)
	select {
	case <-result.done:
		return result.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (r *reporter) takeAwaitedResult() (result *reportResult) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	result, r.next = r.next, nil
	return result
}

func (r *reporter) isReady() bool {
	answeredAt := r.answeredAt.Load()
	return answeredAt != nil && time.Since(*answeredAt) < readyTimeout
}

func (g *gateway) runReports(ctx context.Context) {
	ticker, failureLog := time.NewTicker(reportInterval), &rate.Sometimes{Interval: time.Minute}
	defer ticker.Stop()
	unsaved := make(chan client.GatewayAssignment, 1)
	defer close(unsaved)
	g.workerGroup.Go(func() { g.saveAssignments(unsaved) })
	for {
		awaited := g.reporter.takeAwaitedResult()
		err := g.sendReport(ctx, awaited != nil, unsaved)
		if awaited != nil {
			awaited.err = err
			close(awaited.done)
		}
		if err == nil {
			failureLog = &rate.Sometimes{Interval: time.Minute}
		} else if ctx.Err() == nil {
			g.metrics.failedReports.Inc()
			failureLog.Do(func() { g.logger.Warn("cannot report to the cluster", "error", err) })
		}
		if wait.Sleep(ctx, minReportInterval) != nil {
			return
		}
		select {
		case <-ctx.Done():
		case <-ticker.C:
		case <-g.reporter.requests:
		}
	}
}

// saveAssignments has its own goroutine, so that a stalled disk delays no report.
func (g *gateway) saveAssignments(unsaved <-chan client.GatewayAssignment) {
	for received := range unsaved {
		if err := writeStateFile(g.settings.StateDirectory, assignmentFileName, received); err != nil {
			g.logger.Warn("cannot save the list of cameras", "error", err)
		}
	}
}

func (g *gateway) sendReport(ctx context.Context, needsCurrentState bool, unsaved chan client.GatewayAssignment) error {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	report := g.buildReport()
	report.NeedsCurrentState = needsCurrentState
	received, err := g.cluster.ReportGateway(ctx, report)
	switch {
	case err == nil:
		defer g.reporter.answeredAt.Store(new(time.Now()))
	case apierror.HasCode(err, apierror.Unauthenticated): // It goes on asking, because the merge after a restore may bring it back.
		err = fmt.Errorf("%w; %w", err, ErrNotEnrolled)
	default:
		return err
	}
	if received.Digest != report.AssignmentDigest || err != nil && len(g.assignment.Load().byID) > 0 {
		g.applyAssignment(received, true)
		select {
		case <-unsaved:
		default:
		}
		unsaved <- received
	}
	return err
}

func (g *gateway) buildReport() client.GatewayReport {
	settings, summary := &g.settings, g.summarizeWorkers()
	report := client.GatewayReport{
		Run: g.reporter.run, Version: g.version, CameraCount: summary.sourceCount, BacklogBytes: summary.backlogBytes,
		IsStopping: g.isStopping.Load(), AssignmentDigest: g.assignment.Load().digest,
		Endpoints: client.GatewayEndpoints{
			RTMPS: settings.FormatPublicURL("rtmps", settings.RTMPSListen), RTMP: settings.FormatPublicURL("rtmp", settings.RTMPListen),
			SRT: settings.FormatPublicURL("srt", settings.SRTListen), HTTPS: settings.PublicURL,
		},
	}
	for _, network := range g.pullNetworks {
		report.PullNetworks = append(report.PullNetworks, network.String())
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, request := range g.assignment.Load().requests {
		if g.hasResumedBacklogs.Load() && g.workers[request.Camera] == nil {
			report.FinishedRequests = append(report.FinishedRequests, request)
		}
	}
	for camera, refusedAt := range g.refusedAt {
		if time.Since(refusedAt) > refusalDuration {
			delete(g.refusedAt, camera)
		} else {
			report.RefusedCameras = append(report.RefusedCameras, camera)
		}
	}
	slices.Sort(report.RefusedCameras)
	report.RefusedCameras = report.RefusedCameras[:min(len(report.RefusedCameras), maxRefusedCameras)]
	return report
}
