package api_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/sim/localcluster"
	"example.com/fieldcam/internal/sim/localcluster/clustertest"
)

const (
	// The fleet has one share link, footage request, upload override, gateway camera and ended call per camerasPerRecord cameras.
	camerasPerRecord  = 100
	maxBatchSize      = 5000
	maxIterationCount = 5
)

// BenchmarkFeatures times the routes and commands of gateways, callers, upload policies, share links, webhooks, layouts, external
// IDs, agents' management, selections and restores, by the number of registered cameras. One camera streams. Run it with -benchtime 5x or less,
// because each deletion removes what the same iteration of an earlier line has added.
func BenchmarkFeatures(b *testing.B) {
	for _, cameraCount := range []int{10, 100_000} {
		b.Run(fmt.Sprint(cameraCount), func(b *testing.B) { benchmarkFeatures(b, cameraCount) })
	}
}

func benchmarkFeatures(b *testing.B, cameraCount int) {
	f := newFixture(b, localcluster.Options{})
	w := f.newWorkstation(b)
	startAgent(b, w.runCommand("camera add 214 --group patrol"), b.TempDir())
	gateway, err := f.AddGateway(b.Context(), "east")
	require.NoError(b, err)
	require.NoError(b, gateway.Start(b.Context()))
	b.Cleanup(gateway.Kill)
	receiver := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	b.Cleanup(receiver.Close)

	var sheet strings.Builder
	sheet.WriteString("name,group,external ID\n")
	for id := 2; id <= cameraCount; id++ {
		fmt.Fprintf(&sheet, "unit-%d,district-%d,CAD-%d\n", id, id%20, id)
	}
	w.writeFile("fleet.csv", sheet.String())
	start := time.Now()
	w.runCommand("camera import fleet.csv")
	importDuration := time.Since(start)
	b.Run("first import", func(b *testing.B) { b.ReportMetric(float64(importDuration), "ns/op") })
	period := f.waitForFootage(b, 1)
	f.addFeatureRecords(b, cameraCount, period)

	for index := range maxIterationCount {
		require.NoError(b, os.Symlink(clustertest.BuildBinary(b), filepath.Join(w.directory, fmt.Sprint(index, ".bin"))))
	}
	var batch []string
	for id := 5; id <= min(cameraCount, maxBatchSize); id++ {
		batch = append(batch, strconv.Itoa(id))
	}
	replacer := strings.NewReplacer("RECEIVER", receiver.URL, "BATCH", strings.Join(batch, ","), "NOW", period.End.String(),
		"EXPIRY", period.End.Add(time.Hour).String(), "DIGEST", strings.Repeat("0", 64),
		"PERIOD", fmt.Sprintf(`"start":"%s","end":"%s"`, period.Start, period.End))
	for _, line := range listFeatureCalls() {
		b.Run(strings.ReplaceAll(line, "/api/v1", ""), func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				call := replacer.Replace(strings.ReplaceAll(line, "INDEX", strconv.Itoa(index)))
				if strings.Contains(line, " /") {
					response := f.sendRequest(b, f.Administrator.APIToken, call)
					require.Contains(b, []int{http.StatusOK, http.StatusNoContent}, response.status, response.body)
				} else {
					workstation{b, w.directory}.runCommand(call)
				}
			}
		})
	}
	benchmarkFeatureClients(b, f)
}

// benchmarkFeatureClients times what guests, dispatchers and consoles do.
func benchmarkFeatureClients(b *testing.B, f fixture) {
	_, linkSecret := createShareLink(b, f.admin, newShareRequest(1))
	var dispatchers []*client.Client
	for index := range f.Nodes() {
		dispatchers = append(dispatchers, f.newClient(b, index, f.addUser(b, fmt.Sprint("dispatcher-", index), viewer, "*")))
	}
	b.Run("open a share link", func(b *testing.B) {
		for b.Loop() {
			require.Equal(b, http.StatusOK, f.sendRequest(b, linkSecret, "GET /api/v1/guest-session").status)
		}
	})
	b.Run("100 caller links at once", func(b *testing.B) {
		for b.Loop() {
			var requests errgroup.Group
			for index := range 100 {
				requests.Go(func() error {
					_, err := dispatchers[index%len(dispatchers)].CreateCallerLink(b.Context(), client.CallerLinkRequest{})
					return err
				})
			}
			require.NoError(b, requests.Wait())
		}
	})
	for _, words := range []string{"", "unit 7"} {
		b.Run("complete camera view of "+strconv.Quote(words), func(b *testing.B) {
			view := client.NewConsoleView(client.Area{West: -180, South: -90, East: 180, North: 90}, []client.CameraID{1})
			view.List.Words = words
			for b.Loop() {
				for update, err := range f.admin.FollowCameras(b.Context(), view) {
					if require.NoError(b, err); update.Complete {
						break
					}
				}
			}
		})
	}
}

