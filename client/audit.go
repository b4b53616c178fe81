package client

import (
	"context"
	"net/url"
)

// AuditEvent says who did what, and when.
type AuditEvent struct {
	Time Timestamp `json:"time"`
	// Node is the name of the node that served the request.
	Node string `json:"node"`
	// Actor is a user name, or "token:" and the name of an API token.
	Actor string `json:"actor"`
	// Source is the IP address that the request came from.
	Source string `json:"source"`
	// Action is a noun and a verb, such as "footage.export".
	Action     string   `json:"action"`
	Camera     CameraID `json:"camera,omitempty"`
	CameraName string   `json:"camera_name,omitempty"`
	Group      string   `json:"group,omitempty"`
	Detail     string   `json:"detail,omitempty"`
	// Until is the end of a live view or a replay. If Unfinished, it is still open or its node failed, and
	// Until is the last time at which it is known to have been open.
	Until      Timestamp `json:"until,omitzero"`
	Unfinished bool      `json:"unfinished,omitempty"`
}

// AuditPage holds events, newest first.
type AuditPage struct {
	Events []AuditEvent `json:"events"`
	// Next continues the search. It is empty on the last page; a slow search may end a page early.
	Next string `json:"next,omitempty"`
	// ActionLabels has a description of every action, such as "Exported" for "footage.export".
	ActionLabels map[string]string `json:"action_labels"`
	// UnreachableNodes names the nodes that did not answer. Events that only they have are missing.
	UnreachableNodes []string `json:"unreachable_nodes,omitempty"`
}

// AuditFilter selects events. Zero fields match every event.
type AuditFilter struct {
	// Since and Until also select the views that started earlier and lasted into the period.
	Since, Until  Timestamp
	Actor, Action string
	Camera        CameraID
	// CameraName selects the cameras that have or had this name, including deleted ones.
	CameraName string
	// Text matches any part of any text field, in any letter case.
	Text string
}

// SearchAudit returns up to limit events, or 100 if limit is 0. before is empty, or the Next of the
// preceding page.
func (c *Client) SearchAudit(ctx context.Context, filter AuditFilter, before string, limit int) (AuditPage, error) {
	query := filter.encodeQuery()
	setParameter(query, "before", before)
	setParameter(query, "limit", limit)
	return fetchJSON[AuditPage](ctx, c, newQuery("/audit", query))
}

// ExportAudit streams all matching events as CSV.
func (c *Client) ExportAudit(ctx context.Context, filter AuditFilter) (*Download, error) {
	return c.startDownload(ctx, newQuery("/audit.csv", filter.encodeQuery()))
}

func (f AuditFilter) encodeQuery() url.Values {
	query := url.Values{}
	setParameter(query, "since", f.Since)
	setParameter(query, "until", f.Until)
	setParameter(query, "actor", f.Actor)
	setParameter(query, "action", f.Action)
	setParameter(query, "camera_id", f.Camera)
	setParameter(query, "camera_name", f.CameraName)
	setParameter(query, "text", f.Text)
	return query
}
