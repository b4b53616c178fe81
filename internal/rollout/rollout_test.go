package rollout

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"aead.dev/minisign"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/control/controltest"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/release"
)

const testVersion = "2.0.0"

// testCluster runs a Service for each node on one store. It needs a synctest bubble.
type testCluster struct {
	t     testing.TB
	store *controltest.Store
	nodes []control.NodeInfo
	// services is indexed by the node's ID less one.
	services []*Service

	mutex        sync.Mutex
	downNodes    []control.NodeID
	observations map[media.CameraID]Observation
	events       []string
}

type testMesh struct {
	*testCluster
	mux *http.ServeMux
}

func (m testMesh) Mux() *http.ServeMux { return m.mux }

func (m testMesh) IsReachable(node control.NodeID) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return !slices.Contains(m.downNodes, node)
}

func (m testMesh) SendRequest(ctx context.Context, node control.NodeID, method, path string, body io.Reader, readBody func(io.Reader) error) error {
	response := httptest.NewRecorder()
	if m.services[node-1].config.Mesh.Mux().ServeHTTP(response, httptest.NewRequestWithContext(ctx, method, path, body)); response.Code != http.StatusOK {
		return errors.New(response.Body.String())
	}
	return readBody(response.Body)
}

func (m testMesh) SendStream(ctx context.Context, node control.NodeID, method, path string, body io.Reader, readBody func(io.Reader) error) error {
	return m.SendRequest(ctx, node, method, path, body, readBody)
}

// newTestCluster has one node in each of domains. They do not run until startNodes.
func newTestCluster(t testing.TB, domains ...string) *testCluster {
	c := &testCluster{t: t, store: controltest.NewStore(), observations: map[media.CameraID]Observation{}}
	for index, domain := range domains {
		c.nodes = append(c.nodes, control.NodeInfo{ID: control.NodeID(index + 1), FailureDomain: domain})
		c.services = append(c.services, New(Config{
			Store: c.store, Mesh: testMesh{c, http.NewServeMux()}, Self: control.NodeID(index + 1), ListNodes: func() []control.NodeInfo { return c.nodes },
			StateDirectory: t.TempDir(), HasFreeBytes: func(int64) bool { return true }, IsAuthoritative: func() bool { return true },
			Observe: func(camera media.CameraID) Observation {
				c.mutex.Lock()
				defer c.mutex.Unlock()
				return c.observations[camera]
			},
			RecordEvent: func(action, _ string) {
				c.mutex.Lock()
				defer c.mutex.Unlock()
				c.events = append(c.events, action)
			},
			OnChange: func([]media.CameraID) {}, Now: func() media.Timestamp { return media.NewTimestamp(time.Now()) }, Logger: slog.New(slog.DiscardHandler),
		}))
	}
	return c
}

func (c *testCluster) startNodes() {
	var group sync.WaitGroup
	for _, service := range c.services {
		group.Go(func() { _ = service.Run(c.t.Context()) }) // It returns nil.
	}
	c.t.Cleanup(group.Wait)
}

func buildFile(t testing.TB, version release.Version, platform string) []byte {
	_, key, err := minisign.GenerateKey(nil)
	require.NoError(t, err)
	file, err := release.Build([]byte("executable"), version, platform, key)
	require.NoError(t, err)
	return file
}

func (c *testCluster) addRelease(file []byte) error {
	_, err := c.services[0].AddRelease(c.t.Context(), file, "admin")
	return err
}