// listFeatureCalls returns requests and commands. INDEX becomes the iteration's index, and BATCH up to maxBatchSize camera IDs.
func listFeatureCalls() []string {
	return []string{
		"--version", "status", "GET /api/v1/status", "GET /metrics", "camera list", "camera show 214",

		"GET /api/v1/gateways", `POST /api/v1/gateways {"name":"api-INDEX"}`, "DELETE /api/v1/gateways/api-INDEX",
		`POST /api/v1/gateway-cameras {"name":"api-INDEX"}`,
		"gateway list", "gateway add west-INDEX", "gateway revoke west-INDEX", "camera add drone-INDEX --push",
		"camera set-source drone-INDEX --position 39.7,-104.9", "camera rotate drone-INDEX",

		"POST /api/v1/caller-links {}", "GET /api/v1/cameras?limit=50&state=ended", "caller link fire-INDEX", "camera list --state ended",

		"GET /api/v1/groups", `PUT /api/v1/groups/district-2/upload {"policy":"on_demand","upload_within_s":360INDEX}`,
		"GET /api/v1/cameras/2/upload", `PUT /api/v1/cameras/2/upload {"upload_within_s":360INDEX}`,
		"POST /api/v1/cameras/3/footage-requests {PERIOD}", "GET /api/v1/footage-requests?limit=50", "GET /api/v1/footage-requests",
		"upload list", "upload show unit-2", "upload set district-3 --policy on_demand --upload-within 1INDEXh",
		"upload override unit-3 --upload-within 1INDEXh", "footage request unit-4 --start 1INDEXm", "footage list",

		`POST /api/v1/share-links {"cameras":[1],"expires_at":"EXPIRY"}`, "GET /api/v1/share-links", "GET /api/v1/share-links?camera=1",
		`POST /api/v1/origins {"origin":"https://api-INDEX.example"}`,
		"share create 214 --expires-in 1h", "share list", "origin add https://cad-INDEX.example", "origin remove https://cad-INDEX.example",

		`POST /api/v1/webhooks {"name":"api-INDEX","url":"RECEIVER"}`, "GET /api/v1/webhooks", "POST /api/v1/webhooks/api-INDEX/test",
		"DELETE /api/v1/webhooks/api-INDEX", "webhook add cad-INDEX RECEIVER --groups district-2", "webhook list", "webhook test cad-INDEX",
		"webhook rotate cad-INDEX", "webhook delete cad-INDEX",

		`POST /api/v1/layouts {"name":"night-INDEX","cameras":[1,2,3]}`, "GET /api/v1/layouts", "GET /api/v1/cameras/1/thumbnail?time=NOW",
		`POST /api/v1/cameras/1/snapshots {"time":"NOW","sha256":"DIGEST"}`, "GET /api/v1/positions/extent",

		"GET /api/v1/cameras?external_id=CAD-7", "GET /api/v1/cameras?limit=50&search=cad-7", "GET /api/v1/cameras?limit=50&group=district-2",
		"camera set-external-id unit-2 NEW-INDEX", "event alert external:CAD-7 help-INDEX", "camera import fleet.csv --dry-run",

		"GET /api/v1/cameras/1/agent-log", "GET /api/v1/cameras/1/settings", "GET /api/v1/cameras?limit=50&has_error=true",
		`POST /api/v1/agents/reports {"cameras":[1]}`, `POST /api/v1/agents/reports {"filter":{"state":"live"}}`,
		`POST /api/v1/agents/settings {"cameras":[1],"set":{"max_bitrate_kbps":"100INDEX"}}`,
		`POST /api/v1/agents/settings {"all":true,"set":{"max_bitrate_kbps":"200INDEX"}}`, "GET /api/v1/cameras?limit=50&settings=pending",
		`POST /api/v1/agents/rotate-keys {"all":true}`,
		"fleet list --management supported", "fleet logs 214", "fleet report --state live -o INDEX.zip", "fleet rotate-keys 214",
		"fleet settings set 214 --max-bitrate-kbps 300INDEX", "fleet settings show 214", "fleet settings list --settings undone,refused",

		"release create-key INDEX --no-password", "release sign --key-file INDEX.key --version 9.0.INDEX INDEX.bin", "release add INDEX.bin.release",
		"release list", "fleet upgrade start 9.0.INDEX --all", "GET /api/v1/rollouts", "fleet upgrade list", "fleet upgrade status",

		"GET /api/v1/restore", "cluster changes",
		`POST /api/v1/cameras/move {"group":"moved-INDEX","cameras":[BATCH]}`, `POST /api/v1/cameras/reissue-keys {"cameras":[BATCH]}`,
		`POST /api/v1/holds {"case_number":"case-INDEX","cameras":[BATCH],PERIOD}`, "hold list",
		`POST /api/v1/cameras/revoke {"cameras":[BATCH]}`,
	}
}

// addFeatureRecords adds the records of camerasPerRecord.
func (f fixture) addFeatureRecords(b *testing.B, cameraCount int, period client.TimeRange) {
	const concurrency, linksPerAccount = 16, 500
	var requests errgroup.Group
	requests.SetLimit(concurrency)
	var dispatcher *client.Client
	for index := range (cameraCount + camerasPerRecord - 1) / camerasPerRecord {
		if index%linksPerAccount == 0 {
			dispatcher = f.newClient(b, 0, f.addUser(b, fmt.Sprint("desk-", index), viewer, "*"))
		}
		ctx, dispatcher, camera := b.Context(), dispatcher, client.CameraID(10+index*camerasPerRecord)
		requests.Go(func() error {
			if _, err := f.admin.CreateShareLink(ctx, newShareRequest(camera)); err != nil {
				return err
			}
			if _, err := f.admin.RequestFootage(ctx, camera, period); err != nil {
				return err
			}
			if err := f.admin.SetCameraUpload(ctx, camera, client.UploadSettings{Policy: client.UploadOnDemand}); err != nil {
				return err
			}
			if _, err := f.admin.AddGatewayCamera(ctx, client.NewGatewayCamera{NewCamera: client.NewCamera{Name: fmt.Sprint("pole-", index)}}); err != nil {
				return err
			}
			link, err := dispatcher.CreateCallerLink(ctx, client.CallerLinkRequest{})
			if err == nil {
				_, err = dispatcher.EndCallerLink(ctx, link.Camera)
			}
			return err
		})
	}
	require.NoError(b, requests.Wait())
}
