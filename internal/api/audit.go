package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/audit"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/rollout"
)

// durabilityTimeout bounds each wait for a stalled disk before the response to a change.
const durabilityTimeout = 2 * time.Second

// auditActionLabels holds the actions that can be searched for, so that a misspelled one is an error
// and not an empty result. A text search also matches the labels, which the console shows.
var auditActionLabels = map[string]string{
	"talk.start":          "Talked to the unit",
	"talk.end":            "Finished talking",
	"footage.view":        "Viewed live",
	"footage.replay":      "Replayed",
	"footage.export":      "Exported",
	"footage.export_fail": "Export failed",
	"footage.approve":     "Approved footage",
	requestFootageAction:  "Requested footage",
	cancelRequestAction:   "Canceled footage request",
	groupUploadAction:     "Set group's upload",
	cameraUploadAction:    "Set camera's upload",
	changeSettingsAction:  "Changed agent's settings",
	"alert.raise":         "Raised alert",
	"alert.acknowledge":   "Acknowledged alert",
	"bookmark.add":        "Added bookmark",
	"positions.search":    "Searched positions",
	"camera.add":          "Added camera",
	"camera.update":       "Changed camera",
	"camera.rotate":       "Issued new key",
	rotateAgentKeyAction:  "Rotated agent's key",
	readAgentLogAction:    "Read agent's log",
	readAgentReportAction: "Fetched support report",
	"camera.revoke":       "Revoked key",
	"camera.delete":       "Deleted camera",
	createLinkAction:      "Created caller's link",
	bindLinkAction:        "Caller agreed to share",
	endLinkAction:         "Ended caller's link",
	snapshotAction:        "Saved snapshot",
	thumbnailAction:       "Viewed thumbnails",
	saveLayoutAction:      "Saved layout",
	deleteLayoutAction:    "Deleted layout",
	createShareAction:     "Created share link",
	revokeShareAction:     "Revoked share link",
	openShareAction:       "Opened share link",
	refuseShareAction:     "Share link refused",
	addOriginAction:       "Added origin",
	removeOriginAction:    "Removed origin",
	"device.approve":      "Approved device",
	"gateway.add":         "Added gateway",
	"gateway.enrol":       "Enrolled gateway",
	"gateway.revoke":      "Revoked gateway",
	"hold.add":            "Added hold",
	"hold.release":        "Released hold",
	"retention.confirm":   "Resumed deletion",
	"retention.set":       "Set retention",
	"archive.compare":     "Started archive comparison",
	"archive.take_over":   "Took over archive",
	"session.start":       "Signed in",
	"session.end":         "Signed out",
	"session.refuse":      "Sign-in refused",
	"session.link":        "Created sign-in link",
	"user.add":            "Added user",
	"user.update":         "Changed user",
	"user.delete":         "Deleted user",
	"token.create":        "Created token",
	"token.revoke":        "Revoked token",
	addWebhookAction:      "Added webhook",
	updateWebhookAction:   "Changed webhook",
	rotateWebhookAction:   "Rotated webhook's secret",
	testWebhookAction:     "Tested webhook",
	deleteWebhookAction:   "Deleted webhook",
	addReleaseAction:      "Added release",
	deleteReleaseAction:   "Deleted release",
	startRolloutAction:    "Started upgrade",
	pauseRolloutAction:    "Paused rollout",
	resumeRolloutAction:   "Resumed rollout",
	cancelRolloutAction:   "Canceled rollout",
	rollout.AdvanceAction: "Began rollout's stage",
	rollout.StopAction:    "Stopped rollout",
	rollout.FinishAction:  "Completed rollout",
	"cluster.backup":      "Backed up cluster",
	"cluster.restore":     "Restored cluster",
	"cluster.promote":     "Promoted cluster",
	"cluster.dismiss":     "Dismissed unapplied changes",
	"cluster.token":       "Printed join token",
	"cluster.rotate":      "Rotated join token",
	"node.join":           "Joined node",
	"node.drain":          "Drained node",
	"node.remove":         "Removed node",
	"audit.export":        "Exported audit log",
	"request.deny":        "Access denied",
	"request.fail":        "Change unconfirmed",
}