// listHolders returns the indexes of the nodes that have exactly file.
func (c *testCluster) listHolders(file []byte) (indexes []int) {
	header, _ := release.ParseHeader(file)
	for index, service := range c.services {
		if stored, _ := os.ReadFile(service.getLocalPath(formatLocalName(header.Encoded))); slices.Equal(stored, file) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// startRollout selects the cameras 1 to cameraCount, of which those with even IDs have video.
func (c *testCluster) startRollout(cameraCount int, percents ...int) string {
	candidates := make([]Candidate, cameraCount)
	for index := range candidates {
		candidates[index] = Candidate{ID: media.CameraID(index + 1), State: []client.CameraState{client.CameraNoVideo, client.CameraLive}[index%2]}
	}
	started, err := c.services[0].StartRollout(c.t.Context(), client.NewRollout{Version: testVersion, StagePercents: percents}, candidates, "admin")
	require.NoError(c.t, err)
	return started.ID
}

// listOffered returns the cameras that the last node offers a release, after the nodes have taken their steps.
func (c *testCluster) listOffered() (cameras []media.CameraID) {
	time.Sleep(time.Second)
	synctest.Wait()
	for camera := range media.CameraID(1000) {
		if c.services[len(c.services)-1].GetRevision(camera) != 0 {
			cameras = append(cameras, camera)
		}
	}
	return cameras
}

func (c *testCluster) reportPhase(phase release.Phase, cameras ...media.CameraID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, camera := range cameras {
		_, document := c.services[0].GetOffer(camera)
		offer := release.ParseOffer(document)
		c.observations[camera] = Observation{Version: offer.Version, Progress: release.Progress{Version: offer.Version, Attempt: offer.Attempt, Phase: phase}}
	}
}

func TestAReleaseIsListedOnlyWithCopiesInTwoDomains(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, file := newTestCluster(t, "a", "a", "a", "b"), buildFile(t, testVersion, "linux-arm")
		require.ErrorContains(t, c.addRelease(file[:len(file)-1]), "read the release file")
		c.downNodes = []control.NodeID{2, 3, 4}
		require.ErrorContains(t, c.addRelease(file), "no other node is reachable")
		require.Empty(t, c.services[0].ListReleases())
		c.downNodes = nil
		require.NoError(t, errors.Join(c.addRelease(file), c.addRelease(file)))
		require.Equal(t, []int{0, 3}, c.listHolders(file))
		require.Len(t, c.services[0].ListReleases(), 1)
		require.True(t, c.services[1].ListReleases()[0].Missing)
		require.ErrorContains(t, c.addRelease(buildFile(t, testVersion, "linux-arm")), "has another file")
		for index := 1; index < maxFileCount; index++ {
			require.NoError(t, c.addRelease(buildFile(t, testVersion, fmt.Sprint("linux-arm", index))))
		}
		require.ErrorContains(t, c.addRelease(buildFile(t, "3.0.0", "linux-arm")), "limit of 16")
	})
}

func TestEveryNodeFetchesRepairsAndDeletesTheFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, file := newTestCluster(t, "a", "a", "a", "b"), buildFile(t, testVersion, "linux-arm")
		require.NoError(t, c.addRelease(file))
		c.downNodes = []control.NodeID{1}
		c.startNodes()
		time.Sleep(time.Minute)
		require.Len(t, c.listHolders(file), 4)
		header, _ := release.ParseHeader(file)
		require.NoError(t, os.Truncate(c.services[2].getLocalPath(formatLocalName(header.Encoded)), int64(len(file)-1)))
		time.Sleep(scrubInterval)
		synctest.Wait()
		require.Len(t, c.listHolders(file), 4)
		require.NoError(t, c.services[1].DeleteRelease(t.Context(), testVersion))
		synctest.Wait()
		require.Empty(t, c.listHolders(file))
	})
}

func TestStagesAdvanceStopAndComplete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, "a", "b", "c")
		c.startNodes()
		require.NoError(t, c.addRelease(buildFile(t, testVersion, "linux-arm")))
		id, service := c.startRollout(100, 10, 40), c.services[1]
		first := c.listOffered()
		require.Len(t, first, 10)
		require.False(t, slices.ContainsFunc(first, func(camera media.CameraID) bool { return camera%2 == 1 }), "a camera without video is in the first stage")
		_, _, _, err := service.OpenFile(1, release.FormatFileName(testVersion, "linux-arm"))
		require.ErrorContains(t, err, "not offered")

		c.reportPhase(release.PhaseTrial, first...)
		c.reportPhase(release.PhaseUpgraded, first[:7]...)
		require.Len(t, c.listOffered(), 10)
		c.reportPhase(release.PhaseSkipped, first[8:]...)
		second := c.listOffered()
		require.Len(t, second, 40)

		c.reportPhase(release.PhaseUpgraded, second[:19]...)
		c.reportPhase(release.PhaseWaiting, second[19:]...)
		c.reportPhase(release.PhaseFailed, second[19])
		require.Len(t, c.listOffered(), 40, "1 of 20 is tolerated")
		c.reportPhase(release.PhaseFailed, second[20])
		require.Empty(t, c.listOffered())
		require.Contains(t, service.ListRollouts()[0].Reason, "2 of 21 upgrades failed")
		_, err = service.AdvanceRollout(t.Context(), id)
		require.ErrorContains(t, err, "resume it first")

		_, err = service.ResumeRollout(t.Context(), id, client.RolloutOptions{})
		require.NoError(t, err)
		require.Len(t, c.listOffered(), 40, "the failures of the earlier attempt do not count")
		c.reportPhase(release.PhaseUpgraded, second...)
		all := c.listOffered()
		c.reportPhase(release.PhaseUpgraded, all[1:]...)
		require.Len(t, c.listOffered(), 100)
		c.reportPhase(release.PhaseUpgraded, all[0])
		require.Empty(t, c.listOffered())
		require.Equal(t, phaseCounts{client.UpgradeUpgraded: 100}, service.ListRollouts()[0].Counts)
		require.Equal(t, []string{AdvanceAction, StopAction, AdvanceAction, FinishAction}, c.events)
	})
}

