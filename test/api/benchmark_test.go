package api_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/sim/localcluster"
)

// BenchmarkInterfaces times each route over HTTPS and each command as a process, by the number of
// registered cameras. One camera streams.
func BenchmarkInterfaces(b *testing.B) {
	for _, cameraCount := range []int{10, 4000, 40_000} {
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

	period, callCount := f.waitForFootage(b, 1), 0
	for _, line := range []string{
		"GET /metrics", "GET /api/v1/alarms", "GET /api/v1/status", "GET /api/v1/groups", "GET /api/v1/positions", "GET /api/v1/users",
		"GET /api/v1/cameras", "GET /api/v1/cameras?sort=name", "GET /api/v1/cameras?limit=50", "GET /api/v1/cameras?limit=50&sort=last_contact",
		"GET /api/v1/cameras?limit=50&search=unit-7", "GET /api/v1/cameras?name=214", "GET /api/v1/cameras/1",
		"GET /api/v1/cameras/1/timeline?PERIOD", "GET /api/v1/cameras/1/replay?PERIOD", "GET /api/v1/export?camera=1&PERIOD",
		"GET /api/v1/positions/search?bbox=0,0,1,1&PERIOD", "GET /api/v1/audit", "GET /api/v1/audit?text=absent", "GET /api/v1/audit.csv",
		`POST /api/v1/cameras {"cameras":[{"name":"new-COUNT"}]}`, `PATCH /api/v1/cameras/2 {"name":"new-COUNT"}`,
		"POST /api/v1/cameras/2/rotate", `POST /api/v1/cameras/revoke {"cameras":[3]}`,
		"--version", "status", "camera list", "camera list --json", "camera show 214", "camera add new-COUNT", "camera move unit-5 group-COUNT",
		"camera import fleet.csv --dry-run", "__complete camera show unit-", "timeline 214 --start 1h", "hold add 214 --case COUNT --start 1h",
		"retention set patrol 30d", "user add user-COUNT", "token create token-COUNT", "audit 214",
	} {
		b.Run(strings.ReplaceAll(line, "/api/v1", ""), func(b *testing.B) {
			for b.Loop() {
				callCount++
				call := strings.NewReplacer("COUNT", fmt.Sprint(callCount), "PERIOD", "start="+period.Start.String()+"&end="+period.End.String()).Replace(line)
				if strings.Contains(line, " /") {
					response := f.sendRequest(b, f.Administrator.APIToken, call)
					require.Equal(b, http.StatusOK, response.status, response.body)
				} else {
					workstation{b, w.directory}.runCommand(call)
				}
			}
		})
	}
}
