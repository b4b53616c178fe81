package client

import (
	"context"
	"fmt"
	"net/url"
)

// IncidentFilter selects alerts and bookmarks. Zero fields match every event of the caller's cameras.
type IncidentFilter struct {
	Cameras []CameraID
	// Since and Until select by the marked time. Until is exclusive.
	Since, Until Timestamp
	Kind         EventKind
	// Each word of Text must be a part of the event's Text, CameraName or CreatedBy, in any letter case.
	Text string
}

// IncidentEvent is an Event with the state of the footage at its time.
type IncidentEvent struct {
	Event
	// CurrentCameraName is set if the camera has been renamed since the event.
	CurrentCameraName string `json:"current_camera_name,omitempty"`
	// FootageExpired means that the footage is past its retention period.
	FootageExpired bool `json:"footage_expired,omitempty"`
	// HoldCases has the case numbers of the legal holds that cover the footage. A viewer gets none.
	HoldCases []string `json:"hold_cases,omitempty"`
}

// IncidentPage holds events, newest first.
type IncidentPage struct {
	Events []IncidentEvent `json:"events"`
	// RelatedEvents has the events that share a PressID with one of Events, but are on another page or do not match the filter.
	RelatedEvents []IncidentEvent `json:"related_events,omitempty"`
	// Next continues the search. It is empty only on the last page; an earlier page may have fewer events than the limit.
	Next string `json:"next,omitempty"`
	// UnreachableNodes names the nodes that did not answer. Events that only they have are missing.
	UnreachableNodes []string `json:"unreachable_nodes,omitempty"`
	// Indexing means that the node is still indexing the events of an earlier release, which may be missing.
	Indexing bool `json:"indexing,omitempty"`
}

// SearchIncidentLog returns up to limit events, or 100 if limit is 0. before is empty, or the Next of the preceding page.
func (c *Client) SearchIncidentLog(ctx context.Context, filter IncidentFilter, before string, limit int) (IncidentPage, error) {
	query := url.Values{}
	for _, camera := range filter.Cameras {
		query.Add("camera", fmt.Sprint(camera))
	}
	setParameter(query, "since", filter.Since)
	setParameter(query, "until", filter.Until)
	setParameter(query, "kind", filter.Kind)
	setParameter(query, "text", filter.Text)
	setParameter(query, "before", before)
	setParameter(query, "limit", limit)
	return fetchJSON[IncidentPage](ctx, c, newQuery("/events", query))
}
