# The rules that take minutes to fire, each against a node that should and one that should not.
rule_files: [../../../deploy/alerts.yml]
evaluation_interval: 10s
tests:
  - interval: 10s
    input_series:
      - {series: 'oncesig_party_pool_nonces{instance="falling"}', values: 5000000-100000x40}
      - {series: 'oncesig_party_pool_nonces{instance="filling"}', values: 0+10000x40}
      - {series: 'oncesig_party_pool_target_nonces{instance="falling"}', values: 5000000x40}
      - {series: 'oncesig_party_pool_target_nonces{instance="filling"}', values: 5000000x40}

      - {series: 'oncesig_coordinator_request_seconds_bucket{instance="slow",outcome="signed",le="0.25"}', values: 0+980x40}
      - {series: 'oncesig_coordinator_request_seconds_bucket{instance="slow",outcome="signed",le="1"}', values: 0+1000x40}
      - {series: 'oncesig_coordinator_request_seconds_bucket{instance="slow",outcome="signed",le="+Inf"}', values: 0+1000x40}
      - {series: 'oncesig_coordinator_request_seconds_bucket{instance="quick",outcome="signed",le="0.25"}', values: 0+995x40}
      - {series: 'oncesig_coordinator_request_seconds_bucket{instance="quick",outcome="signed",le="1"}', values: 0+1000x40}
      - {series: 'oncesig_coordinator_request_seconds_bucket{instance="quick",outcome="signed",le="+Inf"}', values: 0+1000x40}

      - {series: 'oncesig_coordinator_request_seconds_count{instance="shedding"}', values: 0+1000x40}
      - {series: 'oncesig_coordinator_refused_total{instance="shedding",code="retry"}', values: 0+20x40}
      - {series: 'oncesig_coordinator_request_seconds_count{instance="denying"}', values: 0+1000x40}
      - {series: 'oncesig_coordinator_refused_total{instance="denying",code="denied"}', values: 0+500x40}

      - {series: 'oncesig_coordinator_ready{instance="dead"}', values: 0x40}
      - {series: 'oncesig_coordinator_cell_ready{instance="dead"}', values: 0x40}
      - {series: 'oncesig_coordinator_ready{instance="moved"}', values: 1x40}
      - {series: 'oncesig_coordinator_cell_ready{instance="moved"}', values: 0x40}

      - {series: 'oncesig_party_ready{instance="drained"}', values: 1x40}
      - {series: 'oncesig_party_draining{instance="drained"}', values: 1x40}
      - {series: 'oncesig_coordinator_old_parties{instance="haunted"}', values: 2x40}
      - {series: 'oncesig_coordinator_old_parties{instance="cleared"}', values: 7x10 0x30}
      - {series: 'oncesig_reload_failed{instance="stuck"}', values: 1x40}
      - {series: 'oncesig_alarm_age_seconds{kind="forked",peer="1"}', values: 0x40}
      - {series: 'oncesig_alarm_age_seconds{kind="disk_failing",peer="2"}', values: 0+10x40}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="OncesigPoolDraining",instance="falling"}', value: 1}
          - {labels: '{alertname="OncesigOldPartyAnswers",instance="haunted"}', value: 1}
          - {labels: '{alertname="OncesigSlowSigning",instance="slow"}', value: 1}
          - {labels: '{alertname="OncesigRefusing",instance="shedding"}', value: 1}
          - {labels: '{alertname="OncesigCannotSign",instance="dead"}', value: 1}
          - {labels: '{alertname="OncesigCellDown",instance="moved"}', value: 1}
          - {labels: '{alertname="OncesigPartyNotReady",instance="drained"}', value: 1}
          - {labels: '{alertname="OncesigReloadFailed",instance="stuck"}', value: 1}
          - {labels: '{alertname="OncesigForked"}', value: 1}

  # Times count from 0 here, so a party that has never exported is given a time long before that.
  - interval: 5m
    input_series:
      - {series: 'oncesig_party_audit_export_timestamp_seconds{instance="regular"}', values: 0+300x48}
      - {series: 'oncesig_party_audit_export_timestamp_seconds{instance="stopped"}', values: 0x48}
      - {series: 'oncesig_party_audit_export_timestamp_seconds{instance="future"}', values: 1000000x48}
      - {series: 'oncesig_party_backup_timestamp_seconds{instance="regular"}', values: 0x11 3600x11 7200x11 10800x12}
      - {series: 'oncesig_party_backup_timestamp_seconds{instance="stopped"}', values: 0x48}
      - {series: 'oncesig_party_backup_timestamp_seconds{instance="never"}', values: -1000000x48}
      - {series: 'oncesig_party_backup_timestamp_seconds{instance="keyless"}', values: -1000000x48}
      - {series: 'oncesig_party_keys{instance="regular"}', values: 1x48}
      - {series: 'oncesig_party_keys{instance="stopped"}', values: 1x48}
      - {series: 'oncesig_party_keys{instance="never"}', values: 1x48}
      - {series: 'oncesig_party_keys{instance="keyless"}', values: 0x48}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="OncesigAuditExportLate",instance="future"}', value: 1}
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 200m
        exp_samples:
          - {labels: '{alertname="OncesigAuditExportLate",instance="future"}', value: 1}
          - {labels: '{alertname="OncesigAuditExportLate",instance="stopped"}', value: 1}
          - {labels: '{alertname="OncesigBackupLate",instance="stopped"}', value: 1}
          - {labels: '{alertname="OncesigBackupLate",instance="never"}', value: 1}
