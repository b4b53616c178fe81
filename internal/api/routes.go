package api

import (
	"net/http"

	"example.com/fieldcam/internal/api/replaystream"
	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/webrtcport"
)

// The least role that a route requires.
const (
	anonymous     auth.Role = ""
	guest                   = auth.RoleGuest
	viewer                  = auth.RoleViewer
	dispatcher              = auth.RoleDispatcher
	supervisor              = auth.RoleSupervisor
	administrator           = auth.RoleAdministrator
)

// route is one operation of the API. Its handler limits it to the caller's camera groups.
type route struct {
	// pattern is a method and a path, as http.ServeMux reads them.
	pattern string
	role    auth.Role
	endpoint
}

// listRoutes returns every route. The strings after a handler are its query parameters.
func (s *Server) listRoutes() []route {
	return []route{
		{"GET /livez", anonymous, serveRaw("text/plain", s.checkLiveness)},
		{"GET /readyz", anonymous, serveRaw("text/plain", s.checkReadiness)},
		{"GET /metrics", viewer, serveRaw("text/plain", s.serveMetrics)},
		{"GET /debug/pprof/{profile}", administrator, serveStream("application/octet-stream", serveProfile, "seconds", "debug", "gc")},

		{"GET /api/v1/sign-in-methods", anonymous, serveJSON(s.getSignInMethods)},
		{"POST /api/v1/session", anonymous, exchangeJSON(s.signIn)},
		{"GET /api/v1/oidc/start", anonymous, serveRedirect(s.startSingleSignOn)},
		{"GET /api/v1/oidc/callback", anonymous, serveRedirect(s.finishSingleSignOn)},
		{"GET /api/v1/session", viewer, serveJSON(s.getSession)},
		{"DELETE /api/v1/session", viewer, serveJSON(s.signOut)},
		{"POST /api/v1/session/extension", viewer, serveJSON(s.extendSession)},
		{"PUT /api/v1/session/password", viewer, commitAs("user.update", exchangeJSON(s.changePassword))},
		{"POST /api/v1/sign-in-links", viewer, exchangeJSON(s.createSignInLink)},
		{"POST " + downloadLinksPath, viewer, exchangeJSON(s.createDownloadLink)},

		{"GET /api/v1/cameras", viewer, s.serveCameraList()},
		{"GET /api/v1/camera-view", viewer, serveStream("", s.serveCameraView)},
		{"GET /api/v1/cameras/{id}", viewer, serveJSON(s.getCamera)},
		{"GET /api/v1/cameras/{id}/modems", viewer, serveJSON(s.readModemHistory)},
		{"GET /api/v1/modem-usage", viewer, serveOnIndexNode(serveJSON(s.listModemUsage, "month", "search", "offset", "limit"))},
		{"GET /api/v1/groups", viewer, serveJSON(s.listGroups)},
		{"POST /api/v1/cameras", administrator, commitAs("camera.add", exchangeJSON(s.addCameras))},
		{"POST /api/v1/cameras/import", administrator, commitAs("camera.add", receiveFile(s.importCameras, "dry_run", "preview_digest"))},
		{"POST /api/v1/cameras/reissue-keys", administrator, commitAs("camera.rotate", exchangeJSON(s.reissueKeys))},
		{"PATCH /api/v1/cameras/{id}", administrator, commitAs("camera.update", exchangeJSON(s.updateCamera))},
		{"POST /api/v1/cameras/{id}/rotate", administrator, commitAs("camera.rotate", serveJSON(s.rotateKey))},
		{"POST /api/v1/cameras/move", administrator, commitAs("camera.update", exchangeJSON(s.moveCameras))},
		{"POST /api/v1/cameras/delete", administrator, commitAs("camera.delete", exchangeJSON(s.deleteCameras))},
		{"POST /api/v1/cameras/revoke", supervisor, commitAs("camera.revoke", exchangeJSON(s.revokeCameras))},
		{"POST /api/v1/cameras/{id}/approve-device", supervisor, commitAs("device.approve", serveJSON(s.approveDevice, "device"))},
		{"POST /api/v1/cameras/{id}/approve-footage", supervisor,
			commitAs("footage.approve", serveJSON(s.approveFootage, "reviewed_until"))},

		{"GET /api/v1/cameras/{id}/settings", agentManager, serveJSON(s.getCameraSettings)},
		{"POST /api/v1/agents/settings", agentManager, commitAs(changeSettingsAction, exchangeJSON(s.changeAgentSettings))},

		{"POST /api/v1/gateway-cameras", administrator, commitAs("camera.add", exchangeJSON(s.addGatewayCamera))},
		{"PATCH /api/v1/cameras/{id}/source", administrator, commitAs("camera.update", exchangeJSON(s.updateSource))},
		{"GET /api/v1/gateways", administrator, serveJSON(s.listGateways)},
		{"POST /api/v1/gateways", administrator, commitAs("gateway.add", exchangeJSON(s.addGateway))},
		{"DELETE /api/v1/gateways/{gateway}", administrator, commitAs("gateway.revoke", serveJSON(s.revokeGateway))},
		{"POST /api/v1/caller-links", viewer, commitAs(createLinkAction, exchangeJSON(s.createCallerLink))},
		{"POST /api/v1/cameras/{id}/end-link", viewer, commitAs(endLinkAction, serveJSON(s.endCallerLink))},
		{"POST /api/v1/gateway/phone-requests", gatewayRole, exchangeJSON(s.relayPhoneRequest)},
		{"POST /api/v1/gateway/enrolment", anonymous, exchangeJSON(s.enrolGateway)},
		{"POST /api/v1/gateway/reports", gatewayRole, exchangeJSON(s.reportGateway)},
		{"POST /api/v1/gateway/claims", gatewayRole, exchangeJSON(s.claimCamera)},

		{"GET /api/v1/cameras/{id}/agent-log", agentManager, serveJSON(s.fetchAgentLog, "lines")},
		{"POST /api/v1/agents/reports", agentManager, s.serveSupportReports()},
		{"POST /api/v1/agents/rotate-keys", agentManager, commitAs(rotateAgentKeyAction, exchangeJSON(s.rotateAgentKeys))},

		{"GET /api/v1/share-links", supervisor, serveJSON(s.listShareLinks, "camera")},
		{"POST /api/v1/share-links", supervisor, commitAs(createShareAction, exchangeJSON(s.createShareLink))},
		{"DELETE /api/v1/share-links/{link}", supervisor, commitAs(revokeShareAction, serveJSON(s.revokeShareLink))},
		{"POST /api/v1/guest-session", anonymous, exchangeJSON(s.openShareLink)},
		{"GET /api/v1/guest-session", guest, serveJSON(s.getGuestSession)},
		{"GET /api/v1/origins", administrator, serveJSON(s.listOrigins)},
		{"POST /api/v1/origins", administrator, commitAs(addOriginAction, exchangeJSON(s.addOrigin))},
		{"DELETE /api/v1/origins", administrator, commitAs(removeOriginAction, serveJSON(s.removeOrigin, "origin"))},

		{"GET /api/v1/live", guest, serveStream("", s.serveViewer)},
		{"POST /api/v1/cameras/{id}/whep", guest, serveRaw(webrtcport.ContentType, s.createWHEPSession, "track").withStatus(http.StatusCreated)},
		{"PATCH " + whepSessionPath + "{session}", guest, serveJSON(s.patchWHEPSession)},
		{"DELETE " + whepSessionPath + "{session}", guest, serveJSON(s.deleteWHEPSession)},
		{"GET /api/v1/cameras/{id}/timeline", viewer, serveJSON(s.getTimeline, "start", "end", "track", "tracks")},
		{"GET /api/v1/cameras/{id}/replay", guest, serveStream(replaystream.ContentType, s.replayFootage,
			"start", "end", "track", "tracks", "keyframes_only")},
		{"GET /api/v1/cameras/{id}/thumbnail", viewer, serveRaw(replaystream.ContentType, s.serveThumbnail, "time")},
		{"POST /api/v1/cameras/{id}/snapshots", viewer, exchangeJSON(s.recordSnapshot)},
		{"GET /api/v1/layouts", viewer, serveJSON(s.listLayouts)},
		{"POST /api/v1/layouts", viewer, commitAs(saveLayoutAction, exchangeJSON(s.saveLayout))},
		{"DELETE /api/v1/layouts", viewer, commitAs(deleteLayoutAction, serveJSON(s.deleteLayout, "name"))},
		{"DELETE /api/v1/cameras/{id}/replay-view", viewer, serveJSON(s.endReplayView, "player")},
		{"GET " + exportPath, supervisor, serveStream("application/zip", s.exportFootage,
			"camera", "start", "end", "case_number", "omit_audio", "zone")},
		{"GET /api/v1/export-key", viewer, serveJSON(s.getExportKey)},

		{"PUT /api/v1/groups/{group}/upload", administrator, commitAs(groupUploadAction, exchangeJSON(s.setGroupUpload))},
		{"GET /api/v1/cameras/{id}/upload", viewer, serveJSON(s.getCameraUpload)},
		{"PUT /api/v1/cameras/{id}/upload", administrator, commitAs(cameraUploadAction, exchangeJSON(s.setCameraUpload))},
		{"GET /api/v1/footage-requests", viewer, serveJSON(s.listFootageRequests, "camera", "offset", "limit")},
		{"POST /api/v1/cameras/{id}/footage-requests", viewer, commitAs(requestFootageAction, exchangeJSON(s.requestFootage))},
		{"GET /api/v1/cameras/{id}/footage-requests/{request}", viewer, serveJSON(s.getFootageRequest)},
		{"DELETE /api/v1/cameras/{id}/footage-requests/{request}", viewer, commitAs(cancelRequestAction, serveJSON(s.cancelFootageRequest))},

		{"GET /api/v1/alerts", viewer, serveStream("application/x-ndjson", s.streamAlerts)},
		{"GET /api/v1/events", viewer, serveOnIndexNode(serveJSON(s.searchIncidentLog,
			"camera", "camera_name", "since", "until", "kind", "text", "before", "limit"))},
		{"GET /api/v1/cameras/{id}/events", viewer, serveJSON(s.listEvents, "start", "end")},
		{"POST /api/v1/cameras/{id}/events", viewer, exchangeJSON(s.addEvent)},
		{"POST /api/v1/cameras/{id}/events/{event}/acknowledge", viewer, serveJSON(s.acknowledgeAlert)},

		{"GET /api/v1/cameras/{id}/talk", dispatcher, serveStream("", s.serveTalk)},

		{"GET /api/v1/map", viewer, serveJSON(s.getMapSettings)},
		{"GET /api/v1/map/tile", viewer, serveStream("application/octet-stream", s.serveMapTile, "z", "x", "y")},
		{"GET /api/v1/map/places", viewer, serveJSON(s.searchPlaces, "address")},

		{"GET /api/v1/positions", viewer, serveFromStatuses(serveJSON(s.listPositions))},
		{"GET /api/v1/positions/extent", viewer, serveFromStatuses(serveJSON(s.findPositionExtent))},
		{"GET /api/v1/positions/search", viewer, serveFromStatuses(serveJSON(s.searchPositions,
			"bbox", "latitude", "longitude", "radius_m", "start", "end", "incomplete"))},
		{"GET /api/v1/cameras/{id}/positions", viewer, serveJSON(s.listCameraPositions, "start", "end")},

		{"GET /api/v1/holds", supervisor, serveJSON(s.listHolds, "search")},
		{"POST /api/v1/holds", supervisor, commitAs("hold.add", exchangeJSON(s.addHold))},
		{"DELETE /api/v1/holds/{hold}", supervisor,
			commitAs("hold.release", serveJSON(s.releaseHold, confirmationParameter, "deletion_token"))},
		{"POST /api/v1/retention/confirm", administrator,
			commitAs("retention.confirm", serveJSON(s.confirmRetention, confirmationParameter, "deletion_token"))},
		{"PUT /api/v1/groups/{group}/retention", administrator,
			commitAs("retention.set", exchangeJSON(s.setRetention, confirmationParameter, "deletion_token"))},
		{"GET /api/v1/restore", administrator, serveJSON(s.getRestoreStatus)},
		{"POST /api/v1/restore/promote", administrator, commitAs("cluster.promote", serveJSON(s.promoteCluster))},
		{"DELETE /api/v1/restore/unapplied-changes", administrator, commitAs("cluster.dismiss", serveJSON(s.dismissUnappliedChanges))},
		{"POST /api/v1/archive/compare", administrator, commitAs("archive.compare", serveJSON(s.compareArchive))},
		{"POST /api/v1/archive/take-over", administrator,
			commitAs("archive.take_over", serveJSON(s.takeOverArchive, confirmationParameter))},

		{"GET /api/v1/users", administrator, serveJSON(s.listUsers)},
		{"POST /api/v1/users", administrator, commitAs("user.add", exchangeJSON(s.addUser))},
		{"PATCH /api/v1/users/{account}", administrator, commitAs("user.update", exchangeJSON(s.updateUser))},
		{"DELETE /api/v1/users/{account}", administrator, commitAs("user.delete", serveJSON(s.deleteUser))},
		{"GET /api/v1/tokens", administrator, serveJSON(s.listTokens)},
		{"POST /api/v1/tokens", administrator, commitAs("token.create", exchangeJSON(s.createToken))},
		{"DELETE /api/v1/tokens/{account}", administrator, commitAs("token.revoke", serveJSON(s.revokeToken))},
		{"GET /api/v1/releases", agentManager, serveAllGroups(serveJSON(s.listReleases))},
		{"POST /api/v1/releases", agentManager, serveAllGroups(commitAs(addReleaseAction, receiveRelease(s.addRelease)))},
		{"DELETE /api/v1/releases/{version}", agentManager, serveAllGroups(commitAs(deleteReleaseAction, serveJSON(s.deleteRelease)))},
		{"GET /api/v1/rollouts", agentManager, serveAllGroups(serveOnIndexNode(serveJSON(s.listRollouts)))},
		{"POST /api/v1/rollouts", agentManager, serveAllGroups(commitAs(startRolloutAction, exchangeJSON(s.startRollout)))},
		{"GET /api/v1/rollouts/{rollout}/cameras", agentManager,
			serveAllGroups(serveOnIndexNode(serveJSON(s.listRolloutCameras, "phase", "offset", "limit")))},
		{"POST /api/v1/rollouts/{rollout}/pause", agentManager, serveAllGroups(commitAs(pauseRolloutAction, serveJSON(s.pauseRollout)))},
		{"POST /api/v1/rollouts/{rollout}/resume", agentManager, serveAllGroups(commitAs(resumeRolloutAction, exchangeJSON(s.resumeRollout)))},
		{"POST /api/v1/rollouts/{rollout}/advance", agentManager, serveAllGroups(commitAs(advanceRolloutAction, serveJSON(s.advanceRollout)))},
		{"POST /api/v1/rollouts/{rollout}/cancel", agentManager,
			serveAllGroups(serveOnIndexNode(commitAs(cancelRolloutAction, serveJSON(s.cancelRollout))))},

		{"GET /api/v1/webhooks", administrator, serveOnIndexNode(serveJSON(s.listWebhooks))},
		{"POST /api/v1/webhooks", administrator, commitAs(addWebhookAction, exchangeJSON(s.addWebhook))},
		{"PATCH /api/v1/webhooks/{webhook}", administrator, commitAs(updateWebhookAction, exchangeJSON(s.updateWebhook))},
		{"POST /api/v1/webhooks/{webhook}/rotate", administrator, commitAs(rotateWebhookAction, serveJSON(s.rotateWebhookSecret))},
		{"POST /api/v1/webhooks/{webhook}/test", administrator, serveOnIndexNode(serveJSON(s.testWebhook))},
		{"DELETE /api/v1/webhooks/{webhook}", administrator, commitAs(deleteWebhookAction, serveJSON(s.deleteWebhook))},

		{"GET /api/v1/audit", administrator, serveOnIndexNode(serveJSON(s.searchAudit,
			"since", "until", "actor", "action", "camera_id", "camera_name", "text", "before", "limit"))},
		{"GET /api/v1/audit.csv", administrator, serveOnIndexNode(serveStream("text/csv", s.exportAudit,
			"since", "until", "actor", "action", "camera_id", "camera_name", "text"))},

		{"GET /api/v1/parse/time", viewer, serveJSON(s.parseTypedTime, "input", "zone", "is_start", "is_end", "period_start")},
		{"GET /api/v1/parse/budget", viewer, serveJSON(parseTypedBudget, "input")},
		{"GET /api/v1/parse/retention", viewer, serveJSON(parseTypedRetention, "input")},

		{"GET /api/v1/alarms", viewer, serveJSON(s.getAlarms)},
		{"GET /api/v1/status", viewer, serveJSON(s.getStatus)},
		{"PUT /api/v1/nodes/{node}/draining", administrator, commitAs("node.drain", exchangeJSON(s.drainNode))},
		{"PUT /api/v1/failure-domains/{domain}/draining", administrator, commitAs("node.drain", exchangeJSON(s.drainDomain))},
		{"DELETE /api/v1/nodes/{node}", administrator,
			commitAs("node.remove", serveJSON(s.removeNode, "force", confirmationParameter, "deletion_token"))},
	}
}
