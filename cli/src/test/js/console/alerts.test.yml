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
  # After five minutes, kernel 1's calls begin to wait, and the subscriber "books" stops. The topic "spare" never had one.
  - interval: 1m
    input_series:
      - { series: 'vatline_link_wait_seconds{job="vatline", kernel="0"}', values: 0.4+0x20 }
      - { series: 'vatline_link_wait_seconds{job="vatline", kernel="1"}', values: 0.4+0x5 2+0x15 }
      - { series: 'vatline_topic_lag_seconds{job="vatline", topic="news", subscriber="books"}', values: 0+0x5 60+60x15 }
      - { series: 'vatline_topic_lag_seconds{job="vatline", topic="spare"}', values: 600+60x20 }
    alert_rule_test:
      - { eval_time: 5m, alertname: VatlineCallsWaitOnLinks, exp_alerts: [] }
      - { eval_time: 5m, alertname: VatlineSubscriberBehind, exp_alerts: [] }
      - eval_time: 10m
        alertname: VatlineCallsWaitOnLinks
        exp_alerts:
          - exp_labels: { job: vatline, severity: warning }
            exp_annotations: { summary: Calls wait between kernels. Run vatline status. }
      - eval_time: 10m
        alertname: VatlineSubscriberBehind
        exp_alerts:
          - exp_labels: { job: vatline, topic: news, subscriber: books, severity: warning }
            exp_annotations: { summary: books is behind with the topic news. Run vatline topics. }
