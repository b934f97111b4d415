rule_files: [../../../dist/alerts.yml]
tests:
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
