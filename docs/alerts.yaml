# Example Prometheus alert rules. See monitoring.md.
groups:
  - name: fieldcam
    rules:
      - alert: FieldcamNodeDown
        expr: up{job="fieldcam"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Node {{ $labels.instance }} does not answer."}
      - alert: FieldcamNotSaving
        expr: max(fieldcam_api_alarm{kind="not_saving"}) == 1
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "A node finds fewer than two nodes that can save frames."}
      - alert: FieldcamQuorumLost
        expr: max(fieldcam_cluster_has_quorum) == 0
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "The quorum is lost, so changes and the replacement of lost members wait."}
      - alert: FieldcamEpochsRunningOut
        expr: max(fieldcam_ownership_high_epoch_cameras) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} cameras have used three quarters of their epochs, and must be registered again before the end."}
      - alert: FieldcamDiskUnwritable
        expr: fieldcam_store_unwritable_disks > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "A disk of {{ $labels.instance }} is full, stalled or failed."}
      - alert: FieldcamDiskLow
        expr: min(fieldcam_recording_disk_left_seconds) < 24 * 3600
        for: 10m
        labels: {severity: critical}
        annotations: {summary: "The disks will be full in {{ $value | humanizeDuration }}."}
      - alert: FieldcamDiskFilling
        expr: max(fieldcam_api_alarm{kind="disk_filling"}) == 1
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "The disks will be full within 14 days."}
      - alert: FieldcamLinkCut
        expr: max(fieldcam_api_alarm{kind="link_cut"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The network between two sites or two nodes is cut."}
      - alert: FieldcamCamerasOffline
        expr: max(fieldcam_api_alarm{kind="cameras_offline"}) == 1
        labels: {severity: warning}
        annotations: {summary: "Many cameras went offline within a minute."}
      - alert: FieldcamWebhookFailing
        expr: max(fieldcam_api_alarm{kind="webhook_failing"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Events are not reaching a webhook."}
      - alert: FieldcamRolloutStopped
        expr: max(fieldcam_api_alarm{kind="rollout_stopped"}) == 1
        labels: {severity: warning}
        annotations: {summary: "An upgrade of agents has stopped because of failures."}
      - alert: FieldcamNodeDegraded
        expr: max(fieldcam_api_alarm{kind="node_degraded"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "A node is much slower than the others."}
      - alert: FieldcamClocksDisagree
        expr: max(fieldcam_api_alarm{kind="clock"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The nodes' clocks disagree."}
      - alert: FieldcamFootageUnavailable
        expr: max(fieldcam_recording_unavailable_bytes) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Some footage is on no running node."}
      - alert: FieldcamRepairSlow
        expr: max(fieldcam_recording_under_replicated_bytes) > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "Some footage has had one copy for an hour."}
      - alert: FieldcamArchiveError
        expr: max(fieldcam_api_alarm{kind="archive_error"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A node cannot use the archive. `fieldcam status` shows why."}
      - alert: FieldcamArchiveStalled
        expr: max(fieldcam_api_alarm{kind="archive_stalled"}) == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Uploads to the archive have stalled, so the nodes' disks are filling."}
      - alert: FieldcamArchiveFallingBehind
        expr: max(fieldcam_recording_archive_lag_seconds) > 3600 and max(delta(fieldcam_recording_archive_pending_bytes[1h])) > 0
        for: 2h
        labels: {severity: warning}
        annotations: {summary: "Footage arrives faster than it is archived."}
      - alert: FieldcamArchiveObjectsMissing
        expr: max(fieldcam_recording_archive_missing_objects) > 0
        labels: {severity: critical}
        annotations: {summary: "Missing or damaged objects in the archive: {{ $value }}."}
      - alert: FieldcamArchiveComparisonOverdue
        expr: max(fieldcam_api_alarm{kind="archive_comparison_overdue"}) == 1
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "The daily comparison of the archive is overdue."}
      - alert: FieldcamArchiveKeyNotInBackup
        expr: max(fieldcam_api_alarm{kind="archive_no_backup"}) == 1
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "The archive's key is in no backup."}
      - alert: FieldcamOverloaded
        expr: fieldcam_ingest_rate_limited_cameras > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Node {{ $labels.instance }} limits uploads because of a shortage."}
      - alert: FieldcamSpoolFull
        expr: max(fieldcam_api_full_spools) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Cameras with a full spool: {{ $value }}."}
      - alert: FieldcamCamerasWithoutVideo
        expr: max(fieldcam_api_cameras{state="no_video"}) > 0
        for: 15m
        labels: {severity: info}
        annotations: {summary: "Cameras connected without video: {{ $value }}."}
      - alert: FieldcamAuditEventsDropped
        expr: increase(fieldcam_audit_dropped_events_total[10m]) > 0
        labels: {severity: critical}
        annotations: {summary: "Audit events of {{ $labels.instance }} are only in its process log."}
