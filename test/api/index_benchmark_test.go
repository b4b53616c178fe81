package api_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/sim/localcluster"
)

// BenchmarkLogSearches times searches and alerts at a node that is no index node, by the number of nodes in three sites. The
// cluster has 100,000 cameras, each with an audit event, and 20,000 bookmarks. The last round runs while a site hangs.
func BenchmarkLogSearches(b *testing.B) {
	for _, nodeCount := range []int{6, 60} {
		b.Run(fmt.Sprint(nodeCount), func(b *testing.B) { benchmarkLogSearches(b, nodeCount) })
	}
}

func benchmarkLogSearches(b *testing.B, nodeCount int) {
	const cameraCount, bookmarkCount, siteCount = 100_000, 20_000, 3
	f := newFixture(b, localcluster.Options{NodeCount: nodeCount, Configure: func(index int, node *config.Node) {
		node.FailureDomain = fmt.Sprint("site", index%siteCount)
	}})
	w, token := f.newWorkstation(b), f.Administrator.APIToken
	w.writeFile("fleet.csv", newSheet(cameraCount))
	w.runCommand("camera import fleet.csv")
	var writers errgroup.Group
	const writerCount = 120
	for writer := range writerCount {
		writers.Go(func() error {
			for number := writer; number < bookmarkCount; number += writerCount {
				line := fmt.Sprintf(`POST /api/v1/cameras/%d/events {"kind":"bookmark","text":"Traffic stop, call 27-%06d"}`, 1+number*5, number)
				if response := f.sendNodeRequest(b, writer%nodeCount, token, line); response.status != http.StatusOK {
					return fmt.Errorf("%s: %s", line, response.body)
				}
			}
			return nil
		})
	}
	require.NoError(b, writers.Wait())

	// The reader is in site 1 and the raiser in site 0, so the hanging site 2 has neither.
	readerIndex, raiser := nodeCount-2, f.newClient(b, nodeCount-3, token)
	_, updates := followAlerts(b, f.newClient(b, readerIndex, token))
	runRound := func(b *testing.B) {
		for _, path := range []string{
			"audit", "audit?camera_name=unit-77777", "audit?actor=nobody", "audit?text=absent", "events", "events?text=27-000007",
			"events?camera=6", "cameras/6/events?start=2020-01-01T00:00:00Z&end=2100-01-01T00:00:00Z", "alerts",
			"modem-usage?limit=50", "cameras/6/modems",
		} {
			reportDurations(b, strings.ReplaceAll(strings.Split(path, "?start")[0], "/", "-"), func() {
				response := f.sendNodeRequest(b, readerIndex, token, "GET /api/v1/"+path)
				require.Equal(b, http.StatusOK, response.status, response.body)
			})
		}
		reportDurations(b, "alert delivery", func() {
			var request errgroup.Group
			request.Go(func() error {
				_, err := raiser.AddEvent(b.Context(), 1, client.NewEvent{Kind: client.EventAlert, Text: "Officer needs help"})
				return err
			})
			require.Len(b, receiveUpdate(b, updates).Opened, 1)
			require.NoError(b, request.Wait())
		})
	}
	b.Run("all sites", runRound)
	for index := siteCount - 1; index < nodeCount; index += siteCount {
		require.NoError(b, f.Pause(index))
	}
	b.Run("one site hangs", runRound)
}

func reportDurations(b *testing.B, name string, operation func()) {
	b.Run(name, func(b *testing.B) {
		var durations []time.Duration
		for b.Loop() {
			start := time.Now()
			operation()
			durations = append(durations, time.Since(start))
		}
		slices.Sort(durations)
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(durations[len(durations)/2].Seconds()*1000, "p50-ms")
		b.ReportMetric(durations[len(durations)-1].Seconds()*1000, "max-ms")
	})
}
