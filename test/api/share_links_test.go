package api_test

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/config"
	"example.com/fieldcam/internal/sim/localcluster"
)

// guestRoutes are the only routes that accept the credential of a share link, with their answers to routeCases.
var guestRoutes = map[string]int{
	"GET /api/v1/guest-session":              http.StatusOK,
	"GET /api/v1/live":                       http.StatusUpgradeRequired,
	"GET /api/v1/cameras/{id}/replay":        http.StatusOK,
	"POST /api/v1/cameras/{id}/whep":         http.StatusConflict,
	"PATCH /api/v1/whep-sessions/{session}":  http.StatusNoContent,
	"DELETE /api/v1/whep-sessions/{session}": http.StatusNotFound,
}

func newShareRequest(cameras ...client.CameraID) client.NewShareLink {
	return client.NewShareLink{ShareTerms: client.ShareTerms{Cameras: cameras, ExpiresAt: client.NewTimestamp(time.Now().Add(time.Hour))}}
}

func createShareLink(t testing.TB, creator *client.Client, request client.NewShareLink) (link client.ShareLink, secret string) {
	link, err := creator.CreateShareLink(t.Context(), request)
	require.NoError(t, err)
	_, secret, _ = strings.Cut(link.URL, "/share/#")
	return link, secret
}

// sendAvailableRequest is sendRequest once the node is available, which on a busy host it may not be for a moment.
func (f fixture) sendAvailableRequest(t testing.TB, token, line string) (response rawResponse) {
	waitUntil(t, "the node is available for "+line, func() bool {
		response = f.sendRequest(t, token, line)
		return response.status != http.StatusServiceUnavailable
	})
	return response
}

func openShareLink(t testing.TB, visitor *client.Client, request client.GuestSignIn) (session client.GuestSession, err error) {
	waitUntil(t, "the node is available", func() bool {
		session, err = visitor.OpenShareLink(t.Context(), request)
		return !apierror.HasCode(err, apierror.Unavailable)
	})
	return session, err
}

func TestEveryRouteButItsOwnRefusesAShareLink(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	startAgent(t, f.addPatrolCamera(t, "Unit 1").StreamKey, t.TempDir())
	f.addPatrolCamera(t, "Unit 2")
	request := newShareRequest(1)
	request.Period = f.waitForFootage(t, 1)
	link, secret := createShareLink(t, f.admin, request)
	session, err := openShareLink(t, f.newClient(t, 1, ""), client.GuestSignIn{Secret: secret})
	require.NoError(t, err)
	f.addUser(t, "viewer", viewer, "*")

	for _, token := range []string{secret, session.Token} {
		for _, camera := range []string{"1", "2"} {
			values := strings.NewReplacer("{id}", camera, "{link}", link.ID, "PASSWORD", testPassword,
				"PERIOD", "start="+request.Period.Start.String()+"&end="+request.Period.End.String())
			for _, route := range routeCases {
				expected, isOwn := guestRoutes[route.pattern]
				switch {
				case isOwn && camera == "2" && strings.Contains(route.pattern, "{id}"):
					expected = http.StatusNotFound
				case route.role == anonymous:
					expected = route.allowedStatus // The credential adds nothing.
				case !isOwn:
					expected = http.StatusForbidden
				}
				response := f.sendAvailableRequest(t, token, values.Replace(route.pattern+route.input))
				assert.Equal(t, expected, response.status, "%s for camera %s: %.200s", route.pattern, camera, response.body)
				assert.NotRegexp(t, `Unit \d|patrol|token:admin`, response.body, "%s shows a name", route.pattern)
			}
		}
		_, err = f.newClient(t, 0, "").SignIn(t.Context(), client.SignInRequest{Code: token})
		requireCode(t, apierror.Unauthenticated, err)
	}
}

