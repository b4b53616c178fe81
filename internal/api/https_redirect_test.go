package api

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPlainHTTPOnTheHTTPSPortIsRedirected(t *testing.T) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.Listener = redirectingListener{server.Listener}
	server.StartTLS()
	defer server.Close()
	secureURL := server.URL + "/?cameras=4,1"
	plainURL := strings.Replace(secureURL, "https", "http", 1)

	for _, test := range []struct {
		method, url, authorization     string
		expectedStatus                 int
		expectedLocation, expectedBody string
	}{
		{http.MethodGet, secureURL, "", http.StatusNotFound, "", "not found"},
		{http.MethodGet, plainURL, "", http.StatusTemporaryRedirect, secureURL, "https://"},
		{http.MethodGet, plainURL, "Bearer secret", http.StatusBadRequest, "", "https://"},
		{http.MethodPost, plainURL, "", http.StatusBadRequest, "", "https://"},
	} {
		request, err := http.NewRequestWithContext(t.Context(), test.method, test.url, nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", test.authorization)
		request.Header.Set("User-Agent", strings.Repeat("a", 4000)) // More than the handshake's first read.
		response, err := server.Client().Transport.RoundTrip(request)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, test.expectedStatus, response.StatusCode)
		require.Equal(t, test.expectedLocation, response.Header.Get("Location"))
		require.Contains(t, string(body), test.expectedBody)
	}
}
