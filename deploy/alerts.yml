# Prometheus alert rules. Each has an entry in docs/runbook.md.
groups:
  - name: oncesig
    rules:
      - alert: OncesigRolledBack
        expr: min by (cell, peer) (oncesig_alarm_age_seconds{kind="rolled_back"}) < 900
        labels: {severity: page}
        annotations:
          summary: "Party {{ $labels.peer }} of cell {{ $labels.cell }} came back with a shorter journal"
          runbook: docs/runbook.md#rolled_back

      - alert: OncesigForked
        expr: min by (cell, peer) (oncesig_alarm_age_seconds{kind="forked"}) < 900
        labels: {severity: page}
        annotations:
          summary: "Party {{ $labels.peer }} of cell {{ $labels.cell }} is running twice"
          runbook: docs/runbook.md#forked

      - alert: OncesigStalePolicy
        expr: min by (cell, peer) (oncesig_alarm_age_seconds{kind="stale_policy"}) < 900
        labels: {severity: page}
        annotations:
          summary: "Party {{ $labels.peer }} of cell {{ $labels.cell }} started with an old policy"
          runbook: docs/runbook.md#stale_policy

      - alert: OncesigHandingOver
        expr: min by (cell, peer) (oncesig_alarm_age_seconds{kind="handing_over"}) < 900
        labels: {severity: page}
        annotations:
          summary: "Party {{ $labels.peer }} of cell {{ $labels.cell }} is dealing its shares to a successor"
          runbook: docs/runbook.md#handing_over

      - alert: OncesigExporting
        expr: min by (cell, peer) (oncesig_alarm_age_seconds{kind="exporting"}) < 900
        labels: {severity: page}
        annotations:
          summary: "The operator of party {{ $labels.peer }} of cell {{ $labels.cell }} is exporting keys"
          runbook: docs/runbook.md#exporting

      - alert: OncesigOldPartyAnswers
        expr: oncesig_coordinator_old_parties > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} still reaches {{ $value }} parties of a retired epoch"
          runbook: docs/runbook.md#old_party_answers

      - alert: OncesigBadShare
        expr: min by (cell, peer) (oncesig_alarm_age_seconds{kind="bad_share"}) < 900
        labels: {severity: page}
        annotations:
          summary: "Party {{ $labels.peer }} of cell {{ $labels.cell }} sent a wrong share or point"
          runbook: docs/runbook.md#bad_share

      - alert: OncesigDiskFailing
        expr: min by (cell, peer) (oncesig_alarm_age_seconds{kind="disk_failing"}) < 60
        labels: {severity: page}
        annotations:
          summary: "Party {{ $labels.peer }} of cell {{ $labels.cell }} has a disk that is full, fails or hangs"
          runbook: docs/runbook.md#disk_failing

      - alert: OncesigStorageFull
        expr: min by (cell, peer) (oncesig_alarm_age_seconds{kind="storage_full"}) < 60
        labels: {severity: page}
        annotations:
          summary: "Party {{ $labels.peer }} of cell {{ $labels.cell }} refuses new requests: its disk is full or too slow"
          runbook: docs/runbook.md#storage_full

      - alert: OncesigRoomLow
        expr: min by (cell, peer) (oncesig_alarm_age_seconds{kind="room_low"}) < 60
        labels: {severity: page}
        annotations:
          summary: "Party {{ $labels.peer }} of cell {{ $labels.cell }} will soon refuse new requests: export its audit, add disk, or lower retention"
          runbook: docs/runbook.md#room_low

      - alert: OncesigStorageDamaged
        expr: min by (cell, peer) (oncesig_alarm_age_seconds{kind="storage_damaged"}) < 900
        labels: {severity: page}
        annotations:
          summary: "Something changed the stored signatures or the journal of party {{ $labels.peer }} of cell {{ $labels.cell }}"
          runbook: docs/runbook.md#storage_damaged

      - alert: OncesigLabelClash
        expr: min by (cell, peer) (oncesig_alarm_age_seconds{kind="label_clash"}) < 900
        labels: {severity: page}
        annotations:
          summary: "Party {{ $labels.peer }} of cell {{ $labels.cell }} holds two confirmed keys for one label"
          runbook: docs/runbook.md#label_clash

      - alert: OncesigTranscriptsLost
        expr: min by (cell, peer) (oncesig_alarm_age_seconds{kind="transcripts_lost"}) < 60
        labels: {severity: page}
        annotations:
          summary: "Party {{ $labels.peer }} of cell {{ $labels.cell }} has lost key transcripts, and no other party has given them back"
          runbook: docs/runbook.md#transcripts_lost

      - alert: OncesigKeysDiskLow
        expr: min by (cell, peer) (oncesig_alarm_age_seconds{kind="keys_disk_low"}) < 60
        labels: {severity: page}
        annotations:
          summary: "Party {{ $labels.peer }} of cell {{ $labels.cell }} has no disk space for more keys"
          runbook: docs/runbook.md#keys_disk_low

      - alert: OncesigKeysMemoryLow
        expr: min by (cell, peer) (oncesig_alarm_age_seconds{kind="keys_memory_low"}) < 60
        labels: {severity: ticket}
        annotations:
          summary: "The keys of party {{ $labels.peer }} of cell {{ $labels.cell }} take over 80% of the memory that it has for them"
          runbook: docs/runbook.md#keys_memory_low

      - alert: OncesigKeysMemoryFull
        expr: oncesig_party_keys_memory_bytes >= oncesig_party_keys_room_bytes
        labels: {severity: page}
        annotations:
          summary: "Party {{ $labels.party }} of cell {{ $labels.cell }} has no memory for more keys"
          runbook: docs/runbook.md#keys_memory_low

      - alert: OncesigStaleFirstStart
        expr: min by (cell, peer) (oncesig_alarm_age_seconds{kind="stale_first_start"}) < 900
        labels: {severity: page}
        annotations:
          summary: "Party {{ $labels.peer }} of cell {{ $labels.cell }} has keys, and was started as if the cluster were new"
          runbook: docs/runbook.md#stale_first_start

      - alert: OncesigHandoverStalled
        expr: min by (cell, peer) (oncesig_alarm_age_seconds{kind="handover_stalled"}) < 60
        labels: {severity: ticket}
        annotations:
          summary: "Party {{ $labels.peer }} of cell {{ $labels.cell }} still awaits the last epoch's keys"
          runbook: docs/runbook.md#handover_stalled

      - alert: OncesigShortRetention
        expr: min by (cell, peer) (oncesig_alarm_age_seconds{kind="short_retention"}) < 60
        labels: {severity: ticket}
        annotations:
          summary: "Party {{ $labels.peer }} of cell {{ $labels.cell }} has too little room for its retention at this rate"
          runbook: docs/runbook.md#short_retention

      - alert: OncesigExportOverdue
        expr: min by (cell, peer) (oncesig_alarm_age_seconds{kind="export_overdue"}) < 60
        labels: {severity: page}
        annotations:
          summary: "Party {{ $labels.peer }} of cell {{ $labels.cell }} is filling up with audit records that were never exported"
          runbook: docs/runbook.md#export_overdue

      - alert: OncesigCannotSign
        expr: oncesig_coordinator_ready == 0
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "Coordinator {{ $labels.instance }} cannot sign in any cell"
          runbook: docs/runbook.md#cannot-sign

      - alert: OncesigJobsFail
        expr: oncesig_coordinator_jobs_failing == 1
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "Every job fails at gateway {{ $labels.instance }}"
          runbook: docs/runbook.md#jobs-fail

      - alert: OncesigCellDown
        expr: oncesig_coordinator_cell_ready == 0 and on (instance) oncesig_coordinator_ready == 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "Cell {{ $labels.cell }} cannot sign, and new requests go elsewhere"
          runbook: docs/runbook.md#cannot-sign

      - alert: OncesigNodeDown
        expr: up{job="oncesig"} == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          runbook: docs/runbook.md#node-down

      - alert: OncesigPartyNotReady
        expr: oncesig_party_ready == 0 or oncesig_party_draining == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Party {{ $labels.party }} of cell {{ $labels.cell }} is not ready, or was drained and never restarted"
          runbook: docs/runbook.md#party-not-ready

      - alert: OncesigPartiesMissing
        expr: oncesig_parties_missing > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not hear from {{ $value }} parties of cell {{ $labels.cell }}"
          runbook: docs/runbook.md#parties-missing

      - alert: OncesigNoPartyToSpare
        expr: oncesig_parties_spare <= 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} sees no party to spare in cell {{ $labels.cell }}"
          runbook: docs/runbook.md#parties-missing

      - alert: OncesigPoolDraining
        expr: oncesig_party_pool_nonces < oncesig_party_pool_target_nonces / 2 and predict_linear(oncesig_party_pool_nonces[2m], 300) < 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Party {{ $labels.party }} of cell {{ $labels.cell }} will run out of nonces within five minutes"
          runbook: docs/runbook.md#pool-draining

      - alert: OncesigReserveAtRisk
        expr: oncesig_party_reserve_whole == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Party {{ $labels.party }} of cell {{ $labels.cell }} would lose its reserve to one more restart"
          runbook: docs/runbook.md#reserve-at-risk

      - alert: OncesigSlowSigning
        expr: histogram_quantile(0.99, rate(oncesig_coordinator_request_seconds_bucket{outcome="signed"}[1m])) > 0.25
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Over 1% of signatures through {{ $labels.instance }} take more than 250 ms"
          runbook: docs/runbook.md#slow-or-refused

      - alert: OncesigLinkOnTCP
        expr: oncesig_datagram_bytes == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "UDP does not pass between {{ $labels.instance }} and party {{ $labels.peer }}"
          runbook: docs/runbook.md#link-on-tcp

      - alert: OncesigRefusing
        expr: sum by (instance) (rate(oncesig_coordinator_refused_total{code=~"retry|outcome_unknown"}[1m])) > sum by (instance) (rate(oncesig_coordinator_request_seconds_count[1m])) / 100
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} turns away over 1% of requests"
          runbook: docs/runbook.md#slow-or-refused

      - alert: OncesigReloadFailed
        expr: oncesig_reload_failed == 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} refuses a changed file, and runs on the previous version"
          runbook: docs/runbook.md#reload-failed

      # The supplied timers export the audit every five minutes, and a backup every hour. A time in the future counts as late too.
      - alert: OncesigAuditExportLate
        expr: abs(time() - oncesig_party_audit_export_timestamp_seconds) > 20 * 60
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Party {{ $labels.party }} of cell {{ $labels.cell }} has had no recent audit export"
          runbook: docs/runbook.md#export_overdue

      - alert: OncesigBackupLate
        expr: abs(time() - oncesig_party_backup_timestamp_seconds) > 2 * 3600 and oncesig_party_keys > 0
        for: 75m
        labels: {severity: ticket}
        annotations:
          summary: "Party {{ $labels.party }} of cell {{ $labels.cell }} has had no recent backup"
          runbook: docs/runbook.md#backup-late
