package client

import (
	"context"
	"net/url"
)

// ModemMinute describes one modem during one minute. Its figures are means over the time in which the
// modem was up, and zero if it never was.
type ModemMinute struct {
	Start Timestamp `json:"start"`
	// UpShare is the share of the minute in which the modem was reported up, and Loss that of packets lost.
	UpShare         float32 `json:"up_share"`
	Loss            float32 `json:"loss"`
	RateKbps        uint32  `json:"rate_kbps"`
	CapacityKbps    uint32  `json:"capacity_kbps"`
	MinCapacityKbps uint32  `json:"min_capacity_kbps"`
	RTTMs           uint32  `json:"rtt_ms"`
	MaxRTTMs        uint32  `json:"max_rtt_ms"`
	// IsClusterFault marks a minute with an UpShare of 0 in which the cluster was down, so the modem may have worked.
	IsClusterFault bool `json:"cluster_fault,omitempty"`
}

// ModemMonth is a camera's traffic on one modem in a calendar month of UTC, such as "2027-01".
type ModemMonth struct {
	Month         string `json:"month"`
	SentBytes     int64  `json:"sent_bytes"`
	ReceivedBytes int64  `json:"received_bytes"`
}

// ModemHistory holds up to 13 months and the last 24 hours of one modem, oldest first. A minute in
// which the camera had no contact has an UpShare of 0, or is absent while a node is unreachable.
type ModemHistory struct {
	Name    string        `json:"name"`
	Months  []ModemMonth  `json:"months"`
	Minutes []ModemMinute `json:"minutes"`
}

// CameraModems is the history of each modem that a camera has reported.
type CameraModems struct {
	Modems []ModemHistory `json:"modems"`
	// UnreachableNodes names the nodes that did not answer. Minutes that only they have are missing.
	UnreachableNodes []string `json:"unreachable_nodes,omitempty"`
}

// ModemUsage is one month of one modem of one camera.
type ModemUsage struct {
	Camera     CameraID `json:"camera"`
	CameraName string   `json:"camera_name"`
	Group      string   `json:"group"`
	Modem      string   `json:"modem"`
	ModemMonth
}

// ModemUsageList is one page of modems, those with the most traffic first.
type ModemUsageList struct {
	Modems []ModemUsage `json:"modems"`
	// TotalCount and TotalBytes cover all pages.
	TotalCount int   `json:"total_count"`
	TotalBytes int64 `json:"total_bytes"`
}

// FetchModemHistory returns the history of a camera's modems.
func (c *Client) FetchModemHistory(ctx context.Context, camera CameraID) (CameraModems, error) {
	return fetchJSON[CameraModems](ctx, c, newQuery(formatCameraPath(camera, "/modems"), nil))
}

// ListModemUsage returns the traffic in month, or in the current month if that is empty, of the cameras
// whose name or group contains search.
func (c *Client) ListModemUsage(ctx context.Context, month, search string) (ModemUsageList, error) {
	return fetchJSON[ModemUsageList](ctx, c, newQuery("/modem-usage", url.Values{"month": {month}, "search": {search}}))
}