// openLiveSocket returns a channel that receives the time at which the node closes a live socket of token.
func (f fixture) openLiveSocket(t testing.TB, nodeIndex int, token string) <-chan time.Time {
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: f.ClientConfig().TLS.Clone()}}
	var conn *websocket.Conn
	waitUntil(t, "the node accepts a socket", func() bool {
		conn, _, _ = websocket.Dial(t.Context(), f.Nodes()[nodeIndex].BaseURL+"/api/v1/live", //nolint:bodyclose // The library closes it.
			&websocket.DialOptions{HTTPClient: httpClient, Subprotocols: []string{"fieldcam.live.v2", "fieldcam.bearer." + token}})
		return conn != nil
	})
	closed := make(chan time.Time, 1)
	go func() {
		for err := error(nil); err == nil; {
			_, _, err = conn.Read(context.WithoutCancel(t.Context()))
		}
		closed <- time.Now()
	}()
	t.Cleanup(func() { _ = conn.CloseNow() })
	return closed
}

// requireEnd allows for a busy host, and is still far below the 20 s after which a node closes a socket that sends no acks.
// BenchmarkShareLinkRevocation measures the delay.
func requireEnd(t testing.TB, closed <-chan time.Time) time.Time {
	select {
	case closedAt := <-closed:
		return closedAt
	case <-time.After(10 * time.Second):
		require.FailNow(t, "the stream is still open")
		return time.Time{}
	}
}