// newEvent describes an action of the caller. camera may be nil, or hold only a group.
func (c *call) newEvent(action string, camera *fleet.Camera, detail string) audit.Event {
	event := c.server.newEvent(action, camera, detail)
	event.Actor, event.Source = c.principal.Name, c.source.String()
	event.Time = cmp.Or(media.Timestamp(c.commitTime.Load()), event.Time)
	return event
}

func (s *Server) newEvent(action string, camera *fleet.Camera, detail string) audit.Event {
	event := audit.Event{Time: s.getClusterTime(), Node: s.Settings.Name, Action: action, Detail: detail}
	if camera != nil {
		event.Camera, event.CameraName, event.Group = camera.ID, camera.Name, camera.Group
	}
	return event
}

// auditAccess records an event without delaying the caller. It is safe for concurrent use.
func (c *call) auditAccess(action string, camera *fleet.Camera, detail string) {
	c.server.Audit.Record(c.newEvent(action, camera, detail))
}

// auditChange records an event for whose sync the response waits. It does
// so even if the client has gone.
func (c *call) auditChange(action string, camera *fleet.Camera, detail string) {
	c.recordChange(c.newEvent(action, camera, detail))
}

func (c *call) recordChange(event audit.Event) {
	c.hasAuditedChange = true
	c.server.Audit.RecordWithBackpressure(event)
}

// auditSuccess calls auditChange if err is nil, and returns the result of a handler with no content.
func (c *call) auditSuccess(err error, action string, camera *fleet.Camera, detail string) (noContent, error) {
	if err == nil {
		c.auditChange(action, camera, detail)
	}
	return noContent{}, err
}

// waitForAudit runs before the response to a request that may have called auditChange.
func (c *call) waitForAudit() {
	if c.hasAuditedChange {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(c.ctx), durabilityTimeout)
		defer cancel()
		c.server.Audit.WaitUntilDurable(ctx)
		err := c.server.Audit.CommitEvents(ctx)
		if c.request.Method != http.MethodGet && c.server.HasQuorum() {
			// Stalled peers can use up ctx, and must not cost the change its copy.
			copyCtx, cancelCopy := context.WithTimeout(context.WithoutCancel(c.ctx), durabilityTimeout)
			defer cancelCopy()
			err = errors.Join(err, c.server.WaitUntilCopied(copyCtx))
		}
		// The request has taken effect, and its response may hold a secret that is shown only once.
		if err != nil {
			c.server.Logger.Warn("replying before the audit log or the copy of the control state is synced", "error", err)
		}
	}
}

// requireAudit is commitEvents for a download or a sign-in link, which has no commit that could hold its events. A node
// that is cut off fails with one copy if its control port proves that the others run. Otherwise it may be the last survivor.
func (c *call) requireAudit(events ...audit.Event) error {
	s, err := c.server, c.commitEvents(events...)
	hasSingleCopy := c.response.Header().Get(client.SingleCopyHeader) != ""
	// Neither is repeated on another node after a success.
	c.response.Header().Del(client.SingleCopyHeader)
	c.response.Header().Del(client.NoQuorumHeader)
	if hasSingleCopy && s.HasQuorum() && s.lacksMostVoters() && s.Store.Sync(c.ctx) == nil {
		return apierror.Errorf(apierror.Unavailable, "store the event: the other nodes are running, but their mesh ports are unreachable")
	}
	return err
}

// auditFailure records refusals, and changes that timed out, which may still take effect.
func (c *call) auditFailure(apiError *apierror.Error) {
	detail := fmt.Sprintf("%s %s: %s", c.request.Method, c.request.URL.Path, apiError.Message)
	switch {
	case c.principal.Name == "" || c.hasAuditedChange:
	case apiError.Code == apierror.Forbidden || c.deniedCamera != nil:
		c.auditAccess("request.deny", c.deniedCamera, detail)
	case apiError.Code == apierror.NotFound && c.change != nil && c.requireAllGroups() != nil:
		c.auditAccess("request.deny", nil, detail) // The account, hold or group may be outside the caller's groups.
	case apiError.Code == apierror.Unavailable && c.request.Method != http.MethodGet && c.request.URL.Path != downloadLinksPath:
		c.auditAccess("request.fail", nil, detail)
	}
}

var formatPeriod = audit.FormatPeriod
