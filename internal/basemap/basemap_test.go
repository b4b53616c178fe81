package basemap

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/client"
)

func startServer(t *testing.T, handle http.HandlerFunc) *Service {
	server := httptest.NewServer(handle)
	t.Cleanup(server.Close)
	return New(server.URL+"/{z}/{x}/{y}.png?key=secret", server.URL+"/search?key=secret")
}

func TestRequestsKeepTheConfiguredQuery(t *testing.T) {
	service := startServer(t, func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, `[{"display_name": %q, "lat": "39.5", "lon": -98.25}]`, r.RequestURI)
	})
	tile, err := service.FetchTile(t.Context(), 3, 1, 2)
	require.NoError(t, err)
	require.Contains(t, string(tile), "/3/1/2.png?key=secret")
	places, err := service.SearchPlaces(t.Context(), "5th & Main")
	require.NoError(t, err)
	expected := client.Place{Name: "/search?format=json&key=secret&limit=5&q=5th+%26+Main", Latitude: 39.5, Longitude: -98.25}
	require.Equal(t, []client.Place{expected}, places)
}

func TestFailuresNameTheSettingAndNotItsValue(t *testing.T) {
	for expected, service := range map[string]*Service{
		"is not set":      New("", ""),
		"HTTP status 403": startServer(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) }),
		"did not answer:": startServer(t, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }),
		"ends in /search": startServer(t, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<html>") }),
		"read up to":      startServer(t, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, strings.Repeat(" ", 2<<20)) }),
	} {
		_, err := service.SearchPlaces(t.Context(), "Main Street")
		require.ErrorContains(t, err, expected)
		require.ErrorContains(t, err, "map.geocoder_url")
		require.NotContains(t, err.Error(), "secret")
	}
}