func TestShareLinks(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	camera := f.addPatrolCamera(t, "Unit 1")
	startAgent(t, camera.StreamKey, createSpoolDirectory(t))
	watchCamera(t, f.admin, camera.ID)
	visitor := f.newClient(t, 1, "")

	t.Run("live video starts at a keyframe that follows the link's creation, and is audited", func(t *testing.T) {
		t.Parallel()
		link, secret := createShareLink(t, f.admin, newShareRequest(camera.ID))
		guestViewer := f.newClient(t, 2, secret).NewViewer(client.ViewerConfig{})
		defer guestViewer.Close()
		first, once := make(chan client.Frame, 1), sync.Once{}
		guestViewer.Subscribe(camera.ID, func(frame *client.LiveFrame) { once.Do(func() { first <- frame.Frame }) })
		waitUntil(t, "a frame arrives", func() bool { return len(first) > 0 })
		frame := <-first
		assert.True(t, frame.IsKeyframe())
		assert.GreaterOrEqual(t, frame.CaptureTime.Add(frame.PresentationOffset), link.CreatedAt)
		waitForAuditEvent(t, f.admin, client.AuditFilter{Action: "footage.view", Actor: "share:" + link.ID})
		waitForAuditEvent(t, f.admin, client.AuditFilter{Action: "share.create", Text: link.ID})
		line := fmt.Sprintf("GET /api/v1/cameras/%d/replay?start=%s&end=%s", camera.ID, link.CreatedAt.Add(-time.Hour), link.ExpiresAt)
		assert.Equal(t, http.StatusForbidden, f.sendAvailableRequest(t, secret, line).status)
	})
	t.Run("a replay has no frame outside the period", func(t *testing.T) {
		t.Parallel()
		all, request := client.NewTimeRange(time.Now().Add(-time.Hour), time.Now().Add(time.Hour)), newShareRequest(camera.ID)
		listTimes := func(reader *client.Client) (times []client.Timestamp) {
			for item, err := range reader.Replay(t.Context(), camera.ID, all) {
				if assert.NoError(t, err) && item.Gap == nil {
					times = append(times, item.Frame.CaptureTime.Add(item.Frame.PresentationOffset))
				}
			}
			slices.Sort(times)
			return times
		}
		var times []client.Timestamp
		waitUntil(t, "four GOPs are saved", func() bool { times = listTimes(f.admin); return len(times) >= 100 })
		request.Period, request.OmitLive = client.TimeRange{Start: times[10], End: times[85]}, true
		_, secret := createShareLink(t, f.admin, request)
		shared := listTimes(f.newClient(t, 1, secret))
		assert.Subset(t, times[10:85], shared)
		assert.Subset(t, shared, times[35:75])
		assert.Equal(t, http.StatusForbidden, f.sendAvailableRequest(t, secret, "GET /api/v1/live").status)
	})
	t.Run("a passcode is required, and guesses are limited", func(t *testing.T) {
		t.Parallel()
		request := newShareRequest(camera.ID)
		request.Passcode = "246810"
		link, secret := createShareLink(t, f.admin, request)
		assert.Equal(t, http.StatusForbidden, f.sendAvailableRequest(t, secret, "GET /api/v1/guest-session").status)
		session, err := openShareLink(t, visitor, client.GuestSignIn{Secret: secret, Passcode: request.Passcode})
		require.NoError(t, err)
		watchCamera(t, f.newClient(t, 2, session.Token), camera.ID)
		_, err = openShareLink(t, visitor, client.GuestSignIn{Secret: secret + "A", Passcode: request.Passcode})
		requireCode(t, apierror.Unauthenticated, err)
		waitUntil(t, "guesses are limited", func() bool {
			_, err = openShareLink(t, visitor, client.GuestSignIn{Secret: secret, Passcode: "123456"})
			return !apierror.HasCode(err, apierror.Forbidden)
		})
		requireCode(t, apierror.RateLimited, err)
		waitForAuditEvent(t, f.admin, client.AuditFilter{Action: "share.open", Actor: "share:" + link.ID})
		waitForAuditEvent(t, f.admin, client.AuditFilter{Action: "share.refuse", Actor: "share:" + link.ID, Text: "passcode"})
	})
	t.Run("a revocation ends the streams on every node", func(t *testing.T) {
		t.Parallel()
		link, secret := createShareLink(t, f.admin, newShareRequest(camera.ID))
		sockets := []<-chan time.Time{f.openLiveSocket(t, 0, secret), f.openLiveSocket(t, 1, secret), f.openLiveSocket(t, 2, secret)}
		_, err := f.newClient(t, 0, f.addUser(t, "fire-chief", supervisor, "fire")).RevokeShareLink(t.Context(), link.ID)
		requireCode(t, apierror.NotFound, err)
		for range 2 {
			link, err = f.admin.RevokeShareLink(t.Context(), link.ID)
			require.NoError(t, err)
			assert.Equal(t, client.ShareRevoked, link.State)
		}
		for _, closed := range sockets {
			requireEnd(t, closed)
		}
		_, err = openShareLink(t, visitor, client.GuestSignIn{Secret: secret})
		requireCode(t, apierror.Unauthenticated, err)
		waitForAuditEvent(t, f.admin, client.AuditFilter{Action: "share.revoke", Text: link.ID})
	})
	t.Run("a link shows only what its creator may see now", func(t *testing.T) {
		t.Parallel()
		moved := f.addPatrolCamera(t, "Unit 2").ID
		_, secret := createShareLink(t, f.newClient(t, 0, f.addUser(t, "sergeant", supervisor, "patrol")), newShareRequest(camera.ID, moved))
		require.Equal(t, http.StatusOK, f.sendRequest(t, f.Administrator.APIToken, fmt.Sprintf(`PATCH /api/v1/cameras/%d {"group":"covert"}`, moved)).status)
		assert.Contains(t, f.sendAvailableRequest(t, secret, "GET /api/v1/guest-session").body, fmt.Sprintf(`"cameras":[%d]`, camera.ID))
		closed := f.openLiveSocket(t, 2, secret)
		require.NoError(t, f.admin.DeleteUser(t.Context(), "sergeant"))
		requireEnd(t, closed)
		f.addUser(t, "sergeant", supervisor, "patrol")
		assert.Equal(t, http.StatusConflict, f.sendAvailableRequest(t, secret, "GET /api/v1/guest-session").status)
	})
}

