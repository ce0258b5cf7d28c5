# For `promtool test rules`: a healthy fleet raises nothing, and each fault raises its alert.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a healthy fleet, with a node that drains and a key that rotates
    interval: 1m
    input_series:
      - {series: 'up{job="homing",instance="a"}', values: 1x1700}
      - {series: 'homing_node_info{instance="a",role="balancer"}', values: 1x1700}
      - {series: 'homing_node_info{instance="b",role="backend"}', values: 1x1700}
      - {series: 'homing_node_info{instance="c",role="backend"}', values: 1x1700}
      - {series: 'homing_quorum{instance="a"}', values: 2x1700}
      - {series: 'homing_balancers_heard{instance="a"}', values: 3x900 2x800}
      - {series: 'homing_ready{instance="a"}', values: 1x1700}
      - {series: 'homing_ready{instance="b"}', values: 1x1700}
      - {series: 'homing_ready{instance="c"}', values: 0x1700}
      - {series: 'homing_draining{instance="c"}', values: 1x1700}
      - {series: 'homing_key_epoch{instance="a"}', values: 4x1440 5x260}
      - {series: 'homing_secrets_held{instance="a"}', values: 1x1700}
      - {series: 'homing_ledger_seconds_bucket{instance="b",le="0.5"}', values: 0+999x1700}
      - {series: 'homing_ledger_seconds_count{instance="b"}', values: 0+1000x1700}
      - {series: 'homing_photo_seconds_bucket{instance="b",waiting_for="store",le="2.0"}', values: 0+999x1700}
      - {series: 'homing_photo_seconds_count{instance="b",waiting_for="store"}', values: 0+1000x1700}
      - {series: 'homing_phone_wait_seconds_bucket{instance="b",kind="message",le="2.0"}', values: 0+999x1700}
      - {series: 'homing_phone_wait_seconds_count{instance="b",kind="message"}', values: 0+1000x1700}
      - {series: 'homing_phone_connects_total{instance="b",reason="reset"}', values: 0+10x1700}
      - {series: 'homing_dispatch_denied_total{instance="b"}', values: 1+0x1700}
      - {series: 'homing_log_errors_total{instance="b"}', values: 1+0x1700}
      - {series: 'homing_log_warnings_total{instance="b",module="homing_courier::server::clerk"}', values: 0+1x1700}
      - {series: 'homing_workers_heard{instance="a"}', values: 16x1700}
      - {series: 'homing_workers_heard{instance="d"}', values: 16x1700}
      - {series: 'homing_dropped_packets_total{instance="a",reason="flood"}', values: 0+900000x1700}
      - {series: 'homing_load{instance="b"}', values: 0x1700}
      - {series: 'homing_photo_store_ready{instance="b"}', values: 1x1700}
      - {series: 'homing_photos_total{instance="b",outcome="stored"}', values: 0+100x1700}
      - {series: 'homing_photos_total{instance="b",outcome="failed"}', values: 3x1700}
      - {series: 'homing_dispatch_connected{instance="b"}', values: 1x1700}
      - {series: 'homing_dispatch_backends{instance="b"}', values: 2x1700}
      - {series: 'homing_dispatch_dropped_total{instance="b"}', values: 5x1700}
      - {series: 'homing_dispatch_event_wait_seconds{instance="b"}', values: 9x1700}
      - {series: 'homing_dispatch_saved_pings_total{instance="b",form="single"}', values: 0+800000x1700}
      - {series: 'homing_dispatch_saved_pings_total{instance="c",form="packed"}', values: 0+12000000x1700}
      - {series: 'homing_spare_ids{instance="b"}', values: 23x1700}
      - {series: 'homing_sessions{instance="b"}', values: 5000x1700}
      - {series: 'homing_config_failed_reloads{instance="b"}', values: 0x1700}
      - {series: 'homing_certificate_expiry_timestamp_seconds{instance="b"}', values: 9000000x1700}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 28h, exp_samples: []}

  - name: everything wrong at once, and no balancer running
    interval: 1m
    input_series:
      - {series: 'up{job="homing",instance="a"}', values: 0x1700}
      - {series: 'homing_node_info{instance="b",role="backend"}', values: 1x1700}
      - {series: 'homing_ready{instance="b"}', values: 0x1700}
      - {series: 'homing_draining{instance="b"}', values: 0x1700}
      - {series: 'homing_key_epoch{instance="b"}', values: 4x1700}
      - {series: 'homing_key_epoch{instance="c"}', values: 5x1700}
      - {series: 'homing_secrets_held{instance="b"}', values: 2x1700}
      - {series: 'homing_ledger_seconds_bucket{instance="b",le="0.5"}', values: 0+900x1700}
      - {series: 'homing_ledger_seconds_count{instance="b"}', values: 0+1000x1700}
      - {series: 'homing_photo_seconds_bucket{instance="b",waiting_for="store",le="2.0"}', values: 0+900x1700}
      - {series: 'homing_photo_seconds_count{instance="b",waiting_for="store"}', values: 0+1000x1700}
      - {series: 'homing_phone_wait_seconds_bucket{instance="b",kind="message",le="2.0"}', values: 0+900x1700}
      - {series: 'homing_phone_wait_seconds_count{instance="b",kind="message"}', values: 0+1000x1700}
      - {series: 'homing_phone_connects_total{instance="b",reason="reset"}', values: 0+200x1700}
      - {series: 'homing_dispatch_denied_total{instance="b"}', values: 1+1x1700}
      - {series: 'homing_log_errors_total{instance="b"}', values: 1+1x1700}
      - {series: 'homing_log_warnings_total{instance="b",module="homing_cli::node::jwks"}', values: 0+1x1700}
      - {series: 'homing_workers_heard{instance="a"}', values: 16x1700}
      - {series: 'homing_workers_heard{instance="d"}', values: 8x1700}
      - {series: 'homing_node_info{instance="e",role="backend",commit="other"}', values: 1x1700}
      - {series: 'homing_dropped_packets_total{instance="b",reason="overloaded"}', values: 0+120x1700}
      - {series: 'homing_dropped_packets_total{instance="b",reason="tunnel_queue_full"}', values: 0+9000x1700}
      - {series: 'homing_dropped_packets_total{instance="b",reason="wrong_mac"}', values: 0+1x1700}
      - {series: 'homing_dropped_packets_total{instance="b",reason="send_to_phone_failed"}', values: 0+9000x1700}
      - {series: 'homing_load{instance="b"}', values: 1x1700}
      - {series: 'homing_photo_store_ready{instance="b"}', values: 0x1700}
      - {series: 'homing_photos_total{instance="b",outcome="failed"}', values: 0+1x1700}
      - {series: 'homing_dispatch_connected{instance="b"}', values: 0x1700}
      - {series: 'homing_dispatch_dropped_total{instance="b"}', values: 0+1x1700}
      - {series: 'homing_dispatch_event_wait_seconds{instance="b"}', values: 0+60x1700}
      - {series: 'homing_dispatch_saved_pings_total{instance="b",form="single"}', values: 0+1000000x1700}
      - {series: 'homing_quorum{instance="a"}', values: 0x1700}
      - {series: 'homing_balancers_heard{instance="a"}', values: 3x1700}
      - {series: 'homing_quorum{instance="c"}', values: 3x1700}
      - {series: 'homing_balancers_heard{instance="c"}', values: 2x1700}
      - {series: 'homing_quorum{instance="d"}', values: 2x1700}
      - {series: 'homing_balancers_heard{instance="d"}', values: 4x1700}
      - {series: 'homing_spare_ids{instance="b"}', values: 0x1700}
      - {series: 'homing_sessions{instance="b"}', values: 5000x1700}
      - {series: 'homing_config_failed_reloads{instance="b"}', values: 1x1700}
      - {series: 'homing_certificate_expiry_timestamp_seconds{instance="b"}', values: 900000x1700}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 28h
        exp_samples:
          - {labels: '{alertname="HomingNodeDown"}', value: 1}
          - {labels: '{alertname="HomingNodeUnready"}', value: 1}
          - {labels: '{alertname="HomingFewNodesReady"}', value: 1}
          - {labels: '{alertname="HomingRoleDown"}', value: 1}
          - {labels: '{alertname="HomingSessionsRefused"}', value: 1}
          - {labels: '{alertname="HomingOverloaded"}', value: 1}
          - {labels: '{alertname="HomingDispatchDenied"}', value: 1}
          - {labels: '{alertname="HomingLedgerSlow"}', value: 1}
          - {labels: '{alertname="HomingPhotoStoreSlow"}', value: 1}
          - {labels: '{alertname="HomingPhonesWait"}', value: 1}
          - {labels: '{alertname="HomingPhonesReconnect"}', value: 1}
          - {labels: '{alertname="HomingWorkersUnheard"}', value: 1}
          - {labels: '{alertname="HomingErrorLogged"}', value: 1}
          - {labels: '{alertname="HomingWarningsLast"}', value: 1}
          - {labels: '{alertname="HomingUpgradeUnfinished"}', value: 1}
          - {labels: '{alertname="HomingKernelDrops"}', value: 1}
          - {labels: '{alertname="HomingRepliesRefused"}', value: 1}
          - {labels: '{alertname="HomingWrongSecret"}', value: 1}
          - {labels: '{alertname="HomingNoQuorum"}', value: 2}
          - {labels: '{alertname="HomingQuorumTooLow"}', value: 1}
          - {labels: '{alertname="HomingEpochBehind"}', value: 1}
          - {labels: '{alertname="HomingRotationOverdue"}', value: 1}
          - {labels: '{alertname="HomingSecretChangeUnfinished"}', value: 1}
          - {labels: '{alertname="HomingSpareIdsLow"}', value: 1}
          - {labels: '{alertname="HomingReloadRefused"}', value: 1}
          - {labels: '{alertname="HomingCertificateExpiring"}', value: 1}
          - {labels: '{alertname="HomingPhotoStoreUnusable"}', value: 1}
          - {labels: '{alertname="HomingNoPhotoStore"}', value: 1}
          - {labels: '{alertname="HomingPhotosFail"}', value: 1}
          - {labels: '{alertname="HomingDispatchCutOff"}', value: 1}
          - {labels: '{alertname="HomingDispatchDropping"}', value: 1}
          - {labels: '{alertname="HomingEventsWait"}', value: 1}
          - {labels: '{alertname="HomingPingsNeedPacks"}', value: 1}

  - name: a bridge that is full, and one that only turns scanners away
    interval: 1m
    input_series:
      - {series: 'homing_bridge_closed_total{instance="a",reason="full"}', values: 0+60x10}
      - {series: 'homing_bridge_closed_total{instance="b",reason="malformed"}', values: 0+60x10}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="HomingBridgeRefuses",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="a"}', value: 1}]

  - name: a balancer and the last bridge vanish, from service discovery too
    interval: 1m
    input_series:
      - {series: 'homing_node_info{instance="a",role="balancer"}', values: 1x130}
      - {series: 'homing_node_info{instance="b",role="backend"}', values: 1x130}
      - {series: 'homing_node_info{instance="c",role="bridge"}', values: 1x100}
      - {series: 'homing_quorum{instance="a"}', values: 2x130}
      - {series: 'homing_balancers_heard{instance="a"}', values: 3x100 2x30}
    promql_expr_test:
      - expr: count by (alertname, role) (ALERTS{alertstate="firing"})
        eval_time: 2h
        exp_samples:
          - {labels: '{alertname="HomingQuorumAtRisk"}', value: 1}
          - {labels: '{alertname="HomingRoleDown",role="bridge"}', value: 1}
