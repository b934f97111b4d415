# Prometheus rules for a cluster that is scraped as the job "vatline". See docs/operate/monitoring.md.
groups:
  - name: vatline
    rules:
      - alert: VatlineNodeDown
        expr: up{job="vatline"} == 0
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} does not answer." }
      - alert: VatlineKernelHasNoLeader
        # When all of a kernel's nodes are down, its series end and are not zero. So the map says which kernels there are.
        expr: >-
          group by (job, kernel) (
            vatline_map_kernel or vatline_replica_serving or last_over_time(vatline_replica_serving{kernel="map"}[1d]))
          unless on (job, kernel) (vatline_replica_serving == 1)
        for: 15s
        labels: { severity: critical }
        annotations: { summary: "Kernel {{ $labels.kernel }} has no leader. Run vatline status." }
      - alert: VatlineReplicaBehind
        expr: vatline_replica_lagging_followers > 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "One more failure would stop kernel {{ $labels.kernel }}." }
      - alert: VatlineDiskNearlyFull
        expr: vatline_disk_free_bytes < clamp_max(vatline_disk_size_bytes / 10, 50 * 2^30)
        for: 5m
        labels: { severity: critical }
        annotations: { summary: "The disk of {{ $labels.instance }} is nearly full. Enlarge it, or add a node." }
      - alert: VatlineDiskFilling
        expr: predict_linear(vatline_disk_free_bytes[1h], 6 * 3600) < 0
        for: 30m
        labels: { severity: warning }
        annotations: { summary: "At this rate the disk of {{ $labels.instance }} is full within six hours." }
      - alert: VatlineClockWrong
        expr: abs(vatline_clock_error_seconds) > 1 or vatline_clock_agreed == 0
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "The clock of {{ $labels.instance }} disagrees with the others. Run vatline status." }
      - alert: VatlineCertificateExpiring
        expr: vatline_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations: { summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires within 30 days. Replace it in its file." }
      - alert: VatlineBackupOld
        # A node that was down knows only of an earlier cut.
        expr: min by (job) (vatline_backup_age_seconds) > 300
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "The archive has had no cut for five minutes. See the output of vatline archive follow." }
      - alert: VatlineConnectionOverloaded
        expr: vatline_overloaded_connections > 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "A sender on {{ $labels.instance }} is {{ $labels.state }}. Run vatline vats --by backlog." }
      - alert: VatlineCallsWaitOnLinks
        # Every kernel that calls an overloaded one reports it, so they share one alert.
        expr: max by (job) (vatline_link_wait_seconds) > 1 or max by (job) (vatline_link_crowded_seconds) > 0
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "Calls wait between kernels. Run vatline status." }
      - alert: VatlineSubscriberBehind
        expr: max by (job, topic, subscriber) (vatline_topic_lag_seconds{subscriber!=""}) > 60
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.subscriber }} is behind with the topic {{ $labels.topic }}. Run vatline topics." }
      - alert: VatlineUnansweredCalls
        expr: vatline_unanswered_call_age_seconds > 60
        labels: { severity: warning }
        annotations: { summary: "Calls in kernel {{ $labels.kernel }} wait for a client or a service that does not answer. Run vatline status." }
      - alert: VatlineParkedTurns
        expr: vatline_table_entries{table="parked_turns"} > 0
        labels: { severity: critical }
        annotations: { summary: "A fault in a program has stopped objects in kernel {{ $labels.kernel }}. Run vatline parked." }
      - alert: VatlineUnobservedFailures
        expr: vatline_table_entries{table="failures"} > 0
        labels: { severity: warning }
        annotations: { summary: "Kernel {{ $labels.kernel }} has failures that nobody saw. Run vatline failures." }