func TestCutOffNodeEndsTheStreamsOfShareLinks(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{NodeCount: 5, Partitionable: true})
	_, secret := createShareLink(t, f.admin, newShareRequest(f.addPatrolCamera(t, "Unit 1").ID))
	closed := f.openLiveSocket(t, 0, secret)
	f.splitCluster(t, 2)
	requireEnd(t, closed)
	assert.Equal(t, http.StatusServiceUnavailable, f.sendRequest(t, secret, "GET /api/v1/guest-session").status)
	// The page takes status 401 as final, and the other nodes may have created this link.
	unknownSecret := regexp.MustCompile(`\.\w+\.`).ReplaceAllString(secret, ".aaaaaaaaaa.")
	assert.Equal(t, http.StatusServiceUnavailable, f.sendRequest(t, unknownSecret, "GET /api/v1/guest-session").status)
}

func TestListedOriginsMayCallTheAPIAndEmbedOnlyTheSharePage(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	admin, token := f.newClient(t, 0, f.Administrator.APIToken), f.Administrator.APIToken
	getStatus := func(origin string) int {
		return f.sendRequest(t, token, "GET /api/v1/cameras", "Origin", origin).status
	}
	getPolicy := func(path string) string {
		return f.sendRequest(t, "", "GET "+path).header.Get("Content-Security-Policy")
	}
	assert.Equal(t, http.StatusForbidden, getStatus("https://cad.example"))
	assert.Contains(t, getPolicy("/share/"), "frame-ancestors 'none';")
	for _, invalid := range []string{"", "*", "null", "cad.example", "https://*.example", "https://cad.example/map", "https://a; script-src *", "https://a:99999"} {
		_, err := admin.AddOrigin(t.Context(), invalid)
		requireCode(t, apierror.Invalid, err)
	}

	_, err := admin.AddOrigin(t.Context(), "https://CAD.example:443/")
	require.NoError(t, err)
	assert.Equal(t, http.StatusOK, getStatus("https://cad.example"))
	assert.Equal(t, http.StatusForbidden, getStatus("http://cad.example"))
	assert.Equal(t, http.StatusUnauthorized, f.sendRequest(t, "", "GET /api/v1/cameras", "Origin", "https://cad.example").status)
	assert.Contains(t, getPolicy("/share/"), "frame-ancestors https://cad.example;")
	for _, path := range []string{"/", "/admin/"} {
		assert.Contains(t, getPolicy(path), "frame-ancestors 'none';")
	}

	require.NoError(t, admin.RemoveOrigin(t.Context(), "https://cad.example"))
	assert.Equal(t, http.StatusForbidden, getStatus("https://cad.example"))
	waitForAuditEvent(t, admin, client.AuditFilter{Action: "origin.remove", Text: "cad.example"})
}

func TestInvalidShareLinksAreRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	var cameras []client.CameraID
	for index := range 17 {
		cameras = append(cameras, f.addPatrolCamera(t, fmt.Sprint("Unit ", index)).ID)
	}
	now := client.NewTimestamp(time.Now())
	for expected, modify := range map[string]func(*client.NewShareLink){
		"names no camera":          func(r *client.NewShareLink) { r.Cameras = nil },
		"limit of 16":              func(r *client.NewShareLink) { r.Cameras = cameras },
		"within the next 30 days":  func(r *client.NewShareLink) { r.ExpiresAt = now.Add(31 * 24 * time.Hour) },
		"a later end":              func(r *client.NewShareLink) { r.Period = client.TimeRange{Start: now, End: now} },
		"omit_live needs a period": func(r *client.NewShareLink) { r.OmitLive = true },
		"passcode has 0":           func(r *client.NewShareLink) { r.Passcode = "      " },
		"control character":        func(r *client.NewShareLink) { r.Title = "a\nb" },
	} {
		request := newShareRequest(cameras[0])
		modify(&request)
		_, err := f.admin.CreateShareLink(t.Context(), request)
		requireCode(t, apierror.Invalid, err)
		assert.ErrorContains(t, err, expected)
	}
}

