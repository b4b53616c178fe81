package client

import (
	"context"
	"net/http"
	"net/url"
)

// AgentLog is the end of the log of a camera's device, without secrets.
type AgentLog struct {
	Text string `json:"text"`
}

// FetchAgentLog gets the last lineCount lines from a connected agent, or with zero all that it keeps.
func (c *Client) FetchAgentLog(ctx context.Context, camera CameraID, lineCount int) (AgentLog, error) {
	query := url.Values{}
	setParameter(query, "lines", lineCount)
	r := newQuery(formatCameraPath(camera, "/agent-log"), query)
	r.idempotent, r.watchesNode = false, true // Each node that received it would cost the camera its bytes.
	return fetchJSON[AgentLog](ctx, c, r)
}

// FetchSupportReports streams a ZIP archive with the support report and the log of each selected camera. Its summary.txt says
// which agents did not answer.
func (c *Client) FetchSupportReports(ctx context.Context, selection AgentSelection) (*Download, error) {
	return c.startDownload(ctx, newRequest(http.MethodPost, "/agents/reports", selection))
}

// RotationOutcome says what became of one camera's key.
type RotationOutcome string

// The outcomes of a rotation.
const (
	RotationDone RotationOutcome = "rotated"
	// RotationUnconfirmed means that the key is replaced, and that the agent, which has the new one, has not reconnected yet.
	RotationUnconfirmed RotationOutcome = "unconfirmed"
	// RotationFailed means that the earlier key may still be valid. The agent can connect either way.
	RotationFailed RotationOutcome = "failed"
	// RotationNotStarted means that the request ran out of time before this camera.
	RotationNotStarted RotationOutcome = "not_started"
)

// KeyRotation is the result for one camera.
type KeyRotation struct {
	ID      CameraID        `json:"id"`
	Name    string          `json:"name"`
	Outcome RotationOutcome `json:"outcome"`
	Error   string          `json:"error,omitempty"`
	// Pending means that unreachable nodes may still accept the earlier key.
	Pending bool `json:"pending,omitempty"`
}

// KeyRotations has a result for each selected camera.
type KeyRotations struct {
	Results []KeyRotation `json:"results"`
}

// RotateAgentKeys has each selected, connected agent replace its key by one that it makes itself. It repeats the request until every
// camera has an outcome. With an error, the results are those so far.
func (c *Client) RotateAgentKeys(ctx context.Context, selection AgentSelection) (results []KeyRotation, err error) {
	for {
		c.preferReadyNode(ctx)
		page, err := fetchJSON[KeyRotations](ctx, c, newRequest(http.MethodPost, "/agents/rotate-keys", selection))
		if err != nil {
			return results, err
		}
		selection = AgentSelection{}
		for _, result := range page.Results {
			if result.Outcome == RotationNotStarted {
				selection.Cameras = append(selection.Cameras, result.ID)
			} else {
				results = append(results, result)
			}
		}
		if len(selection.Cameras) == 0 {
			return results, nil
		}
	}
}
