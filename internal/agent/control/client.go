package control

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"

	"example.com/fieldcam/internal/media"
)

// FetchStatus returns the status of the agent that listens at socketPath.
func FetchStatus(ctx context.Context, socketPath string) (Status, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := sendRequest(ctx, socketPath, http.MethodGet, StatusPath, http.Header{}, nil)
	if err != nil {
		return Status{}, err
	}
	defer response.Body.Close()
	var status Status
	if err := json.NewDecoder(response.Body).Decode(&status); err != nil {
		return Status{}, fmt.Errorf("decode the status from %q: %w", socketPath, err)
	}
	return status, nil
}

// SendMarker has the agent that listens at socketPath record marker.
func SendMarker(ctx context.Context, socketPath string, marker media.Marker) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	body, err := json.Marshal(marker)
	if err := errors.Join(err, marker.Validate()); err != nil {
		return err
	}
	header := http.Header{}
	if marker.PressID != 0 {
		header.Set(pressIDHeader, marker.PressID.String())
	}
	response, err := sendRequest(ctx, socketPath, http.MethodPost, EventsPath, header, body)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusAccepted {
		return readRefusal(socketPath, response)
	}
	return nil
}

func readRefusal(socketPath string, response *http.Response) error {
	reason, _ := io.ReadAll(io.LimitReader(response.Body, maxEventBytes)) // The status alone is also an answer.
	return fmt.Errorf("the agent at %q answered %s: %s", socketPath, response.Status, bytes.TrimSpace(reason))
}

func openStream(ctx context.Context, socketPath, path string) (io.ReadCloser, error) {
	response, err := sendRequest(ctx, socketPath, http.MethodGet, path, http.Header{}, nil)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		return nil, readRefusal(socketPath, response)
	}
	return response.Body, nil
}

func sendRequest(ctx context.Context, socketPath, method, path string, header http.Header, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://agent"+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = header
	transport := http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return (&net.Dialer{}).DialContext(ctx, "unix", socketPath)
	}}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("no agent answers at %q: %w", socketPath, err)
	}
	return response, nil
}