func TestAVersionCountsAsUpgradedOnlyWithAReport(t *testing.T) {
	phase, _ := (&record{Version: testVersion}).classifyCamera(Observation{Version: testVersion})
	require.Equal(t, client.UpgradePending, phase)
	phase, _ = (&record{Version: testVersion}).classifyCamera(Observation{Version: testVersion, Progress: release.Progress{Version: "1.0.0", Phase: release.PhaseSkipped}})
	require.Equal(t, client.UpgradeUpgraded, phase)
}

func TestTheLatestRolloutHasACameraAndOnlyEndedOnesAreReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, "a")
		c.startNodes()
		service := c.services[0]
		require.NoError(t, c.addRelease(buildFile(t, testVersion, "linux-arm")))
		earliest := c.startRollout(3, 100)
		require.Len(t, c.listOffered(), 3)
		_, err := service.PauseRollout(t.Context(), c.startRollout(2, 100), "admin")
		require.NoError(t, err)
		require.Equal(t, []media.CameraID{3}, c.listOffered())
		require.Equal(t, phaseCounts{client.UpgradePending: 1, client.UpgradeSkipped: 2}, service.ListRollouts()[1].Counts)

		for range maxRolloutCount - 2 {
			_, err = service.PauseRollout(t.Context(), c.startRollout(1, 100), "admin")
			require.NoError(t, err)
		}
		_, err = service.StartRollout(t.Context(), client.NewRollout{Version: testVersion}, []Candidate{{ID: 1}}, "admin")
		require.ErrorContains(t, err, "cancel one first")
		_, err = service.CancelRollout(t.Context(), earliest)
		require.NoError(t, err)
		c.startRollout(1)
		_, err = service.ListCameras(earliest, "")
		require.ErrorContains(t, err, "no rollout has the ID")
	})
}

func TestARestorePausesARunningRollout(t *testing.T) {
	for state, expected := range map[client.RolloutState]client.RolloutState{client.RolloutRunning: client.RolloutPaused, client.RolloutCanceled: client.RolloutCanceled} {
		op := rolloutSchema.PutOp("id", record{State: state})
		entry, err := AdvanceForRestore(control.Entry{Key: op.Key, Value: op.Value, Revision: 1}, time.Hour)
		require.NoError(t, err)
		row, err := rolloutSchema.DecodeEntry(entry)
		require.NoError(t, err)
		require.Equal(t, expected, row.Value.State)
	}
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	service := newTestCluster(t, "a").services[0]
	for expected, request := range map[string]client.NewRollout{
		"stage_percents [50 50]":  {StagePercents: []int{50, 50}},
		"stage_percents [0]":      {StagePercents: []int{0}},
		"stage_percents [101]":    {StagePercents: []int{101}},
		"trial_s 4 ":              {TrialSeconds: 4},
		"trial_s -1 ":             {TrialSeconds: -1},
		"max_failure_percent 101": {RolloutOptions: client.RolloutOptions{MaxFailurePercent: new(101)}},
		`no release "../a"`:       {Version: "../a"},
	} {
		require.ErrorContains(t, service.ValidateRequest(t.Context(), request), expected)
	}
}
