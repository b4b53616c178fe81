openapi: 3.1.0
info:
  description: Every node serves every route. x-role is the least role that a route requires. api.md gives the conventions and limits.
  title: fieldcam HTTP API
  version: "1"
security:
  - bearer: []
paths:
  /api/v1/agents/reports:
    post:
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/AgentSelection"
        required: true
      responses:
        "200":
          content:
            application/zip: {}
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Download the support reports and logs of the selected cameras' agents as a ZIP archive.
      x-role: administrator
  /api/v1/agents/rotate-keys:
    post:
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/AgentSelection"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/KeyRotations"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Have the selected, connected agents replace their stream keys. Repeat it for the cameras whose outcome is not_started.
      x-role: administrator
  /api/v1/agents/settings:
    post:
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/SettingsChange"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/SettingsChangeResult"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Change the desired settings of the selected cameras. It does not wait for their agents. With neither set nor reset, they try their settings again.
      x-role: administrator
  /api/v1/alarms:
    get:
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/AlarmList"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: List the active alarms.
      x-role: viewer
  /api/v1/alerts:
    get:
      responses:
        "200":
          content:
            application/x-ndjson: {}
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Follow the unacknowledged alerts as one JSON object per line. See alerts.md.
      x-role: viewer
  /api/v1/archive/compare:
    post:
      responses:
        "204":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Start the daily comparison of the archive's index with its bucket now.
      x-role: administrator
  /api/v1/archive/take-over:
    post:
      parameters:
        - $ref: "#/components/parameters/query.confirm_deletion"
      responses:
        "204":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: After a restore, declare the old cluster gone, so that retention applies to its objects.
      x-role: administrator
  /api/v1/audit:
    get:
      parameters:
        - $ref: "#/components/parameters/query.since"
        - $ref: "#/components/parameters/query.until"
        - $ref: "#/components/parameters/query.actor"
        - $ref: "#/components/parameters/query.action"
        - $ref: "#/components/parameters/query.camera_id"
        - $ref: "#/components/parameters/query.camera_name"
        - $ref: "#/components/parameters/query.text"
        - $ref: "#/components/parameters/query.before"
        - $ref: "#/components/parameters/query.limit"
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/AuditPage"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Search the audit log, newest first.
      x-role: administrator
  /api/v1/audit.csv:
    get:
      parameters:
        - $ref: "#/components/parameters/query.since"
        - $ref: "#/components/parameters/query.until"
        - $ref: "#/components/parameters/query.actor"
        - $ref: "#/components/parameters/query.action"
        - $ref: "#/components/parameters/query.camera_id"
        - $ref: "#/components/parameters/query.camera_name"
        - $ref: "#/components/parameters/query.text"
      responses:
        "200":
          content:
            text/csv: {}
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Stream all matching audit events as CSV.
      x-role: administrator
  /api/v1/caller-links:
    post:
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/CallerLinkRequest"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/CallerLink"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Add a camera for a caller's phone, and return the link that the caller opens. The link is not shown again.
      x-role: viewer
  /api/v1/camera-view:
    get:
      responses:
        "101":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Follow a page of the camera list, some cameras and the positions in an area, over a WebSocket. See docs/camera-view.md.
      x-role: viewer
  /api/v1/cameras:
    get:
      parameters:
        - $ref: "#/components/parameters/query.name"
        - $ref: "#/components/parameters/query.external_id"
        - $ref: "#/components/parameters/query.search"
        - $ref: "#/components/parameters/query.group"
        - $ref: "#/components/parameters/query.state"
        - $ref: "#/components/parameters/query.silent_for"
        - $ref: "#/components/parameters/query.min_backlog_bytes"
        - $ref: "#/components/parameters/query.spool_full"
        - $ref: "#/components/parameters/query.needs_approval"
        - $ref: "#/components/parameters/query.position_since"
        - $ref: "#/components/parameters/query.no_position_since"
        - $ref: "#/components/parameters/query.agent_version"
        - $ref: "#/components/parameters/query.error"
        - $ref: "#/components/parameters/query.has_error"
        - $ref: "#/components/parameters/query.management"
        - $ref: "#/components/parameters/query.settings"
        - $ref: "#/components/parameters/query.near"
        - $ref: "#/components/parameters/query.sort"
        - $ref: "#/components/parameters/query.offset"
        - $ref: "#/components/parameters/query.limit"
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/CameraList"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: List cameras with their state.
      x-role: viewer
    post:
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/AddCamerasRequest"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/ImportResult"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Register cameras and return their stream keys.
      x-role: administrator
  /api/v1/cameras/delete:
    post:
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/DeleteCamerasRequest"
        required: true
      responses:
        "204":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Delete cameras that are revoked or never connected and have no footage or hold.
      x-role: administrator
  /api/v1/cameras/import:
    post:
      parameters:
        - $ref: "#/components/parameters/query.dry_run"
        - $ref: "#/components/parameters/query.preview_digest"
      requestBody:
        content:
          text/csv:
            schema:
              type: string
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/ImportResult"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Add and regroup the cameras of a CSV file.
      x-role: administrator
  /api/v1/cameras/move:
    post:
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/MoveCamerasRequest"
        required: true
      responses:
        "204":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Move up to 5,000 cameras to a group, all of them or none.
      x-role: administrator
  /api/v1/cameras/reissue-keys:
    post:
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/ReissueRequest"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/ReissueResult"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Replace up to 5,000 lost stream keys, except those that are revoked or that a device has used.
      x-role: administrator
  /api/v1/cameras/revoke:
    post:
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/RevokeRequest"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/RevokeResult"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Revoke stream keys. A camera that is pending is not yet revoked on every node, so repeat the call until none is.
      x-role: supervisor
  /api/v1/cameras/{id}:
    get:
      parameters:
        - $ref: "#/components/parameters/path.id"
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/CameraDetail"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Describe a camera with its modems and its owner.
      x-role: viewer
    patch:
      parameters:
        - $ref: "#/components/parameters/path.id"
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/CameraUpdate"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Camera"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Rename a camera or move it to another group.
      x-role: administrator
  /api/v1/cameras/{id}/agent-log:
    get:
      parameters:
        - $ref: "#/components/parameters/path.id"
        - $ref: "#/components/parameters/query.lines"
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/AgentLog"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Fetch the end of a connected agent's log, without secrets.
      x-role: administrator
  /api/v1/cameras/{id}/approve-device:
    post:
      parameters:
        - $ref: "#/components/parameters/path.id"
        - $ref: "#/components/parameters/query.device"
      responses:
        "204":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Enroll a provisional device.
      x-role: supervisor
  /api/v1/cameras/{id}/approve-footage:
    post:
      parameters:
        - $ref: "#/components/parameters/path.id"
        - $ref: "#/components/parameters/query.reviewed_until"
      responses:
        "204":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Accept the footage that a camera captured while its key was revoked.
      x-role: supervisor
  /api/v1/cameras/{id}/end-link:
    post:
      parameters:
        - $ref: "#/components/parameters/path.id"
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Camera"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: End a caller's link and its video. The footage remains.
      x-role: viewer
  /api/v1/cameras/{id}/events:
    get:
      parameters:
        - $ref: "#/components/parameters/path.id"
        - $ref: "#/components/parameters/query.start"
        - $ref: "#/components/parameters/query.end"
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/EventList"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: A camera's alerts and bookmarks, oldest first.
      x-role: viewer
    post:
      parameters:
        - $ref: "#/components/parameters/path.id"
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/NewEvent"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Event"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Add a bookmark or, as a supervisor, raise an alert.
      x-role: viewer
  /api/v1/cameras/{id}/events/{event}/acknowledge:
    post:
      parameters:
        - $ref: "#/components/parameters/path.id"
        - $ref: "#/components/parameters/path.event"
      responses:
        "204":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Remove an alert from every console.
      x-role: viewer
  /api/v1/cameras/{id}/footage-requests:
    post:
      parameters:
        - $ref: "#/components/parameters/path.id"
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/TimeRange"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/FootageRequest"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Have a camera upload a period before the rest of its backlog.
      x-role: viewer
  /api/v1/cameras/{id}/footage-requests/{request}:
    delete:
      parameters:
        - $ref: "#/components/parameters/path.id"
        - $ref: "#/components/parameters/path.request"
      responses:
        "204":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Cancel a footage request. Another account's request needs a supervisor.
      x-role: viewer
    get:
      parameters:
        - $ref: "#/components/parameters/path.id"
        - $ref: "#/components/parameters/path.request"
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/FootageRequest"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Get the progress of a footage request.
      x-role: viewer
  /api/v1/cameras/{id}/modems:
    get:
      parameters:
        - $ref: "#/components/parameters/path.id"
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/CameraModems"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Each modem's bytes per month, and its capacity, round trip and loss in each minute of the last 24 hours.
      x-role: viewer
  /api/v1/cameras/{id}/positions:
    get:
      parameters:
        - $ref: "#/components/parameters/path.id"
        - $ref: "#/components/parameters/query.start"
        - $ref: "#/components/parameters/query.end"
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/FeatureCollection"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Return a camera's recorded positions as GeoJSON.
      x-role: viewer
  /api/v1/cameras/{id}/replay:
    get:
      parameters:
        - $ref: "#/components/parameters/path.id"
        - $ref: "#/components/parameters/query.start"
        - $ref: "#/components/parameters/query.end"
        - $ref: "#/components/parameters/query.track"
        - $ref: "#/components/parameters/query.tracks"
        - $ref: "#/components/parameters/query.keyframes_only"
      responses:
        "200":
          content:
            application/vnd.fieldcam.replay.v1: {}
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Stream frames and gaps from the keyframe at or before the start, as api.md describes.
      x-role: guest
  /api/v1/cameras/{id}/replay-view:
    delete:
      parameters:
        - $ref: "#/components/parameters/path.id"
        - $ref: "#/components/parameters/query.player"
      responses:
        "204":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Record the end of a player's replay in the audit log. See api.md.
      x-role: viewer
  /api/v1/cameras/{id}/rotate:
    post:
      parameters:
        - $ref: "#/components/parameters/path.id"
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/CameraKey"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Replace a camera's stream key, revoked or not.
      x-role: administrator
  /api/v1/cameras/{id}/settings:
    get:
      parameters:
        - $ref: "#/components/parameters/path.id"
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/CameraSettings"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Get the desired settings of a camera's agent, and those in effect if it is connected. Sources show only their scheme and host.
      x-role: administrator
  /api/v1/cameras/{id}/snapshots:
    post:
      parameters:
        - $ref: "#/components/parameters/path.id"
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/Snapshot"
        required: true
      responses:
        "204":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Record in the audit log that the caller saves a picture as a file.
      x-role: viewer
  /api/v1/cameras/{id}/source:
    patch:
      parameters:
        - $ref: "#/components/parameters/path.id"
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/SourceUpdate"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Camera"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Change a gateway camera's URL, position or source delay.
      x-role: administrator
  /api/v1/cameras/{id}/talk:
    get:
      parameters:
        - $ref: "#/components/parameters/path.id"
      responses:
        "101":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Talk to a unit, in Opus over a WebSocket. See docs/talk.md.
      x-role: dispatcher
  /api/v1/cameras/{id}/thumbnail:
    get:
      parameters:
        - $ref: "#/components/parameters/path.id"
        - $ref: "#/components/parameters/query.time"
      responses:
        "200":
          content:
            application/vnd.fieldcam.replay.v1: {}
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Return a replay stream with the recorded keyframe at or before a time, if there is one.
      x-role: viewer
  /api/v1/cameras/{id}/timeline:
    get:
      parameters:
        - $ref: "#/components/parameters/path.id"
        - $ref: "#/components/parameters/query.start"
        - $ref: "#/components/parameters/query.end"
        - $ref: "#/components/parameters/query.track"
        - $ref: "#/components/parameters/query.tracks"
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Timeline"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: List the saved and the missing ranges of a period.
      x-role: viewer
  /api/v1/cameras/{id}/upload:
    get:
      parameters:
        - $ref: "#/components/parameters/path.id"
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/UploadConfiguration"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Get a camera's override and the upload settings that apply to it.
      x-role: viewer
    put:
      parameters:
        - $ref: "#/components/parameters/path.id"
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/UploadSettings"
        required: true
      responses:
        "204":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Replace a camera's override of its group's upload settings.
      x-role: administrator
  /api/v1/cameras/{id}/whep:
    post:
      parameters:
        - $ref: "#/components/parameters/path.id"
        - $ref: "#/components/parameters/query.track"
      requestBody:
        content:
          application/sdp: {}
        required: true
      responses:
        "201":
          content:
            application/sdp: {}
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Answer a WHEP offer for a camera's live feed. Location names the session.
      x-role: guest
  /api/v1/download-links:
    post:
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/DownloadLinkRequest"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Link"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Create a link to one GET route that needs no header for one minute.
      x-role: viewer
  /api/v1/events:
    get:
      parameters:
        - $ref: "#/components/parameters/query.camera"
        - $ref: "#/components/parameters/query.camera_name"
        - $ref: "#/components/parameters/query.since"
        - $ref: "#/components/parameters/query.until"
        - $ref: "#/components/parameters/query.kind"
        - $ref: "#/components/parameters/query.text"
        - $ref: "#/components/parameters/query.before"
        - $ref: "#/components/parameters/query.limit"
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/IncidentPage"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: The incident log. The alerts and bookmarks of the caller's cameras, newest first.
      x-role: viewer
  /api/v1/export:
    get:
      parameters:
        - $ref: "#/components/parameters/query.camera"
        - $ref: "#/components/parameters/query.start"
        - $ref: "#/components/parameters/query.end"
        - $ref: "#/components/parameters/query.case_number"
        - $ref: "#/components/parameters/query.omit_audio"
        - $ref: "#/components/parameters/query.zone"
      responses:
        "200":
          content:
            application/zip: {}
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Stream a ZIP archive with each camera's MP4 and GPX files and a signed manifest.
      x-role: supervisor
  /api/v1/export-key:
    get:
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/ExportKey"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Return the public key that verifies exports.
      x-role: viewer
  /api/v1/failure-domains/{domain}/draining:
    put:
      parameters:
        - $ref: "#/components/parameters/path.domain"
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/DrainRequest"
        required: true
      responses:
        "204":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Start or cancel the draining of all nodes of a failure domain. Requires all camera groups.
      x-role: administrator
  /api/v1/footage-requests:
    get:
      parameters:
        - $ref: "#/components/parameters/query.camera"
        - $ref: "#/components/parameters/query.offset"
        - $ref: "#/components/parameters/query.limit"
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/FootageRequestList"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: List footage requests with their progress, open ones first.
      x-role: viewer
  /api/v1/gateway-cameras:
    post:
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/NewGatewayCamera"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/CameraKey"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Add a camera that pushes to gateways, or that a gateway pulls. A url needs all camera groups.
      x-role: administrator
  /api/v1/gateway/claims:
    post:
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/GatewayClaim"
        required: true
      responses:
        "204":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Authorize a gateway's key for one gateway camera. Gateways call this.
      x-role: gateway
  /api/v1/gateway/enrolment:
    post:
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/GatewayEnrolment"
        required: true
      responses:
        "204":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      security: []
      summary: Bind a gateway's credential to its enrolment token. Gateways call this.
  /api/v1/gateway/phone-requests:
    post:
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/PhoneRequest"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/PhoneResponse"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: For gateways. Read, claim or end a link for a caller's phone.
      x-role: gateway
  /api/v1/gateway/reports:
    post:
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/GatewayReport"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/GatewayAssignment"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Take a gateway's heartbeat, and return its cameras. Gateways call this.
      x-role: gateway
  /api/v1/gateways:
    get:
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/GatewayList"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: List the gateways.
      x-role: administrator
    post:
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/NewGateway"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/GatewayToken"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Add a gateway, and return its enrolment token once.
      x-role: administrator
  /api/v1/gateways/{gateway}:
    delete:
      parameters:
        - $ref: "#/components/parameters/path.gateway"
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/RevokeResult"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Revoke a gateway.
      x-role: administrator
  /api/v1/groups:
    get:
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/GroupList"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: List camera groups with their retention periods.
      x-role: viewer
  /api/v1/groups/{group}/retention:
    put:
      parameters:
        - $ref: "#/components/parameters/path.group"
        - $ref: "#/components/parameters/query.confirm_deletion"
        - $ref: "#/components/parameters/query.deletion_token"
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/RetentionRequest"
        required: true
      responses:
        "204":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Set the retention period of a camera group.
      x-role: administrator
  /api/v1/groups/{group}/upload:
    put:
      parameters:
        - $ref: "#/components/parameters/path.group"
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/UploadSettings"
        required: true
      responses:
        "204":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Replace a group's upload settings.
      x-role: administrator
  /api/v1/guest-session:
    get:
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/GuestSession"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Describe what the caller's share link shows.
      x-role: guest
    post:
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/GuestSignIn"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/GuestSession"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      security: []
      summary: Exchange the secret and passcode of a share link for a guest's token.
  /api/v1/holds:
    get:
      parameters:
        - $ref: "#/components/parameters/query.search"
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/HoldList"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: List legal holds.
      x-role: supervisor
    post:
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/NewHold"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Hold"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Add a legal hold.
      x-role: supervisor
  /api/v1/holds/{hold}:
    delete:
      parameters:
        - $ref: "#/components/parameters/path.hold"
        - $ref: "#/components/parameters/query.confirm_deletion"
        - $ref: "#/components/parameters/query.deletion_token"
      responses:
        "204":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Release a legal hold.
      x-role: supervisor
  /api/v1/layouts:
    delete:
      parameters:
        - $ref: "#/components/parameters/query.name"
      responses:
        "204":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Delete the caller's layout of a name.
      x-role: viewer
    get:
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/LayoutList"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: List the caller's saved layouts.
      x-role: viewer
    post:
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/Layout"
        required: true
      responses:
        "204":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Save a layout, or replace the one of that name.
      x-role: viewer
  /api/v1/live:
    get:
      responses:
        "101":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Upgrade to the live WebSocket, which viewer-protocol.md describes.
      x-role: guest
  /api/v1/map:
    get:
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/MapSettings"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Tell whether the node has a tile server and a geocoder.
      x-role: viewer
  /api/v1/map/places:
    get:
      parameters:
        - $ref: "#/components/parameters/query.address"
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/PlaceList"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Search for an address with the configured geocoder.
      x-role: viewer
  /api/v1/map/tile:
    get:
      parameters:
        - $ref: "#/components/parameters/query.z"
        - $ref: "#/components/parameters/query.x"
        - $ref: "#/components/parameters/query.y"
      responses:
        "200":
          content:
            application/octet-stream: {}
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Get an image from the configured tile server.
      x-role: viewer
  /api/v1/modem-usage:
    get:
      parameters:
        - $ref: "#/components/parameters/query.month"
        - $ref: "#/components/parameters/query.search"
        - $ref: "#/components/parameters/query.offset"
        - $ref: "#/components/parameters/query.limit"
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/ModemUsageList"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Each modem's bytes in one month, the largest first.
      x-role: viewer
  /api/v1/nodes/{node}:
    delete:
      parameters:
        - $ref: "#/components/parameters/path.node"
        - $ref: "#/components/parameters/query.force"
        - $ref: "#/components/parameters/query.confirm_deletion"
        - $ref: "#/components/parameters/query.deletion_token"
      responses:
        "204":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Remove a drained node. Requires all camera groups.
      x-role: administrator
  /api/v1/nodes/{node}/draining:
    put:
      parameters:
        - $ref: "#/components/parameters/path.node"
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/DrainRequest"
        required: true
      responses:
        "204":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Start or cancel the draining of a node. Requires all camera groups.
      x-role: administrator
  /api/v1/oidc/callback:
    get:
      responses:
        "303":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      security: []
      summary: Finish single sign-on and redirect to the console.
  /api/v1/oidc/start:
    get:
      responses:
        "303":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      security: []
      summary: Redirect a browser to the single sign-on provider.
  /api/v1/origins:
    delete:
      parameters:
        - $ref: "#/components/parameters/query.origin"
      responses:
        "204":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Remove an origin.
      x-role: administrator
    get:
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/OriginList"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: List the origins that may call the API and embed share links.
      x-role: administrator
    post:
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/NewOrigin"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Origin"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Add an origin.
      x-role: administrator
  /api/v1/parse/budget:
    get:
      parameters:
        - $ref: "#/components/parameters/query.input"
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/ParsedBudget"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Read a data budget as a person typed it.
      x-role: viewer
  /api/v1/parse/retention:
    get:
      parameters:
        - $ref: "#/components/parameters/query.input"
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/RetentionRequest"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Convert a typed retention period, such as 7 years, to seconds.
      x-role: viewer
  /api/v1/parse/time:
    get:
      parameters:
        - $ref: "#/components/parameters/query.input"
        - $ref: "#/components/parameters/query.zone"
        - $ref: "#/components/parameters/query.is_start"
        - $ref: "#/components/parameters/query.is_end"
        - $ref: "#/components/parameters/query.period_start"
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/TypedTime"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Convert a typed time, such as yesterday 14:00, as the commands do.
      x-role: viewer
  /api/v1/positions:
    get:
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/FeatureCollection"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Return each camera's latest position as GeoJSON.
      x-role: viewer
  /api/v1/positions/extent:
    get:
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/PositionExtent"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Get the area of the cameras' latest positions, without outliers.
      x-role: viewer
  /api/v1/positions/search:
    get:
      parameters:
        - $ref: "#/components/parameters/query.bbox"
        - $ref: "#/components/parameters/query.latitude"
        - $ref: "#/components/parameters/query.longitude"
        - $ref: "#/components/parameters/query.radius_m"
        - $ref: "#/components/parameters/query.start"
        - $ref: "#/components/parameters/query.end"
        - $ref: "#/components/parameters/query.incomplete"
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/FeatureCollection"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Find the cameras that were in an area during a period, as GeoJSON.
      x-role: viewer
  /api/v1/releases:
    get:
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/ReleaseList"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: List the signed releases of the agent that the cluster stores.
      x-role: administrator
    post:
      requestBody:
        content:
          application/octet-stream: {}
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Release"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Store a file of `fieldcam release sign`, of up to 64 MiB, on two nodes and then on all.
      x-role: administrator
  /api/v1/releases/{version}:
    delete:
      parameters:
        - $ref: "#/components/parameters/path.version"
      responses:
        "204":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Delete a release for all platforms, unless a rollout that has not ended uses it.
      x-role: administrator
  /api/v1/restore:
    get:
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/RestoreStatus"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Whether the cluster is in quarantine after a restore, and the later changes that it has not applied.
      x-role: administrator
  /api/v1/restore/promote:
    post:
      responses:
        "204":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: End the quarantine of a restored cluster. Status 409 means that there was no restore, or that the old cluster has a quorum.
      x-role: administrator
  /api/v1/restore/unapplied-changes:
    delete:
      responses:
        "204":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Dismiss the changes that a restore has not applied.
      x-role: administrator
  /api/v1/retention/confirm:
    post:
      parameters:
        - $ref: "#/components/parameters/query.confirm_deletion"
        - $ref: "#/components/parameters/query.deletion_token"
      responses:
        "204":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Confirm a restore or a step of cluster time, so that deletion resumes.
      x-role: administrator
  /api/v1/rollouts:
    get:
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/RolloutList"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: List the rollouts, the latest first, with the number of cameras in each phase.
      x-role: administrator
    post:
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/NewRollout"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/StartedRollout"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Offer a release to the selected cameras' agents, in stages.
      x-role: administrator
  /api/v1/rollouts/{rollout}/advance:
    post:
      parameters:
        - $ref: "#/components/parameters/path.rollout"
      responses:
        "204":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Begin a rollout's next stage now.
      x-role: administrator
  /api/v1/rollouts/{rollout}/cameras:
    get:
      parameters:
        - $ref: "#/components/parameters/path.rollout"
        - $ref: "#/components/parameters/query.phase"
        - $ref: "#/components/parameters/query.offset"
        - $ref: "#/components/parameters/query.limit"
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/RolloutCameraList"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: List a rollout's cameras with their phases, the failed ones first.
      x-role: administrator
  /api/v1/rollouts/{rollout}/cancel:
    post:
      parameters:
        - $ref: "#/components/parameters/path.rollout"
      responses:
        "204":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: End a rollout. Upgraded agents keep the release.
      x-role: administrator
  /api/v1/rollouts/{rollout}/pause:
    post:
      parameters:
        - $ref: "#/components/parameters/path.rollout"
      responses:
        "204":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Withdraw a rollout's offer. Trials that have begun go on.
      x-role: administrator
  /api/v1/rollouts/{rollout}/resume:
    post:
      parameters:
        - $ref: "#/components/parameters/path.rollout"
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/RolloutOptions"
        required: true
      responses:
        "204":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Run a rollout, with changed options if any are given. After a stop, the failed cameras try again.
      x-role: administrator
  /api/v1/session:
    delete:
      responses:
        "204":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: End the caller's session on every node.
      x-role: viewer
    get:
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Session"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Describe the caller.
      x-role: viewer
    post:
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/SignInRequest"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Session"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      security: []
      summary: Sign in with a password or the code of a sign-in link.
  /api/v1/session/extension:
    post:
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Session"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Replace a session that has renew_within_s while the single sign-on provider is unreachable. Otherwise the status is 409.
      x-role: viewer
  /api/v1/session/password:
    put:
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/PasswordChange"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Session"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Change the caller's password and start a new session.
      x-role: viewer
  /api/v1/share-links:
    get:
      parameters:
        - $ref: "#/components/parameters/query.camera"
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/ShareLinkList"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: List share links.
      x-role: supervisor
    post:
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/NewShareLink"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/ShareLink"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Create a share link. Its URL is returned once.
      x-role: supervisor
  /api/v1/share-links/{link}:
    delete:
      parameters:
        - $ref: "#/components/parameters/path.link"
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/ShareLink"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Revoke a share link, and end its open streams.
      x-role: supervisor
  /api/v1/sign-in-links:
    post:
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/SignInLinkRequest"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Link"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Create a console link that signs in as the calling API token.
      x-role: viewer
  /api/v1/sign-in-methods:
    get:
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/SignInMethods"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      security: []
      summary: List the ways to sign in.
  /api/v1/status:
    get:
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Status"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Describe the nodes, the cameras and the storage.
      x-role: viewer
  /api/v1/tokens:
    get:
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/TokenList"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: List API tokens.
      x-role: administrator
    post:
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/NewToken"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Token"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Create an API token and return its secret.
      x-role: administrator
  /api/v1/tokens/{account}:
    delete:
      parameters:
        - $ref: "#/components/parameters/path.account"
      responses:
        "204":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Revoke an API token.
      x-role: administrator
  /api/v1/users:
    get:
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/UserList"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: List users.
      x-role: administrator
    post:
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/NewUser"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/User"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Add a local user.
      x-role: administrator
  /api/v1/users/{account}:
    delete:
      parameters:
        - $ref: "#/components/parameters/path.account"
      responses:
        "204":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Delete a user.
      x-role: administrator
    patch:
      parameters:
        - $ref: "#/components/parameters/path.account"
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/UserUpdate"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/User"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Change, disable or enable a user.
      x-role: administrator
  /api/v1/webhooks:
    get:
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/WebhookList"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: List the webhooks and the state of their delivery.
      x-role: administrator
    post:
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/NewWebhook"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/WebhookSecret"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Add a webhook. Only this response has its secret.
      x-role: administrator
  /api/v1/webhooks/{webhook}:
    delete:
      parameters:
        - $ref: "#/components/parameters/path.webhook"
      responses:
        "204":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Delete a webhook and its pending events.
      x-role: administrator
    patch:
      parameters:
        - $ref: "#/components/parameters/path.webhook"
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/WebhookUpdate"
        required: true
      responses:
        "204":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Change a webhook's URL or certificate authority.
      x-role: administrator
  /api/v1/webhooks/{webhook}/rotate:
    post:
      parameters:
        - $ref: "#/components/parameters/path.webhook"
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/WebhookSecret"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Issue a new secret. The previous one also signs for a day.
      x-role: administrator
  /api/v1/webhooks/{webhook}/test:
    post:
      parameters:
        - $ref: "#/components/parameters/path.webhook"
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/WebhookTestResult"
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Make one attempt to deliver a test message.
      x-role: administrator
  /api/v1/whep-sessions/{session}:
    delete:
      parameters:
        - $ref: "#/components/parameters/path.session"
      responses:
        "204":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: End a WHEP session.
      x-role: guest
    patch:
      parameters:
        - $ref: "#/components/parameters/path.session"
      responses:
        "204":
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Accept and discard a WHEP player's trickled candidates.
      x-role: guest
  /debug/pprof/{profile}:
    get:
      parameters:
        - $ref: "#/components/parameters/path.profile"
        - $ref: "#/components/parameters/query.seconds"
        - $ref: "#/components/parameters/query.debug"
        - $ref: "#/components/parameters/query.gc"
      responses:
        "200":
          content:
            application/octet-stream: {}
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Return a Go profile of this node. Requires all camera groups.
      x-role: administrator
  /livez:
    get:
      responses:
        "200":
          content:
            text/plain: {}
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      security: []
      summary: Answer 200 while the process runs.
  /metrics:
    get:
      responses:
        "200":
          content:
            text/plain: {}
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      summary: Return this node's Prometheus metrics.
      x-role: viewer
  /readyz:
    get:
      responses:
        "200":
          content:
            text/plain: {}
          description: Success.
        default:
          $ref: "#/components/responses/Error"
      security: []
      summary: Answer 200 unless the node is catching up, isolated, degraded, draining or stopping.
