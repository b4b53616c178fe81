package api_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/test/syntheticfootage"
)

// BenchmarkInterfaces times each route over HTTPS and each command as a process, by the number of
// registered cameras. One camera streams.
func BenchmarkInterfaces(b *testing.B) {
	for _, cameraCount := range []int{10, 4000, 100_000} {
		b.Run(fmt.Sprint(cameraCount), func(b *testing.B) { benchmarkInterfaces(b, cameraCount) })
	}
}

func benchmarkInterfaces(b *testing.B, cameraCount int) {
	f := newFixture(b, localcluster.Options{})
	w := f.newWorkstation(b)
	startAgent(b, w.runCommand("camera add 214 --group patrol"), b.TempDir())
	w.writeFile("fleet.csv", newSheet(cameraCount-1))
	start := time.Now()
	w.runCommand("camera import fleet.csv")
	importDuration := time.Since(start)
	b.Run("first import", func(b *testing.B) { b.ReportMetric(float64(importDuration), "ns/op") })

	benchmarkCalls(b, f, w, f.waitForFootage(b, 1),
		"GET /metrics", "GET /api/v1/alarms", "GET /api/v1/status", "GET /api/v1/groups", "GET /api/v1/positions", "GET /api/v1/users",
		"GET /api/v1/cameras", "GET /api/v1/cameras?sort=name", "GET /api/v1/cameras?limit=50",
		"GET /api/v1/cameras?limit=50&sort=last_contact", "GET /api/v1/cameras?limit=50&state=live",
		"GET /api/v1/cameras?limit=50&search=unit-7", "GET /api/v1/cameras?name=214", "GET /api/v1/cameras/1",
		"GET /api/v1/cameras/1/timeline?PERIOD", "GET /api/v1/cameras/1/replay?PERIOD", "GET /api/v1/export?camera=1&PERIOD",
		"GET /api/v1/positions/search?bbox=0,0,1,1&PERIOD", "GET /api/v1/audit", "GET /api/v1/audit?text=absent", "GET /api/v1/audit.csv",
		`POST /api/v1/cameras {"cameras":[{"name":"new-COUNT"}]}`, `PATCH /api/v1/cameras/2 {"name":"new-COUNT"}`,
		"POST /api/v1/cameras/2/rotate", `POST /api/v1/cameras/revoke {"cameras":[3]}`,
		"--version", "status", "camera list", "camera list --json", "camera show 214", "camera add new-COUNT",
		"camera move unit-5 group-COUNT",
		"camera import fleet.csv --dry-run", "__complete camera show unit-", "timeline 214 --start 1h",
		"hold add 214 --case COUNT --start 1h",
		"retention set patrol 30d --yes", "user add user-COUNT", "token create token-COUNT", "audit 214",
	)
}

// BenchmarkRecordings times each route and command that depends on recordings, by their length. A period is
// the whole recording unless it says otherwise.
func BenchmarkRecordings(b *testing.B) {
	for _, length := range []time.Duration{10 * time.Minute, 72 * time.Hour} {
		b.Run(length.String(), func(b *testing.B) {
			f := newFixture(b, localcluster.Options{})
			w := f.newWorkstation(b)
			w.writeFile("fleet.csv", newSheet(syntheticfootage.CameraCount))
			w.runCommand("camera import fleet.csv")
			period, err := syntheticfootage.WriteFootage(b.Context(), f.Cluster, int(length.Minutes()))
			require.NoError(b, err)
			waitUntil(b, "the nodes have compared their footage", func() bool {
				status, err := f.admin.GetStatus(b.Context())
				return err == nil && status.Storage.RepairComplete
			})
			w.runCommand("export id:1 --start 4d -o whole.zip")
			benchmarkCalls(b, f, w, period,
				"GET /metrics", "GET /api/v1/status", "GET /api/v1/cameras/1/timeline?MINUTE", "GET /api/v1/cameras/1/timeline?PERIOD",
				"GET /api/v1/cameras/1/replay?MINUTE", "GET /api/v1/cameras/1/replay?PERIOD",
				"GET /api/v1/export?camera=1&MINUTE", "GET /api/v1/export?camera=1&PERIOD",
				"GET /api/v1/cameras/1/positions?MINUTE", "GET /api/v1/cameras/1/positions?DAY",
				"GET /api/v1/positions/search?bbox=-99,39,-98,40&PERIOD", "GET /api/v1/positions/search?bbox=0,0,1,1&PERIOD",
				"GET /api/v1/positions/search?latitude=39.83&longitude=-98.58&radius_m=300&PERIOD",
				"status", "timeline id:1 --start 4d", "replay id:1 --start 4d", "export id:1 --start 4d -o COUNT.zip",
				"verify whole.zip --public-key KEY",
				"position track id:1 --start 24h", "position search --latitude 39.83 --longitude -98.58 --start 4d",
				"hold add id:1 --case COUNT --start 4d", "hold list", "retention list",
				`PUT /api/v1/groups/district%201/retention?confirm_deletion=true {"retention_s":2592000}`,
			)
		})
	}
}

// benchmarkCalls runs each line as a request or a command. COUNT becomes a unique number, KEY the export key,
// PERIOD a query for period, and MINUTE and DAY queries for its first minute and day.
func benchmarkCalls(b *testing.B, f fixture, w workstation, period client.TimeRange, lines ...string) {
	callCount, query := 0, "start="+period.Start.String()+"&end="
	replacer := strings.NewReplacer("PERIOD", query+period.End.String(), "MINUTE", query+period.Start.Add(time.Minute).String(),
		"DAY", query+period.Start.Add(24*time.Hour).String(), "KEY", w.runCommand("export-key"))
	for _, line := range lines {
		b.Run(strings.ReplaceAll(line, "/api/v1", ""), func(b *testing.B) {
			for b.Loop() {
				callCount++
				call := replacer.Replace(strings.ReplaceAll(line, "COUNT", fmt.Sprint(callCount)))
				if strings.Contains(line, " /") {
					response := f.sendRequest(b, f.Administrator.APIToken, call)
					require.Contains(b, []int{http.StatusOK, http.StatusNoContent}, response.status, response.body)
				} else {
					workstation{b, w.directory}.runCommand(call)
				}
			}
		})
	}
}
