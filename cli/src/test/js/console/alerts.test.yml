rule_files: [../../../dist/alerts.yml]
tests:
  # The archiver stops after ten minutes. Node b was down, and knows only of an old cut.
  - interval: 1m
    input_series:
      - { series: 'vatline_backup_age_seconds{job="vatline", instance="a"}', values: 30+0x10 90+60x20 }
      - { series: 'vatline_backup_age_seconds{job="vatline", instance="b"}', values: 9000+60x31 }
    alert_rule_test:
      - { eval_time: 12m, alertname: VatlineBackupOld, exp_alerts: [] }
      - eval_time: 20m
        alertname: VatlineBackupOld
        exp_alerts:
          - exp_labels: { job: vatline, severity: critical }
            exp_annotations:
              summary: The archive has had no cut for five minutes. See the output of vatline archive follow.
  # The nodes of kernels 1 and 2 are lost after two minutes, and only kernel 2 is then abandoned.
  - interval: 1m
    input_series:
      - { series: 'vatline_map_kernel{job="vatline", instance="a", kernel="1"}', values: 1+0x120 }
      - { series: 'vatline_map_kernel{job="vatline", instance="a", kernel="2"}', values: 1+0x5 stale }
      - { series: 'vatline_replica_serving{job="vatline", instance="b", kernel="1"}', values: 1 1 stale }
      - { series: 'vatline_replica_serving{job="vatline", instance="b", kernel="2"}', values: 1 1 stale }
    alert_rule_test:
      - eval_time: 10m
        alertname: VatlineKernelHasNoLeader
        exp_alerts: &first
          - exp_labels: { job: vatline, kernel: "1", severity: critical }
            exp_annotations: { summary: Kernel 1 has no leader. Run vatline status. }
      - { eval_time: 110m, alertname: VatlineKernelHasNoLeader, exp_alerts: *first }
  # The disk of a loses a hundredth of its size each minute. That of b is as full, but huge and still.
  - interval: 1m
    input_series:
      - { series: 'vatline_disk_size_bytes{instance="a"}', values: 100+0x100 }
      - { series: 'vatline_disk_free_bytes{instance="a"}', values: 100-1x100 }
      - { series: 'vatline_disk_size_bytes{instance="b"}', values: 10000000000000+0x100 }
      - { series: 'vatline_disk_free_bytes{instance="b"}', values: 100000000000+0x100 }
    alert_rule_test:
      - { eval_time: 80m, alertname: VatlineDiskNearlyFull, exp_alerts: [] }
      - eval_time: 80m
        alertname: VatlineDiskFilling
        exp_alerts:
          - exp_labels: { instance: a, severity: warning }
            exp_annotations: { summary: At this rate the disk of a is full within six hours. }
      - eval_time: 98m
        alertname: VatlineDiskNearlyFull
        exp_alerts:
          - exp_labels: { instance: a, severity: critical }
            exp_annotations: { summary: "The disk of a is nearly full. Enlarge it, or add a node." }
