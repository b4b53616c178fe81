package control

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
)

// FetchStatus returns the status of the agent that listens at socketPath.
func FetchStatus(ctx context.Context, socketPath string) (Status, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := sendRequest(ctx, socketPath, StatusPath)
	if err != nil {
		return Status{}, fmt.Errorf("no agent answers at %q: %w", socketPath, err)
	}
	defer response.Body.Close()
	var status Status
	if err := json.NewDecoder(response.Body).Decode(&status); err != nil {
		return Status{}, fmt.Errorf("decode the status from %q: %w", socketPath, err)
	}
	return status, nil
}

func sendRequest(ctx context.Context, socketPath, path string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://agent"+path, nil)
	if err != nil {
		return nil, err
	}
	transport := http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return (&net.Dialer{}).DialContext(ctx, "unix", socketPath)
	}}
	return transport.RoundTrip(request)
}