// BenchmarkShareLinkRevocation reports the longest time from the start of a revocation, and from an expiry, until a node closes a stream.
func BenchmarkShareLinkRevocation(b *testing.B) {
	f := newFixture(b, localcluster.Options{})
	camera := f.addPatrolCamera(b, "Unit 1").ID
	var longest [2]time.Duration
	for index := 0; b.Loop(); index++ {
		request, isExpiry := newShareRequest(camera), index%2 == 1
		if isExpiry {
			request.ExpiresAt = client.NewTimestamp(time.Now().Add(time.Second))
		}
		link, secret := createShareLink(b, f.admin, request)
		sockets := []<-chan time.Time{f.openLiveSocket(b, 0, secret), f.openLiveSocket(b, 1, secret), f.openLiveSocket(b, 2, secret)}
		endedAt := link.ExpiresAt.Time()
		if !isExpiry {
			endedAt = time.Now()
			_, err := f.admin.RevokeShareLink(b.Context(), link.ID)
			require.NoError(b, err)
		}
		for _, closed := range sockets {
			longest[index%2] = max(longest[index%2], requireEnd(b, closed).Sub(endedAt))
		}
	}
	b.ReportMetric(float64(longest[0].Milliseconds()), "max-revocation-ms")
	b.ReportMetric(float64(longest[1].Milliseconds()), "max-expiry-ms")
}

func TestShareAndOriginCommands(t *testing.T) {
	t.Parallel()
	f := newFixture(t, localcluster.Options{})
	f.addPatrolCamera(t, "214")
	w := f.newWorkstation(t)
	requireOutput := func(input, line, pattern string) []string {
		output, err := w.tryCommand(input, line)
		require.NoError(t, err)
		require.Regexp(t, pattern, output)
		return regexp.MustCompile(pattern).FindStringSubmatch(output)
	}
	_, err := w.tryCommand("", "share create 214")
	require.ErrorContains(t, err, "expires-in")
	created := requireOutput("246810\n", "share create 214 --expires-in 2h --start 2020-01-01T08:00:00Z --end 2020-01-01T09:00:00Z --passcode --title Mayor",
		`(?s)ID: +(\w+).*live, recording .*/share/#(\S+)`)
	session, err := openShareLink(t, f.newClient(t, 0, ""), client.GuestSignIn{Secret: created[2], Passcode: "246810"})
	require.NoError(t, err)
	assert.Equal(t, time.Hour, session.Period.End.Sub(session.Period.Start))
	encoded := f.sendRequest(t, "", "GET /share/%23"+created[2])
	assert.Equal(t, []any{http.StatusSeeOther, "/share/#" + created[2]}, []any{encoded.status, encoded.header.Get("Location")})
	requireOutput("", "share revoke "+created[1], "Revoked")
	requireOutput("", "share list 214", created[1]+` +revoked +Mayor +214 .*passcode, revoked by admin`)
	requireOutput("", "origin add https://cad.example", "Added")
	requireOutput("", "origin list", "https://cad.example .*admin")
	requireOutput("", "origin remove https://cad.example", "Removed")
}

func TestRTSPRefusesAShareLink(t *testing.T) {
	t.Parallel()
	var address string
	f := newFixture(t, localcluster.Options{NodeCount: 2, Configure: func(_ int, node *config.Node) {
		host, _, _ := net.SplitHostPort(node.Ingest.Listen)
		address = net.JoinHostPort(host, "8554")
		node.RTSP.Listen = address
	}})
	_, secret := createShareLink(t, f.admin, newShareRequest(f.addPatrolCamera(t, "Unit 1").ID))
	waitUntil(t, "the node knows the link, and says why it refuses it", func() bool {
		conn, err := net.DialTimeout("tcp", address, waitTimeout)
		require.NoError(t, err)
		defer conn.Close()
		_, err = fmt.Fprintf(conn, "DESCRIBE rtsp://%s/cameras/1?token=%s RTSP/1.0\r\nCSeq: 1\r\n\r\n", address, secret)
		require.NoError(t, err)
		var response base.Response
		require.NoError(t, response.Unmarshal(bufio.NewReader(conn)))
		require.Equal(t, base.StatusUnauthorized, response.StatusCode)
		return strings.Contains(string(response.Body), "not a share link")
	})
}