components:
  parameters:
    path.account:
      description: The name of a user or an API token.
      in: path
      name: account
      required: true
      schema:
        type: string
    path.domain:
      description: A failure domain.
      in: path
      name: domain
      required: true
      schema:
        type: string
    path.event:
      description: An event's ID.
      in: path
      name: event
      required: true
      schema:
        type: string
    path.gateway:
      description: A gateway's name.
      in: path
      name: gateway
      required: true
      schema:
        type: string
    path.group:
      description: A camera group.
      in: path
      name: group
      required: true
      schema:
        type: string
    path.hold:
      description: A hold ID.
      in: path
      name: hold
      required: true
      schema:
        type: string
    path.id:
      description: A camera ID.
      in: path
      name: id
      required: true
      schema:
        type: integer
    path.link:
      description: The ID of a share link.
      in: path
      name: link
      required: true
      schema:
        type: string
    path.node:
      description: A node name.
      in: path
      name: node
      required: true
      schema:
        type: string
    path.profile:
      description: profile (CPU), trace, heap, allocs, goroutine, mutex or block.
      in: path
      name: profile
      required: true
      schema:
        type: string
    path.request:
      description: A footage request ID.
      in: path
      name: request
      required: true
      schema:
        type: integer
    path.rollout:
      description: A rollout's ID.
      in: path
      name: rollout
      required: true
      schema:
        type: string
    path.session:
      description: The ID of a WHEP session on this node.
      in: path
      name: session
      required: true
      schema:
        type: string
    path.version:
      description: A release's version.
      in: path
      name: version
      required: true
      schema:
        type: string
    path.webhook:
      description: A webhook's name.
      in: path
      name: webhook
      required: true
      schema:
        type: string
    query.action:
      description: Only this action, such as footage.export.
      in: query
      name: action
      schema:
        type: string
    query.actor:
      description: Only this user name, or token:NAME.
      in: query
      name: actor
      schema:
        type: string
    query.address:
      description: The text to search for.
      in: query
      name: address
      required: true
      schema:
        type: string
    query.agent_version:
      description: Only agents of this version. With a leading exclamation mark, those that have reported any other.
      in: query
      name: agent_version
      schema:
        type: string
    query.bbox:
      description: west,south,east,north in degrees. The alternative is latitude, longitude and radius_m.
      in: query
      name: bbox
      schema:
        type: string
    query.before:
      description: The next field of the preceding page.
      in: query
      name: before
      schema:
        type: string
    query.camera:
      description: A camera ID. Repeat the parameter for each camera. An export requires at least one.
      in: query
      name: camera
      schema:
        items:
          type: integer
        type: array
    query.camera_id:
      description: Only this camera.
      in: query
      name: camera_id
      schema:
        type: integer
    query.camera_name:
      description: Only the cameras that have or had this name, including deleted ones.
      in: query
      name: camera_name
      schema:
        type: string
    query.case_number:
      description: A case number for the manifest and the audit log.
      in: query
      name: case_number
      schema:
        type: string
    query.confirm_deletion:
      description: Apply the change even if it deletes stored footage. Otherwise such a change is a 409 whose `deletion` says how much.
      in: query
      name: confirm_deletion
      schema:
        type: boolean
    query.debug:
      description: 1 or 2 selects a text format.
      in: query
      name: debug
      schema:
        type: integer
    query.deletion_token:
      description: The `token` of the 409 that `confirm_deletion` answers. If the holds, periods or cameras behind its amount have changed since, the answer is another 409.
      in: query
      name: deletion_token
      schema:
        type: string
    query.device:
      description: The provisional device. Optional if the camera has only one.
      in: query
      name: device
      schema:
        type: string
    query.dry_run:
      description: Check the file and change nothing.
      in: query
      name: dry_run
      schema:
        type: boolean
    query.end:
      description: The end of the period, exclusive.
      in: query
      name: end
      required: true
      schema:
        format: date-time
        type: string
    query.error:
      description: Only cameras whose agent reports an error that contains this text.
      in: query
      name: error
      schema:
        type: string
    query.external_id:
      description: The camera's whole external ID, exactly.
      in: query
      name: external_id
      schema:
        type: string
    query.force:
      description: Remove the node even if its footage lacks two copies on other nodes.
      in: query
      name: force
      schema:
        type: boolean
    query.gc:
      description: 1 collects garbage before a heap profile.
      in: query
      name: gc
      schema:
        type: integer
    query.group:
      description: Only this camera group.
      in: query
      name: group
      schema:
        type: string
    query.has_error:
      description: Only cameras whose agent reports an error, or with false only the others.
      in: query
      name: has_error
      schema:
        type: boolean
    query.incomplete:
      description: Which incomplete cameras to list; all (the default), nearest or none.
      in: query
      name: incomplete
      schema:
        type: string
    query.input:
      description: The typed text.
      in: query
      name: input
      required: true
      schema:
        type: string
    query.is_end:
      description: Read the exclusive end of a period, so that a date includes its day.
      in: query
      name: is_end
      schema:
        type: boolean
    query.is_start:
      description: Refuse a time without a date that is in the future today.
      in: query
      name: is_start
      schema:
        type: boolean
    query.keyframes_only:
      description: With true, the pictures between keyframes and the positions are left out.
      in: query
      name: keyframes_only
      schema:
        type: string
    query.kind:
      description: Only events of this kind.
      in: query
      name: kind
      schema:
        enum:
          - alert
          - bookmark
        type: string
    query.latitude:
      description: The center of the area in degrees north.
      in: query
      name: latitude
      schema:
        type: number
    query.limit:
      description: The largest number of results. The default is all cameras or modems, or 100 events (at most 10,000 of the audit log and 1,000 of the incident log).
      in: query
      name: limit
      schema:
        type: integer
    query.lines:
      description: The number of lines from the end. Without it, all that the agent keeps.
      in: query
      name: lines
      schema:
        type: integer
    query.longitude:
      description: The center of the area in degrees east.
      in: query
      name: longitude
      schema:
        type: number
    query.management:
      description: Only agents that can be managed, agents that are too old for it, or cameras of gateways.
      in: query
      name: management
      schema:
        enum:
          - supported
          - unsupported
          - gateway
        type: string
    query.min_backlog_bytes:
      description: Only cameras with at least this backlog.
      in: query
      name: min_backlog_bytes
      schema:
        type: integer
    query.month:
      description: A calendar month of UTC, such as 2027-01. The default is the current one.
      in: query
      name: month
      schema:
        type: string
    query.name:
      description: The whole name of a camera or a layout, in any letter case.
      in: query
      name: name
      schema:
        type: string
    query.near:
      description: Only cameras with a position, the nearest to this latitude,longitude first.
      in: query
      name: near
      schema:
        type: string
    query.needs_approval:
      description: Only cameras with a provisional device or withheld footage.
      in: query
      name: needs_approval
      schema:
        type: boolean
    query.no_position_since:
      description: Only cameras with no position from this time or later.
      in: query
      name: no_position_since
      schema:
        format: date-time
        type: string
    query.offset:
      description: The number of results to skip.
      in: query
      name: offset
      schema:
        type: integer
    query.omit_audio:
      description: Leave out the sound. The manifest, the report and the audit log say so.
      in: query
      name: omit_audio
      schema:
        type: boolean
    query.origin:
      description: A scheme, a host and an optional port.
      in: query
      name: origin
      schema:
        type: string
    query.period_start:
      description: Read the end of a period with this start. A time without a date is its first occurrence after the start.
      in: query
      name: period_start
      schema:
        format: date-time
        type: string
    query.phase:
      description: "Only the cameras in this phase: scheduled, pending, downloading, waiting, trial, upgraded, skipped or failed."
      in: query
      name: phase
      schema:
        type: string
    query.player:
      description: The ID that the player sent in the Accept header of its replay requests.
      in: query
      name: player
      schema:
        type: string
    query.position_since:
      description: Only cameras with a position from this time or later.
      in: query
      name: position_since
      schema:
        format: date-time
        type: string
    query.preview_digest:
      description: The preview_digest of a dry run. The import fails with 409 if it would make other changes.
      in: query
      name: preview_digest
      schema:
        type: string
    query.radius_m:
      description: The radius of a circular area in meters, from 1 to 1,000,000.
      in: query
      name: radius_m
      schema:
        type: number
    query.reviewed_until:
      description: Fail with 409 if any withheld footage ends after this time.
      in: query
      name: reviewed_until
      schema:
        format: date-time
        type: string
    query.search:
      description: A part of a camera's name or group, in any letter case. For holds, a part of the case number, the note or a camera's name.
      in: query
      name: search
      schema:
        type: string
    query.seconds:
      description: The duration of the profile.
      in: query
      name: seconds
      schema:
        type: integer
    query.settings:
      description: Only cameras whose remote settings are pending, trial, deferred, applied, partial, undone, refused or ahead, or several with commas.
      in: query
      name: settings
      schema:
        type: string
    query.silent_for:
      description: Only cameras with no contact for this duration, such as 90s or 24h.
      in: query
      name: silent_for
      schema:
        type: string
    query.since:
      description: Only events from this time.
      in: query
      name: since
      schema:
        format: date-time
        type: string
    query.sort:
      description: name (the default), id, last_contact (oldest first) or backlog (largest first).
      in: query
      name: sort
      schema:
        type: string
    query.spool_full:
      description: Only cameras whose spool is full.
      in: query
      name: spool_full
      schema:
        type: boolean
    query.start:
      description: The start of the period.
      in: query
      name: start
      required: true
      schema:
        format: date-time
        type: string
    query.state:
      description: live, standby, weak_link, rate_limited, no_video, unknown, offline, never_connected, revoked or ended, or several with commas. An ended call is listed only by its state, name or search.
      in: query
      name: state
      schema:
        type: string
    query.text:
      description: Only events that contain this text, in any letter case.
      in: query
      name: text
      schema:
        type: string
    query.time:
      description: An RFC 3339 time.
      in: query
      name: time
      schema:
        type: string
    query.track:
      description: video, position, low_video, audio or event. Gives the series of this track instead of main video and positions.
      in: query
      name: track
      schema:
        type: string
    query.tracks:
      description: Comma-separated further tracks, merged by capture time. low_video comes only where main video is missing.
      in: query
      name: tracks
      schema:
        type: string
    query.until:
      description: Only events before this time.
      in: query
      name: until
      schema:
        format: date-time
        type: string
    query.x:
      description: The tile column, from the west.
      in: query
      name: x
      required: true
      schema:
        type: integer
    query.y:
      description: The tile row, from the north.
      in: query
      name: "y"
      required: true
      schema:
        type: integer
    query.z:
      description: The zoom level, from 0 to 22.
      in: query
      name: z
      required: true
      schema:
        type: integer
    query.zone:
      description: The IANA time zone of a time that names none, where it is required, or of an export's report, where it defaults to the node's.
      in: query
      name: zone
      schema:
        type: string
  responses:
    Error:
      content:
        application/json:
          schema:
            $ref: "#/components/schemas/Error"
      description: The request failed.
  schemas:
    AddCamerasRequest:
      properties:
        cameras:
          items:
            $ref: "#/components/schemas/NewCamera"
          type: array
      required:
        - cameras
      type: object
    AgentLog:
      properties:
        text:
          type: string
      required:
        - text
      type: object
    AgentSelection:
      properties:
        all:
          type: boolean
        cameras:
          items:
            type: integer
          type: array
        filter:
          additionalProperties:
            type: string
          type: object
      type: object
    Alarm:
      properties:
        kind:
          enum:
            - node_down
            - node_degraded
            - quorum_lost
            - not_saving
            - shortage
            - disk_fault
            - disk_low
            - disk_filling
            - clock
            - deletion_paused
            - archive_error
            - archive_stalled
            - archive_missing
            - archive_no_backup
            - archive_take_over
            - archive_comparison_overdue
            - no_index_node
            - modem_budget
            - gateway_down
            - link_cut
            - gateway_copied
            - cameras_offline
            - webhook_failing
            - rollout_stopped
            - quarantine
            - cluster_split
            - unapplied_changes
          type: string
        message:
          type: string
      required:
        - kind
        - message
      type: object
    AlarmList:
      properties:
        addresses:
          items:
            type: string
          type: array
        alarms:
          items:
            $ref: "#/components/schemas/Alarm"
          type: array
        role:
          enum:
            - viewer
            - dispatcher
            - supervisor
            - administrator
          type: string
        time:
          format: date-time
          type: string
      required:
        - alarms
        - addresses
        - time
      type: object
    ArchiveStatus:
      properties:
        awaits_take_over:
          type: boolean
        bytes:
          type: integer
        compared_at:
          format: date-time
          type: string
        key_in_backup:
          type: boolean
        lag_s:
          type: number
        missing_object_count:
          type: integer
        object_count:
          type: integer
        pending_bytes:
          type: integer
      required:
        - bytes
        - object_count
        - pending_bytes
        - lag_s
        - missing_object_count
        - key_in_backup
        - awaits_take_over
      type: object
    Area:
      properties:
        east:
          type: number
        north:
          type: number
        south:
          type: number
        west:
          type: number
      required:
        - west
        - south
        - east
        - north
      type: object
    AssignedCamera:
      properties:
        expires_at:
          format: date-time
          type: string
        id:
          type: integer
        kind:
          type: string
        other_holder:
          type: boolean
        position:
          $ref: "#/components/schemas/Position"
        secret_digest:
          format: byte
          type: string
        source_delay:
          type: string
        srt_passphrase:
          type: string
        url:
          type: string
      required:
        - id
        - kind
        - secret_digest
      type: object
    AuditEvent:
      properties:
        action:
          type: string
        actor:
          type: string
        camera:
          type: integer
        camera_name:
          type: string
        detail:
          type: string
        group:
          type: string
        node:
          type: string
        source:
          type: string
        time:
          format: date-time
          type: string
        unfinished:
          type: boolean
        until:
          format: date-time
          type: string
      required:
        - time
        - node
        - actor
        - source
        - action
      type: object
    AuditPage:
      properties:
        action_labels:
          additionalProperties:
            type: string
          type: object
        events:
          items:
            $ref: "#/components/schemas/AuditEvent"
          type: array
        next:
          type: string
        unreachable_nodes:
          items:
            type: string
          type: array
      required:
        - events
        - action_labels
      type: object
    CallerLink:
      properties:
        camera:
          type: integer
        expires_at:
          format: date-time
          type: string
        group:
          type: string
        name:
          type: string
        qr_code:
          type: string
        url:
          type: string
      required:
        - camera
        - name
        - group
        - url
        - expires_at
        - qr_code
      type: object
    CallerLinkRequest:
      properties:
        group:
          type: string
        label:
          type: string
        lifetime_s:
          type: integer
      type: object
    CallerStatus:
      properties:
        bound:
          type: boolean
        created_by:
          type: string
        ended_at:
          format: date-time
          type: string
        expires_at:
          format: date-time
          type: string
      required:
        - created_by
        - expires_at
        - bound
      type: object
    Camera:
      properties:
        agent_version:
          type: string
        audio_error:
          type: string
        awaiting_approval:
          type: boolean
        awaiting_key:
          type: boolean
        backlog_bytes:
          type: integer
        backlog_orphaned_on:
          type: integer
        caller:
          $ref: "#/components/schemas/CallerStatus"
        external_id:
          type: string
        gateway:
          $ref: "#/components/schemas/GatewaySource"
        group:
          type: string
        id:
          type: integer
        last_contact:
          format: date-time
          type: string
        last_video:
          format: date-time
          type: string
        low_rate:
          type: boolean
        low_source_error:
          type: string
        management:
          type: string
        modems_over_budget:
          items:
            type: string
          type: array
        name:
          type: string
        policy_unsupported:
          type: boolean
        position:
          $ref: "#/components/schemas/Position"
        position_last_known:
          type: boolean
        position_time:
          format: date-time
          type: string
        provisional:
          type: boolean
        provisional_devices:
          items:
            type: string
          type: array
        rate_limit_kbps:
          type: integer
        settings:
          $ref: "#/components/schemas/SettingsStatus"
        source_delay_unknown:
          type: boolean
        source_error:
          type: string
        spool_error:
          type: string
        spool_full:
          type: boolean
        state:
          enum:
            - live
            - standby
            - weak_link
            - rate_limited
            - no_video
            - unknown
            - offline
            - never_connected
            - revoked
            - ended
          type: string
        upload_deferred:
          type: string
        upload_override:
          type: string
        upload_policy:
          type: string
        withheld:
          items:
            $ref: "#/components/schemas/TimeRange"
          type: array
      required:
        - id
        - name
        - group
        - state
      type: object
    CameraDetail:
      properties:
        agent_version:
          type: string
        audio_error:
          type: string
        awaiting_approval:
          type: boolean
        awaiting_key:
          type: boolean
        backlog_bytes:
          type: integer
        backlog_frames:
          type: integer
        backlog_orphaned_on:
          type: integer
        bitrate_target_kbps:
          type: integer
        caller:
          $ref: "#/components/schemas/CallerStatus"
        epoch:
          type: integer
        external_id:
          type: string
        gateway:
          $ref: "#/components/schemas/GatewaySource"
        group:
          type: string
        id:
          type: integer
        last_contact:
          format: date-time
          type: string
        last_video:
          format: date-time
          type: string
        lost_frames:
          type: integer
        low_rate:
          type: boolean
        low_source_error:
          type: string
        management:
          type: string
        modems:
          items:
            $ref: "#/components/schemas/Modem"
          type: array
        modems_over_budget:
          items:
            type: string
          type: array
        name:
          type: string
        owner_node:
          type: integer
        policy_unsupported:
          type: boolean
        position:
          $ref: "#/components/schemas/Position"
        position_last_known:
          type: boolean
        position_time:
          format: date-time
          type: string
        provisional:
          type: boolean
        provisional_devices:
          items:
            type: string
          type: array
        pull_address:
          type: string
        rate_limit_kbps:
          type: integer
        refused_frames:
          type: integer
        replica_node:
          type: integer
        settings:
          $ref: "#/components/schemas/SettingsStatus"
        source_delay_unknown:
          type: boolean
        source_error:
          type: string
        spool_error:
          type: string
        spool_full:
          type: boolean
        standby_node:
          type: integer
        state:
          enum:
            - live
            - standby
            - weak_link
            - rate_limited
            - no_video
            - unknown
            - offline
            - never_connected
            - revoked
            - ended
          type: string
        upload_deferred:
          type: string
        upload_override:
          type: string
        upload_policy:
          type: string
        withheld:
          items:
            $ref: "#/components/schemas/TimeRange"
          type: array
      required:
        - id
        - name
        - group
        - state
        - modems
        - bitrate_target_kbps
        - backlog_frames
        - lost_frames
        - refused_frames
        - epoch
        - owner_node
        - replica_node
      type: object
    CameraGap:
      properties:
        camera_id:
          type: integer
        end:
          format: date-time
          type: string
        reason:
          type: string
        start:
          format: date-time
          type: string
        track:
          enum:
            - video
            - position
            - low_video
            - audio
            - event
            - speech
          type: string
      required:
        - camera_id
        - start
        - end
        - reason
        - track
      type: object
    CameraKey:
      properties:
        group:
          type: string
        id:
          type: integer
        name:
          type: string
        pending:
          type: boolean
        push_urls:
          $ref: "#/components/schemas/PushURLs"
        stream_key:
          type: string
      required:
        - id
        - name
        - group
        - stream_key
      type: object
    CameraList:
      properties:
        cameras:
          items:
            $ref: "#/components/schemas/Camera"
          type: array
        partial:
          type: boolean
        total_count:
          type: integer
      required:
        - cameras
        - total_count
      type: object
    CameraModems:
      properties:
        modems:
          items:
            $ref: "#/components/schemas/ModemHistory"
          type: array
        unreachable_nodes:
          items:
            type: string
          type: array
      required:
        - modems
      type: object
    CameraMove:
      properties:
        group:
          type: string
        id:
          type: integer
        name:
          type: string
        old_group:
          type: string
      required:
        - id
        - name
        - old_group
        - group
      type: object
    CameraSettings:
      properties:
        agent_error:
          type: string
        settings:
          items:
            $ref: "#/components/schemas/Setting"
          type: array
        status:
          $ref: "#/components/schemas/SettingsStatus"
      required:
        - settings
      type: object
    CameraUpdate:
      properties:
        external_id:
          type: string
        group:
          type: string
        name:
          type: string
      type: object
    ChangedSettings:
      properties:
        id:
          type: integer
        revision:
          type: integer
      required:
        - id
        - revision
      type: object
    DeleteCamerasRequest:
      properties:
        cameras:
          items:
            type: integer
          type: array
      required:
        - cameras
      type: object
    Deletion:
      properties:
        bytes:
          type: integer
        camera_count:
          type: integer
        incomplete:
          type: boolean
        token:
          type: string
        video_s:
          type: integer
      required:
        - camera_count
        - bytes
        - video_s
      type: object
    DownloadLinkRequest:
      properties:
        path:
          type: string
      required:
        - path
      type: object
    DrainRequest:
      properties:
        draining:
          type: boolean
      required:
        - draining
      type: object
    Error:
      properties:
        code:
          type: string
        deletion:
          $ref: "#/components/schemas/Deletion"
        message:
          type: string
        queue:
          $ref: "#/components/schemas/Queue"
        rows:
          items:
            $ref: "#/components/schemas/RowError"
          type: array
        superseded:
          type: boolean
      required:
        - code
        - message
      type: object
    Event:
      properties:
        acknowledged_at:
          format: date-time
          type: string
        acknowledged_by:
          type: string
        camera:
          type: integer
        camera_external_id:
          type: string
        camera_name:
          type: string
        created_at:
          format: date-time
          type: string
        created_by:
          type: string
        id:
          type: string
        kind:
          type: string
        other_cameras:
          items:
            type: integer
          type: array
        press_id:
          type: string
        text:
          type: string
        time:
          format: date-time
          type: string
      required:
        - id
        - camera
        - camera_name
        - kind
        - time
        - created_at
      type: object
    EventList:
      properties:
        events:
          items:
            $ref: "#/components/schemas/Event"
          type: array
        truncated:
          type: boolean
        unreachable_nodes:
          items:
            type: string
          type: array
      required:
        - events
      type: object
    ExportKey:
      properties:
        fingerprint:
          type: string
        public_key:
          type: string
      required:
        - public_key
        - fingerprint
      type: object
    Feature:
      properties:
        geometry:
          $ref: "#/components/schemas/Point"
        properties:
          $ref: "#/components/schemas/FeatureProperties"
        type:
          type: string
      required:
        - type
        - geometry
        - properties
      type: object
    FeatureCollection:
      properties:
        features:
          items:
            $ref: "#/components/schemas/Feature"
          type: array
        incomplete:
          items:
            $ref: "#/components/schemas/IncompleteCamera"
          type: array
        incomplete_counts:
          additionalProperties:
            type: integer
          type: object
        partial:
          type: boolean
        type:
          type: string
      required:
        - type
        - features
      type: object
    FeatureProperties:
      properties:
        age_s:
          type: integer
        camera:
          type: integer
        closest_distance_m:
          type: number
        closest_time:
          format: date-time
          type: string
        first_time:
          format: date-time
          type: string
        group:
          type: string
        heading_degrees:
          type: number
        last_known:
          type: boolean
        name:
          type: string
        speed_mps:
          type: number
        state:
          enum:
            - live
            - standby
            - weak_link
            - rate_limited
            - no_video
            - unknown
            - offline
            - never_connected
            - revoked
            - ended
          type: string
        time:
          format: date-time
          type: string
      required:
        - camera
        - name
        - group
        - time
        - speed_mps
        - heading_degrees
      type: object
    FootageRequest:
      properties:
        camera_id:
          type: integer
        camera_name:
          type: string
        completed_at:
          format: date-time
          type: string
        end:
          format: date-time
          type: string
        id:
          type: integer
        origin:
          type: string
        remaining_bytes:
          type: integer
        remaining_s:
          type: integer
        requested_at:
          format: date-time
          type: string
        requested_by:
          type: string
        start:
          format: date-time
          type: string
        state:
          type: string
        total_bytes:
          type: integer
      required:
        - id
        - camera_id
        - camera_name
        - start
        - end
        - origin
        - requested_by
        - requested_at
        - state
      type: object
    FootageRequestList:
      properties:
        requests:
          items:
            $ref: "#/components/schemas/FootageRequest"
          type: array
        total_count:
          type: integer
      required:
        - requests
        - total_count
      type: object
    Gateway:
      properties:
        backlog_bytes:
          type: integer
        camera_count:
          type: integer
        copied:
          type: boolean
        endpoints:
          $ref: "#/components/schemas/GatewayEndpoints"
        last_contact:
          format: date-time
          type: string
        name:
          type: string
        pull_networks:
          items:
            type: string
          type: array
        state:
          type: string
        version:
          type: string
      required:
        - name
        - state
        - endpoints
        - camera_count
        - backlog_bytes
      type: object
    GatewayAssignment:
      properties:
        addresses:
          items:
            type: string
          type: array
        cameras:
          items:
            $ref: "#/components/schemas/AssignedCamera"
          type: array
        digest:
          type: string
        has_peers:
          type: boolean
        requests:
          items:
            $ref: "#/components/schemas/GatewayRequest"
          type: array
        stream_key:
          type: string
      required:
        - digest
      type: object
    GatewayClaim:
      properties:
        backlog_only:
          type: boolean
        camera:
          type: integer
        public_key:
          format: byte
          type: string
        renewal:
          type: boolean
        secret_digest:
          format: byte
          type: string
        spool:
          type: integer
      required:
        - camera
        - secret_digest
        - public_key
        - spool
      type: object
    GatewayEndpoints:
      properties:
        https:
          type: string
        rtmp:
          type: string
        rtmps:
          type: string
        srt:
          type: string
      type: object
    GatewayEnrolment:
      properties:
        credential_digest:
          format: byte
          type: string
        name:
          type: string
        secret:
          type: string
      required:
        - name
        - secret
        - credential_digest
      type: object
    GatewayList:
      properties:
        gateways:
          items:
            $ref: "#/components/schemas/Gateway"
          type: array
      required:
        - gateways
      type: object
    GatewayReport:
      properties:
        assignment_digest:
          type: string
        backlog_bytes:
          type: integer
        camera_count:
          type: integer
        endpoints:
          $ref: "#/components/schemas/GatewayEndpoints"
        finished_requests:
          items:
            $ref: "#/components/schemas/GatewayRequest"
          type: array
        needs_current_state:
          type: boolean
        pull_networks:
          items:
            type: string
          type: array
        refused_cameras:
          items:
            type: integer
          type: array
        run:
          type: integer
        stopping:
          type: boolean
        version:
          type: string
      required:
        - version
        - endpoints
        - camera_count
        - backlog_bytes
      type: object
    GatewayRequest:
      properties:
        camera:
          type: integer
        id:
          type: integer
      required:
        - camera
        - id
      type: object
    GatewaySource:
      properties:
        holder:
          type: string
        kind:
          type: string
        position:
          $ref: "#/components/schemas/Position"
        source_delay:
          type: string
      required:
        - kind
      type: object
    GatewayToken:
      properties:
        enrolment_token:
          type: string
        name:
          type: string
      required:
        - name
        - enrolment_token
      type: object
    Group:
      properties:
        camera_count:
          type: integer
        former_camera_count:
          type: integer
        name:
          type: string
        retention_s:
          type: integer
        upload:
          $ref: "#/components/schemas/UploadConfiguration"
      required:
        - name
        - camera_count
        - retention_s
        - upload
      type: object
    GroupList:
      properties:
        groups:
          items:
            $ref: "#/components/schemas/Group"
          type: array
      required:
        - groups
      type: object
    GuestSession:
      properties:
        addresses:
          items:
            type: string
          type: array
        audio:
          type: boolean
        cameras:
          items:
            type: integer
          type: array
        expires_at:
          format: date-time
          type: string
        omit_live:
          type: boolean
        period:
          $ref: "#/components/schemas/TimeRange"
        time:
          format: date-time
          type: string
        title:
          type: string
        token:
          type: string
      required:
        - cameras
        - expires_at
        - time
        - addresses
      type: object
    GuestSignIn:
      properties:
        passcode:
          type: string
        secret:
          type: string
      required:
        - secret
      type: object
    Hold:
      properties:
        camera_names:
          items:
            type: string
          type: array
        cameras:
          items:
            type: integer
          type: array
        case_number:
          type: string
        created_at:
          format: date-time
          type: string
        created_by:
          type: string
        end:
          format: date-time
          type: string
        expired_before:
          format: date-time
          type: string
        former_camera_names:
          items:
            items:
              type: string
            type: array
          type: array
        id:
          type: string
        missing:
          items:
            $ref: "#/components/schemas/CameraGap"
          type: array
        note:
          type: string
        partial:
          type: boolean
        start:
          format: date-time
          type: string
      required:
        - id
        - case_number
        - cameras
        - start
        - end
        - camera_names
        - created_by
        - created_at
      type: object
    HoldList:
      properties:
        holds:
          items:
            $ref: "#/components/schemas/Hold"
          type: array
      required:
        - holds
      type: object
    Identity:
      properties:
        groups:
          items:
            type: string
          type: array
        name:
          type: string
        role:
          enum:
            - viewer
            - dispatcher
            - supervisor
            - administrator
          type: string
      required:
        - name
        - role
        - groups
      type: object
    ImportResult:
      properties:
        added:
          items:
            $ref: "#/components/schemas/CameraKey"
          type: array
        external_id_count:
          type: integer
        ignored_columns:
          items:
            type: string
          type: array
        interrupted:
          type: string
        moved:
          items:
            $ref: "#/components/schemas/CameraMove"
          type: array
        new_groups:
          items:
            type: string
          type: array
        preview_digest:
          type: string
        unchanged_count:
          type: integer
        unused_key_cameras:
          items:
            type: integer
          type: array
        updated_count:
          type: integer
      required:
        - added
        - updated_count
        - unchanged_count
      type: object
    IncidentEvent:
      properties:
        acknowledged_at:
          format: date-time
          type: string
        acknowledged_by:
          type: string
        camera:
          type: integer
        camera_external_id:
          type: string
        camera_name:
          type: string
        created_at:
          format: date-time
          type: string
        created_by:
          type: string
        current_camera_name:
          type: string
        footage_expired:
          type: boolean
        hold_cases:
          items:
            type: string
          type: array
        id:
          type: string
        kind:
          type: string
        other_cameras:
          items:
            type: integer
          type: array
        press_id:
          type: string
        text:
          type: string
        time:
          format: date-time
          type: string
      required:
        - id
        - camera
        - camera_name
        - kind
        - time
        - created_at
      type: object
    IncidentPage:
      properties:
        events:
          items:
            $ref: "#/components/schemas/IncidentEvent"
          type: array
        indexing:
          type: boolean
        next:
          type: string
        related_events:
          items:
            $ref: "#/components/schemas/IncidentEvent"
          type: array
        unreachable_nodes:
          items:
            type: string
          type: array
      required:
        - events
      type: object
    IncompleteCamera:
      properties:
        camera:
          type: integer
        name:
          type: string
        reason:
          type: string
      required:
        - camera
        - name
        - reason
      type: object
    KeyRotation:
      properties:
        error:
          type: string
        id:
          type: integer
        name:
          type: string
        outcome:
          type: string
        pending:
          type: boolean
      required:
        - id
        - name
        - outcome
      type: object
    KeyRotations:
      properties:
        results:
          items:
            $ref: "#/components/schemas/KeyRotation"
          type: array
      required:
        - results
      type: object
    Layout:
      properties:
        cameras:
          items:
            type: integer
          type: array
        enlarged:
          type: integer
        name:
          type: string
      required:
        - name
        - cameras
      type: object
    LayoutList:
      properties:
        layouts:
          items:
            $ref: "#/components/schemas/Layout"
          type: array
      required:
        - layouts
      type: object
    Link:
      properties:
        estimated_bytes:
          type: integer
        url:
          type: string
      required:
        - url
        - estimated_bytes
      type: object
    MapSettings:
      properties:
        attribution:
          type: string
        has_geocoder:
          type: boolean
        has_tiles:
          type: boolean
      required:
        - has_tiles
        - has_geocoder
        - attribution
      type: object
    Modem:
      properties:
        budget_bytes:
          type: integer
        estimate_kbps:
          type: integer
        loss:
          type: number
        month_bytes:
          type: integer
        name:
          type: string
        rate_kbps:
          type: integer
        rtt_ms:
          type: integer
        state:
          type: string
        transport:
          type: string
      required:
        - name
        - state
        - rate_kbps
        - estimate_kbps
        - rtt_ms
        - loss
        - transport
      type: object
    ModemHistory:
      properties:
        minutes:
          items:
            $ref: "#/components/schemas/ModemMinute"
          type: array
        months:
          items:
            $ref: "#/components/schemas/ModemMonth"
          type: array
        name:
          type: string
      required:
        - name
        - months
        - minutes
      type: object
    ModemMinute:
      properties:
        capacity_kbps:
          type: integer
        cluster_fault:
          type: boolean
        loss:
          type: number
        max_rtt_ms:
          type: integer
        min_capacity_kbps:
          type: integer
        rate_kbps:
          type: integer
        rtt_ms:
          type: integer
        start:
          format: date-time
          type: string
        up_share:
          type: number
      required:
        - start
        - up_share
        - loss
        - rate_kbps
        - capacity_kbps
        - min_capacity_kbps
        - rtt_ms
        - max_rtt_ms
      type: object
    ModemMonth:
      properties:
        month:
          type: string
        received_bytes:
          type: integer
        sent_bytes:
          type: integer
      required:
        - month
        - sent_bytes
        - received_bytes
      type: object
    ModemUsage:
      properties:
        camera:
          type: integer
        camera_name:
          type: string
        group:
          type: string
        modem:
          type: string
        month:
          type: string
        received_bytes:
          type: integer
        sent_bytes:
          type: integer
      required:
        - camera
        - camera_name
        - group
        - modem
        - month
        - sent_bytes
        - received_bytes
      type: object
    ModemUsageList:
      properties:
        modems:
          items:
            $ref: "#/components/schemas/ModemUsage"
          type: array
        total_bytes:
          type: integer
        total_count:
          type: integer
      required:
        - modems
        - total_count
        - total_bytes
      type: object
    MoveCamerasRequest:
      properties:
        cameras:
          items:
            type: integer
          type: array
        group:
          type: string
      required:
        - cameras
        - group
      type: object
    NewCamera:
      properties:
        external_id:
          type: string
        group:
          type: string
        name:
          type: string
      required:
        - name
      type: object
    NewEvent:
      properties:
        idempotency_key:
          type: string
        kind:
          type: string
        text:
          type: string
        time:
          format: date-time
          type: string
      required:
        - kind
      type: object
    NewGateway:
      properties:
        name:
          type: string
      required:
        - name
      type: object
    NewGatewayCamera:
      properties:
        external_id:
          type: string
        group:
          type: string
        name:
          type: string
        position:
          $ref: "#/components/schemas/Position"
        source_delay:
          type: string
        url:
          type: string
      required:
        - name
      type: object
    NewHold:
      properties:
        cameras:
          items:
            type: integer
          type: array
        case_number:
          type: string
        end:
          format: date-time
          type: string
        note:
          type: string
        start:
          format: date-time
          type: string
      required:
        - case_number
        - cameras
        - start
        - end
      type: object
    NewOrigin:
      properties:
        origin:
          type: string
      required:
        - origin
      type: object
    NewRollout:
      properties:
        all:
          type: boolean
        allow_metered:
          type: boolean
        cameras:
          items:
            type: integer
          type: array
        filter:
          additionalProperties:
            type: string
          type: object
        max_failure_percent:
          type: integer
        stage_percents:
          items:
            type: integer
          type: array
        trial_s:
          type: integer
        version:
          type: string
      required:
        - version
      type: object
    NewShareLink:
      properties:
        audio:
          type: boolean
        cameras:
          items:
            type: integer
          type: array
        expires_at:
          format: date-time
          type: string
        omit_live:
          type: boolean
        passcode:
          type: string
        period:
          $ref: "#/components/schemas/TimeRange"
        title:
          type: string
      required:
        - cameras
        - expires_at
      type: object
    NewToken:
      properties:
        expires_at:
          format: date-time
          type: string
        groups:
          items:
            type: string
          type: array
        name:
          type: string
        role:
          enum:
            - viewer
            - dispatcher
            - supervisor
            - administrator
          type: string
      required:
        - name
        - role
        - groups
      type: object
    NewUser:
      properties:
        groups:
          items:
            type: string
          type: array
        name:
          type: string
        password:
          type: string
        role:
          enum:
            - viewer
            - dispatcher
            - supervisor
            - administrator
          type: string
      required:
        - name
        - role
        - groups
        - password
      type: object
    NewWebhook:
      properties:
        ca_certificate:
          type: string
        events:
          items:
            enum:
              - alert.raised
              - alert.acknowledged
              - alarm.raised
              - alarm.updated
              - alarm.cleared
              - camera.offline
              - camera.online
            type: string
          type: array
        groups:
          items:
            type: string
          type: array
        name:
          type: string
        url:
          type: string
      required:
        - name
        - url
      type: object
    NodeStatus:
      properties:
        address:
          type: string
        behind_cut_link:
          type: boolean
        clock_offset_ms:
          type: integer
        degraded:
          type: boolean
        disk_full:
          type: boolean
        disk_stalled:
          type: boolean
        draining:
          type: boolean
        evacuated:
          type: boolean
        evacuation_blocker:
          type: string
        evacuation_stuck:
          type: boolean
        failed_disk_count:
          type: integer
        failure_domain:
          type: string
        free_bytes:
          type: integer
        id:
          type: integer
        index:
          type: boolean
        name:
          type: string
        owned_camera_count:
          type: integer
        reachable:
          type: boolean
        stalling:
          type: boolean
        subcluster:
          type: integer
        used_bytes:
          type: integer
        voter:
          type: boolean
        voter_only:
          type: boolean
      required:
        - id
        - name
        - address
        - subcluster
        - reachable
        - voter
        - owned_camera_count
        - used_bytes
        - free_bytes
      type: object
    Origin:
      properties:
        created_at:
          format: date-time
          type: string
        created_by:
          type: string
        origin:
          type: string
      required:
        - origin
        - created_by
        - created_at
      type: object
    OriginList:
      properties:
        origins:
          items:
            $ref: "#/components/schemas/Origin"
          type: array
      required:
        - origins
      type: object
    ParsedBudget:
      properties:
        bytes:
          type: integer
      required:
        - bytes
      type: object
    PasswordChange:
      properties:
        current_password:
          type: string
        new_password:
          type: string
      required:
        - current_password
        - new_password
      type: object
    PhoneRequest:
      properties:
        action:
          type: string
        address:
          type: string
        link:
          type: string
        phone:
          type: string
      required:
        - action
        - link
        - phone
      type: object
    PhoneResponse:
      properties:
        push_secret:
          type: string
        state:
          type: string
      required:
        - state
      type: object
    Place:
      properties:
        latitude:
          type: number
        longitude:
          type: number
        name:
          type: string
      required:
        - name
        - latitude
        - longitude
      type: object
    PlaceList:
      properties:
        places:
          items:
            $ref: "#/components/schemas/Place"
          type: array
      required:
        - places
      type: object
    Point:
      properties:
        coordinates:
          items:
            type: number
          type: array
        type:
          type: string
      required:
        - type
        - coordinates
      type: object
    Position:
      properties:
        heading_degrees:
          type: number
        latitude:
          type: number
        longitude:
          type: number
        speed_mps:
          type: number
      required:
        - latitude
        - longitude
        - speed_mps
        - heading_degrees
      type: object
    PositionExtent:
      properties:
        area:
          $ref: "#/components/schemas/Area"
      type: object
    PushURLs:
      properties:
        rtmp:
          type: string
        rtmps:
          type: string
        srt:
          type: string
        whip:
          type: string
      type: object
    Queue:
      properties:
        position:
          type: integer
        queued_at:
          type: integer
      required:
        - position
        - queued_at
      type: object
    ReissueRequest:
      properties:
        cameras:
          items:
            type: integer
          type: array
      required:
        - cameras
      type: object
    ReissueResult:
      properties:
        interrupted:
          type: string
        keys:
          items:
            $ref: "#/components/schemas/CameraKey"
          type: array
      required:
        - keys
      type: object
    Release:
      properties:
        added_at:
          format: date-time
          type: string
        added_by:
          type: string
        bytes:
          type: integer
        key_id:
          type: string
        missing:
          type: boolean
        platform:
          type: string
        version:
          type: string
      required:
        - version
        - platform
        - bytes
        - key_id
        - added_at
        - added_by
      type: object
    ReleaseList:
      properties:
        releases:
          items:
            $ref: "#/components/schemas/Release"
          type: array
      required:
        - releases
      type: object
    ReplayGap:
      properties:
        end:
          format: date-time
          type: string
        reason:
          type: string
        start:
          format: date-time
          type: string
        track:
          enum:
            - video
            - position
            - low_video
            - audio
            - event
            - speech
          type: string
      required:
        - start
        - end
        - reason
        - track
      type: object
    RestoreStatus:
      properties:
        quarantined:
          type: boolean
        unapplied_changes:
          items:
            type: string
          type: array
      required:
        - quarantined
        - unapplied_changes
      type: object
    RetentionRequest:
      properties:
        retention_s:
          type: integer
      required:
        - retention_s
      type: object
    RevokeRequest:
      properties:
        cameras:
          items:
            type: integer
          type: array
      required:
        - cameras
      type: object
    RevokeResult:
      properties:
        pending:
          items:
            type: integer
          type: array
      required:
        - pending
      type: object
    Rollout:
      properties:
        allow_metered:
          type: boolean
        counts:
          additionalProperties:
            type: integer
          type: object
        id:
          type: string
        max_failure_percent:
          type: integer
        reason:
          type: string
        stage:
          type: integer
        stage_sizes:
          items:
            type: integer
          type: array
        started_at:
          format: date-time
          type: string
        started_by:
          type: string
        state:
          type: string
        trial_s:
          type: integer
        version:
          type: string
      required:
        - id
        - version
        - state
        - stage_sizes
        - stage
        - counts
        - trial_s
        - allow_metered
        - max_failure_percent
        - started_at
        - started_by
      type: object
    RolloutCamera:
      properties:
        agent_version:
          type: string
        connected:
          type: boolean
        detail:
          type: string
        id:
          type: integer
        name:
          type: string
        percent:
          type: integer
        phase:
          type: string
        stage:
          type: integer
      required:
        - id
        - name
        - stage
        - phase
        - connected
      type: object
    RolloutCameraList:
      properties:
        cameras:
          items:
            $ref: "#/components/schemas/RolloutCamera"
          type: array
        total:
          type: integer
      required:
        - cameras
        - total
      type: object
    RolloutList:
      properties:
        rollouts:
          items:
            $ref: "#/components/schemas/Rollout"
          type: array
      required:
        - rollouts
      type: object
    RolloutOptions:
      properties:
        allow_metered:
          type: boolean
        max_failure_percent:
          type: integer
      type: object
    RowError:
      properties:
        message:
          type: string
        row:
          type: integer
      required:
        - row
        - message
      type: object
    Session:
      properties:
        addresses:
          items:
            type: string
          type: array
        expires_at:
          format: date-time
          type: string
        has_password:
          type: boolean
        pending_addresses:
          items:
            type: string
          type: array
        renew_within_s:
          type: integer
        token:
          type: string
        user:
          $ref: "#/components/schemas/Identity"
      required:
        - user
        - has_password
        - addresses
      type: object
    Setting:
      properties:
        desired:
          type: string
        effective:
          type: string
        name:
          type: string
        origin:
          type: string
      required:
        - name
      type: object
    SettingsChange:
      properties:
        all:
          type: boolean
        cameras:
          items:
            type: integer
          type: array
        filter:
          additionalProperties:
            type: string
          type: object
        interrupt:
          type: boolean
        reset:
          items:
            type: string
          type: array
        set:
          additionalProperties:
            type: string
          type: object
      type: object
    SettingsChangeResult:
      properties:
        changed:
          items:
            $ref: "#/components/schemas/ChangedSettings"
          type: array
        skipped:
          items:
            $ref: "#/components/schemas/SkippedSettings"
          type: array
      required:
        - changed
        - skipped
      type: object
    SettingsStatus:
      properties:
        applied_revision:
          type: integer
        desired_revision:
          type: integer
        detail:
          type: string
        state:
          type: string
      required:
        - state
        - desired_revision
        - applied_revision
      type: object
    ShareLink:
      properties:
        audio:
          type: boolean
        camera_names:
          items:
            type: string
          type: array
        cameras:
          items:
            type: integer
          type: array
        created_at:
          format: date-time
          type: string
        created_by:
          type: string
        expires_at:
          format: date-time
          type: string
        has_passcode:
          type: boolean
        id:
          type: string
        omit_live:
          type: boolean
        period:
          $ref: "#/components/schemas/TimeRange"
        qr_code:
          type: string
        revoked_at:
          format: date-time
          type: string
        revoked_by:
          type: string
        state:
          type: string
        title:
          type: string
        url:
          type: string
      required:
        - id
        - cameras
        - expires_at
        - camera_names
        - state
        - has_passcode
        - created_by
        - created_at
      type: object
    ShareLinkList:
      properties:
        links:
          items:
            $ref: "#/components/schemas/ShareLink"
          type: array
      required:
        - links
      type: object
    SignInLinkRequest:
      properties:
        lifetime_s:
          type: integer
      required:
        - lifetime_s
      type: object
    SignInMethods:
      properties:
        oidc:
          type: boolean
      required:
        - oidc
      type: object
    SignInRequest:
      properties:
        code:
          type: string
        password:
          type: string
        username:
          type: string
      type: object
    SkippedSettings:
      properties:
        id:
          type: integer
        name:
          type: string
        reason:
          type: string
      required:
        - id
        - name
        - reason
      type: object
    Snapshot:
      properties:
        sha256:
          type: string
        time:
          format: date-time
          type: string
      required:
        - time
        - sha256
      type: object
    SourceUpdate:
      properties:
        position:
          $ref: "#/components/schemas/Position"
        remove_position:
          type: boolean
        source_delay:
          type: string
        url:
          type: string
      type: object
    StartedRollout:
      properties:
        allow_metered:
          type: boolean
        counts:
          additionalProperties:
            type: integer
          type: object
        current_count:
          type: integer
        id:
          type: string
        max_failure_percent:
          type: integer
        reason:
          type: string
        stage:
          type: integer
        stage_sizes:
          items:
            type: integer
          type: array
        started_at:
          format: date-time
          type: string
        started_by:
          type: string
        state:
          type: string
        trial_s:
          type: integer
        unsupported_count:
          type: integer
        version:
          type: string
      required:
        - id
        - version
        - state
        - stage_sizes
        - stage
        - counts
        - trial_s
        - allow_metered
        - max_failure_percent
        - started_at
        - started_by
        - current_count
        - unsupported_count
      type: object
    Status:
      properties:
        advice:
          items:
            type: string
          type: array
        alarms:
          items:
            $ref: "#/components/schemas/Alarm"
          type: array
        archive:
          $ref: "#/components/schemas/ArchiveStatus"
        backlog_bytes:
          type: integer
        camera_counts:
          additionalProperties:
            type: integer
          type: object
        critical_domains:
          items:
            type: string
          type: array
        deferred_bytes:
          type: integer
        deferring_count:
          type: integer
        full_spool_count:
          type: integer
        has_quorum:
          type: boolean
        largest_backlogs:
          items:
            $ref: "#/components/schemas/Camera"
          type: array
        nodes:
          items:
            $ref: "#/components/schemas/NodeStatus"
          type: array
        partial:
          type: boolean
        storage:
          $ref: "#/components/schemas/StorageStatus"
        time:
          format: date-time
          type: string
        version:
          type: string
      required:
        - version
        - time
        - has_quorum
        - alarms
        - nodes
        - camera_counts
        - full_spool_count
        - backlog_bytes
        - largest_backlogs
        - storage
      type: object
    StorageStatus:
      properties:
        checked_at:
          format: date-time
          type: string
        days_left:
          type: number
        free_bytes:
          type: integer
        repair_complete:
          type: boolean
        repair_deferred_bytes:
          type: integer
        repair_progress:
          type: number
        single_domain_bytes:
          type: integer
        unavailable_bytes:
          type: integer
        under_replicated_bytes:
          type: integer
        used_bytes:
          type: integer
      required:
        - used_bytes
        - free_bytes
        - under_replicated_bytes
        - unavailable_bytes
        - repair_progress
        - repair_complete
      type: object
    TimeRange:
      properties:
        end:
          format: date-time
          type: string
        start:
          format: date-time
          type: string
      required:
        - start
        - end
      type: object
    Timeline:
      properties:
        ranges:
          items:
            $ref: "#/components/schemas/TimelineRange"
          type: array
        track_gaps:
          items:
            $ref: "#/components/schemas/ReplayGap"
          type: array
      required:
        - ranges
      type: object
    TimelineRange:
      properties:
        end:
          format: date-time
          type: string
        start:
          format: date-time
          type: string
        state:
          type: string
      required:
        - start
        - end
        - state
      type: object
    Token:
      properties:
        created_at:
          format: date-time
          type: string
        created_by:
          type: string
        expired:
          type: boolean
        expires_at:
          format: date-time
          type: string
        groups:
          items:
            type: string
          type: array
        name:
          type: string
        role:
          enum:
            - viewer
            - dispatcher
            - supervisor
            - administrator
          type: string
        secret:
          type: string
      required:
        - name
        - role
        - groups
        - created_by
        - created_at
      type: object
    TokenList:
      properties:
        tokens:
          items:
            $ref: "#/components/schemas/Token"
          type: array
      required:
        - tokens
      type: object
    TypedTime:
      properties:
        time:
          format: date-time
          type: string
      required:
        - time
      type: object
    UploadConfiguration:
      properties:
        effective:
          $ref: "#/components/schemas/UploadSettings"
        settings:
          $ref: "#/components/schemas/UploadSettings"
      required:
        - settings
        - effective
      type: object
    UploadSettings:
      properties:
        modem_budget_bytes:
          type: integer
        policy:
          type: string
        upload_within_s:
          type: integer
      type: object
    User:
      properties:
        created_at:
          format: date-time
          type: string
        disabled:
          type: boolean
        groups:
          items:
            type: string
          type: array
        name:
          type: string
        role:
          enum:
            - viewer
            - dispatcher
            - supervisor
            - administrator
          type: string
        single_sign_on:
          type: boolean
      required:
        - name
        - role
        - groups
        - disabled
        - single_sign_on
        - created_at
      type: object
    UserList:
      properties:
        users:
          items:
            $ref: "#/components/schemas/User"
          type: array
      required:
        - users
      type: object
    UserUpdate:
      properties:
        disabled:
          type: boolean
        expected_groups:
          items:
            type: string
          type: array
        groups:
          items:
            type: string
          type: array
        password:
          type: string
        role:
          enum:
            - viewer
            - dispatcher
            - supervisor
            - administrator
          type: string
      type: object
    Webhook:
      properties:
        abandoned_count:
          type: integer
        ca_certificate:
          type: string
        created_at:
          format: date-time
          type: string
        created_by:
          type: string
        delivered_count:
          type: integer
        events:
          items:
            enum:
              - alert.raised
              - alert.acknowledged
              - alarm.raised
              - alarm.updated
              - alarm.cleared
              - camera.offline
              - camera.online
            type: string
          type: array
        failing:
          type: boolean
        groups:
          items:
            type: string
          type: array
        last_delivered_at:
          format: date-time
          type: string
        last_error:
          type: string
        last_error_at:
          format: date-time
          type: string
        name:
          type: string
        oldest_pending_at:
          format: date-time
          type: string
        pending_count:
          type: integer
        url:
          type: string
      required:
        - name
        - url
        - created_by
        - created_at
        - failing
        - pending_count
        - delivered_count
        - abandoned_count
      type: object
    WebhookList:
      properties:
        webhooks:
          items:
            $ref: "#/components/schemas/Webhook"
          type: array
      required:
        - webhooks
      type: object
    WebhookSecret:
      properties:
        name:
          type: string
        secret:
          type: string
      required:
        - name
        - secret
      type: object
    WebhookTestResult:
      properties:
        delivered:
          type: boolean
        error:
          type: string
        node:
          type: string
      required:
        - delivered
        - node
      type: object
    WebhookUpdate:
      properties:
        ca_certificate:
          type: string
        url:
          type: string
      type: object
  securitySchemes:
    bearer:
      scheme: bearer
      type: http
