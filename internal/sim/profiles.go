package sim

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/sim/plan"
	"example.com/fieldcam/internal/sim/report"
	"example.com/fieldcam/internal/sim/timing"
)

const (
	// faultPeriodLength is how long the period that begins with the first node fault lasts.
	faultPeriodLength = 4 * time.Second
	// profileMargin lets a node finish one profile before the next period, or a fault, begins.
	profileMargin = 500 * time.Millisecond
)

// period is a part of the run for which each node gets one CPU profile.
type period struct {
	name string
	plan.Interval
}

// listPeriods divides the measured time at the first node fault.
func (r *run) listPeriods() []period {
	measured := r.plan.Measured
	faultStart := measured.End
	for _, action := range r.plan.Actions {
		if action.Type.IsNodeFault() {
			faultStart = min(faultStart, action.Start)
		}
	}
	faultEnd := min(faultStart.Add(faultPeriodLength+profileMargin), measured.End)
	return slices.DeleteFunc([]period{
		{"steady", plan.Interval{Start: measured.Start, End: faultStart}},
		{"first fault", plan.Interval{Start: faultStart, End: faultEnd}},
		{"later", plan.Interval{Start: faultEnd, End: measured.End}},
	}, func(p period) bool { return p.End.Sub(p.Start) < time.Second+profileMargin })
}

// profileNodes profiles each observed node in each of periods, and returns after the last.
func (r *run) profileNodes(ctx context.Context, periods ...period) {
	transport := &http.Transport{TLSClientConfig: r.clientConfig.TLS.Clone(), DialContext: r.clientConfig.DialContext}
	defer transport.CloseIdleConnections()
	var group sync.WaitGroup
	defer group.Wait()
	for _, n := range r.nodes {
		if !n.isObserved {
			continue
		}
		group.Go(func() {
			for _, p := range periods {
				if r.clock.waitUntil(ctx, p.Start) {
					r.profileNode(ctx, &http.Client{Transport: transport}, n, p)
				}
			}
		})
	}
}

// profileNode adds nothing for a node that does not answer by the end of the period, as under a fault.
func (r *run) profileNode(ctx context.Context, httpClient *http.Client, n *node, p period) {
	duration := (p.End.Sub(p.Start) - profileMargin).Truncate(time.Second)
	ctx, cancel := context.WithTimeout(ctx, p.End.Add(profileMargin).Sub(r.clock.now()))
	defer cancel()
	result := report.NodePeriod{Name: p.name, StartS: p.Start.Sub(r.plan.Measured.Start).Seconds()}
	var waits sync.WaitGroup
	if n.getPID != nil {
		waits.Go(func() { result.Waits = r.measureWaits(ctx, n.getPID(), r.clock.now().Add(duration)) })
	}
	content, err := r.fetchProfile(ctx, httpClient, n, duration)
	waits.Wait()
	if err != nil {
		return
	}
	n.profiles = append(n.profiles, nodeProfile{result, content})
}

func (r *run) fetchProfile(ctx context.Context, httpClient *http.Client, n *node, duration time.Duration) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("%s/debug/pprof/profile?seconds=%.0f", n.baseURL, duration.Seconds()), nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+r.clientConfig.Token)
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("profile %s: %s", n.baseURL, response.Status)
	}
	return io.ReadAll(response.Body)
}

// nodeProfile is a CPU profile that has not been parsed, since that would take CPU time from the run.
type nodeProfile struct {
	report.NodePeriod
	content []byte
}

// addProfiles attributes the nodes' profiles, and writes them to directory unless it is empty.
func (r *run) addProfiles(nodes []report.Node, directory string) (err error) {
	for index, n := range r.nodes {
		for _, profile := range n.profiles {
			if profile.Subsystems, profile.Activities, err = timing.AttributeProfile(profile.content); err != nil {
				return fmt.Errorf("parse the profile of node %d: %w", index, err)
			}
			nodes[index].Periods = append(nodes[index].Periods, profile.NodePeriod)
			if directory == "" {
				continue
			}
			name := fmt.Sprintf("node%d-%s.pprof", n.id, strings.ReplaceAll(profile.Name, " ", "-"))
			if err := os.WriteFile(filepath.Join(directory, name), profile.content, 0o644); err != nil {
				return err
			}
		}
	}
	return nil
}

// measureWaits follows the threads of a local process until end. The kernel counts their waits for a core, and their state is sampled for the disk.
func (r *run) measureWaits(ctx context.Context, pid int, end media.Instant) *report.NodeWaits {
	start, firstWait := r.clock.now(), sumRunQueueTime(pid)
	var sampleCount, blockedCount float64
	// Random intervals avoid the phase of the store's periodic syncs.
	for r.clock.waitUntil(ctx, min(end, r.clock.now().Add(rand.N(2*usageInterval)))) && r.clock.now() < end {
		sampleCount, blockedCount = sampleCount+1, blockedCount+float64(countBlockedThreads(pid))
	}
	return &report.NodeWaits{CPU: max(sumRunQueueTime(pid)-firstWait, 0).Seconds() / r.clock.now().Sub(start).Seconds(), Disk: blockedCount / max(sampleCount, 1)}
}
