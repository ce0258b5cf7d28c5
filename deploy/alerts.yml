# Prometheus rules for one fleet, scraped under the job name "homing".
# docs/runbook.md or docs/courier-operations.md has a row for each alert.
groups:
  - name: homing
    rules:
      - alert: HomingNodeDown
        expr: up{job="homing"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} does not answer"}

      - alert: HomingNodeUnready
        expr: homing_ready == 0 and homing_draining == 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} runs but takes no traffic"}

      - alert: HomingFewNodesReady
        expr: avg by (role) (homing_ready * on (instance) group_left (role) homing_node_info) < 0.5
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Under half of the running {{ $labels.role }}s are ready"}

      # Nodes that are down export nothing, so the rule above cannot see them.
      - alert: HomingRoleDown
        expr: >-
          absent(homing_node_info{role="balancer"}) or absent(homing_node_info{role="backend"})
            or absent(homing_node_info{role="bridge"}) and on () max_over_time(homing_node_info{role="bridge"}[1h])
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No {{ $labels.role }} is running"}

      - alert: HomingSessionsRefused
        expr: sum by (reason) (rate(homing_dropped_packets_total{reason=~"no_backend|overloaded"}[2m])) > 1
        for: 2m
        labels: {severity: page}
        annotations: {summary: "New sessions are turned away: {{ $labels.reason }}"}

      - alert: HomingBridgeRefuses
        expr: rate(homing_bridge_closed_total{reason=~"full|proxy"}[2m]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} turns phones away: {{ $labels.reason }}"}

      - alert: HomingOverloaded
        expr: >-
          count(avg_over_time(homing_load[2m]) > 0.5 or homing_shed_uploads_percent > 0
            or homing_shed_floods_percent > 0 or homing_shed_percent > 0) > 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} nodes are holding uploads back, or shedding a flood"}

      - alert: HomingPhotoStoreUnusable
        expr: homing_photo_store_ready == 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} cannot use the photo store"}

      - alert: HomingNoPhotoStore
        expr: max(homing_photo_store_ready) == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No backend can store photos"}

      - alert: HomingPhotosFail
        expr: rate(homing_photos_total{outcome="failed"}[2m]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The photo store keeps refusing photos from {{ $labels.instance }}"}

      - alert: HomingDispatchCutOff
        expr: homing_dispatch_connected == 0 or homing_dispatch_backends < scalar(max(homing_dispatch_backends)) or homing_dispatch_backends < homing_dispatch_roll
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} does not hear every backend over NATS"}

      - alert: HomingDispatchDropping
        expr: sum by (kind) (rate(homing_dispatch_dropped_total[5m])) > 0
        labels: {severity: ticket}
        annotations: {summary: "Dispatch is dropping messages: {{ $labels.kind }}"}

      - alert: HomingEventsWait
        expr: homing_dispatch_event_wait_seconds > 60
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has events that NATS or their stream has not taken"}

      - alert: HomingPingsNeedPacks
        expr: sum(rate(homing_dispatch_saved_pings_total{form="single"}[5m])) > 15000
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Single pings have passed a third of what one stream can save"}

      - alert: HomingDispatchDenied
        expr: increase(homing_dispatch_denied_total[15m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "NATS denies {{ $labels.instance }} a permission"}

      - alert: HomingLedgerSlow
        expr: >-
          1 - sum(rate(homing_ledger_seconds_bucket{le="0.5"}[5m])) / sum(rate(homing_ledger_seconds_count[5m])) > 0.01
            or sum(rate(homing_ledger_failures_total[5m])) / sum(rate(homing_ledger_seconds_count[5m])) > 0.01
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value | humanizePercentage }} of the ledger's requests take over 500 ms, or fail"}

      - alert: HomingPhotoStoreSlow
        expr: >-
          1 - sum(rate(homing_photo_seconds_bucket{waiting_for="store",le="2.0"}[5m]))
            / sum(rate(homing_photo_seconds_count{waiting_for="store"}[5m])) > 0.01
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value | humanizePercentage }} of photos wait over 2 s for the store"}

      # These two rest on phones' word, and a carrier can raise them, so neither pages.
      - alert: HomingPhonesWait
        expr: >-
          1 - sum(rate(homing_phone_wait_seconds_bucket{kind="message",le="2.0"}[10m]))
            / (sum(rate(homing_phone_wait_seconds_count{kind="message"}[10m])) > 1) > 0.05
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Phones say that {{ $value | humanizePercentage }} of their pings wait over 2 s"}

      - alert: HomingPhonesReconnect
        expr: >-
          sum by (reason) (increase(homing_phone_connects_total{reason=~"reset|silence|out_of_ids|error"}[10m]))
            > 10 + 0.2 * scalar(sum(homing_sessions))
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Phones keep losing their sessions: {{ $labels.reason }}"}

      - alert: HomingKernelDrops
        expr: sum by (instance) (rate(homing_dropped_packets_total{reason=~".*_queue_full"}[2m])) > 100
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} cannot keep up with its packets"}

      - alert: HomingRepliesRefused
        expr: rate(homing_dropped_packets_total{reason="send_to_phone_failed"}[2m]) > 10
        for: 2m
        labels: {severity: page}
        annotations: {summary: "The kernel of {{ $labels.instance }} refuses replies to phones"}

      - alert: HomingWrongSecret
        expr: rate(homing_dropped_packets_total{reason="wrong_mac"}[5m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} gets tunnel packets that it cannot authenticate"}

      - alert: HomingNoQuorum
        expr: homing_quorum == 0 or homing_balancers_heard < homing_quorum
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} hears no quorum, so stock clients of a silent backend get no reset"}

      # A machine that vanishes may leave service discovery too, and so raise no HomingNodeDown.
      - alert: HomingQuorumAtRisk
        expr: max(homing_balancers_heard == homing_quorum) < max(quantile_over_time(0.5, homing_balancers_heard[1d]))
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Balancers are missing, and one more loss would end the quorum"}

      - alert: HomingWorkersUnheard
        expr: homing_workers_heard < scalar(max(homing_workers_heard))
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is cut off from workers that another balancer hears"}

      - alert: HomingQuorumTooLow
        expr: homing_balancers_heard >= 2 * (homing_quorum > 0)
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} hears twice fleet.quorum balancers"}

      - alert: HomingEpochBehind
        expr: homing_key_epoch < scalar(max(homing_key_epoch))
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has not heard of the latest key"}

      - alert: HomingRotationOverdue
        expr: max(homing_key_epoch) == max(homing_key_epoch offset 26h)
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The ID key has not changed for over a day"}

      - alert: HomingSecretChangeUnfinished
        expr: max(homing_secrets_held) > 1
        for: 6h
        labels: {severity: ticket}
        annotations: {summary: "Nodes still accept the old fleet secret"}

      - alert: HomingSpareIdsLow
        expr: homing_spare_ids < 1 and homing_sessions > 100
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Phones on {{ $labels.instance }} have no ID to move with"}

      - alert: HomingReloadRefused
        expr: homing_config_failed_reloads > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} runs on older settings than its files hold"}

      - alert: HomingErrorLogged
        expr: increase(homing_log_errors_total[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has logged an error"}

      # Phones can cause the warnings of these modules.
      - alert: HomingWarningsLast
        expr: increase(homing_log_warnings_total{module!~".*courier::server.*|.*gateway::relay"}[10m]) > 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} keeps logging warnings from {{ $labels.module }}"}

      - alert: HomingUpgradeUnfinished
        expr: count(count by (commit) (homing_node_info)) > 1
        for: 1d
        labels: {severity: ticket}
        annotations: {summary: "The nodes have run {{ $value }} different builds for a day"}

      - alert: HomingCertificateExpiring
        expr: homing_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }}'s certificate expires in {{ $value | humanizeDuration }}"}
