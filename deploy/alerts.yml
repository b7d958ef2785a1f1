# Prometheus alert rules. They expect job="flooddrop" and a site label on every target.
groups:
  - name: flooddrop-attacks
    rules:
      - alert: FlooddropAttack
        expr: max by (site) (flooddrop_attacks) > 0 or max by (site) (increase(flooddrop_attack_starts_total[2m])) > 0
        labels: { severity: info }
        annotations:
          summary: "Site {{ $labels.site }} is or was just under attack"
      - alert: FlooddropUnmitigatedAttack
        expr: max by (site) (flooddrop_unmitigated_attacks) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Site {{ $labels.site }} has excess traffic that is not dropped, or that saturates it"
      - alert: FlooddropReceiveLoss
        expr: sum by (site, code) (flooddrop_alert{code=~"load_shedding|receive_loss"}) > 0
        labels: { severity: critical }
        annotations:
          summary: "Servers of {{ $labels.site }} with {{ $labels.code }}, because a receive queue is overloaded: {{ $value }}"
      - alert: FlooddropUplinkFull
        expr: max by (site) (flooddrop_alert{code="uplink_full"}) == 1
        labels: { severity: critical }
        annotations:
          summary: "The link into {{ $labels.site }} is full, so legitimate packets are lost"
      - alert: FlooddropUpstreamRoutes
        expr: max by (site) (flooddrop_upstream_routes + flooddrop_upstream_blackholes) > 0
        labels: { severity: info }
        annotations:
          summary: "Site {{ $labels.site }} has {{ $value }} routes for its routers"
      - alert: FlooddropSuppressedFlood
        expr: max by (site) (flooddrop_alert{code="suppressed_flood"}) == 1
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "A flood passes at {{ $labels.site }} because its rule was withdrawn"
      - alert: FlooddropRuleHeld
        expr: max by (site) (flooddrop_alert{code="collateral_hold"}) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "An automatic rule would drop legitimate traffic at {{ $labels.site }} and is only observed there"
      - alert: FlooddropRulesRefused
        expr: sum by (site) (increase(flooddrop_rules_refused_total[5m])) > 0
        labels: { severity: critical }
        annotations:
          summary: "A rule limit refused automatic rules of site {{ $labels.site }}"
      - alert: FlooddropRuleTableNearlyFull
        expr: max((flooddrop_global_rules - flooddrop_allowlist_entries) / flooddrop_rule_limit) > 0.9
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The log's rules exceed 90% of rule_limit"

  - name: flooddrop-agents
    rules:
      - alert: FlooddropNodeDown
        expr: up{job="flooddrop"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer"
      - alert: FlooddropRulesHeldBack
        expr: flooddrop_alert{code="rules_held_back"} == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has restarted and does not enforce the global drop rules"
      - alert: FlooddropLogDisconnected
        expr: count by (site) (flooddrop_log_connected == 0)
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Servers of {{ $labels.site }} that receive no rule changes: {{ $value }}"
      - alert: FlooddropLogDiverged
        expr: sum(flooddrop_alert{code="log_diverged"}) > 0
        labels: { severity: critical }
        annotations:
          summary: "Servers with changes that the log has lost: {{ $value }}"
      - alert: FlooddropDetectionStalled
        expr: rate(flooddrop_site_rounds_total[2m]) < 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} completes no detection rounds"
      - alert: FlooddropSiteSplit
        expr: min by (site) (flooddrop_site_members) < count by (site) (flooddrop_site_members)
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Running servers of {{ $labels.site }} do not all hear each other"
      - alert: FlooddropNoDataPlane
        expr: sum by (site) (flooddrop_alert{code="no_data_plane"}) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Servers of {{ $labels.site }} that cannot drop packets: {{ $value }}"
      - alert: FlooddropWrongEnforcement
        expr: sum by (site, code) (flooddrop_alert{code=~"rules_not_enforced|overrides_lost"}) > 0
        labels: { severity: critical }
        annotations:
          summary: "Servers of {{ $labels.site }} that report {{ $labels.code }}: {{ $value }}"
      - alert: FlooddropNoSamples
        expr: sum by (site) (rate(flooddrop_samples_received_total[5m])) == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Site {{ $labels.site }} receives no samples, so it cannot detect a flood"
      - alert: FlooddropSamplesDropped
        expr: rate(flooddrop_samples_dropped_total[5m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} discards samples; raise agent.sample_rate"
      - alert: FlooddropStorageFailing
        expr: flooddrop_alert{code="storage_failing"} == 1 or increase(flooddrop_storage_errors_total[2m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot write its files, so after a restart it needs the log"
      - alert: FlooddropOverrideSet
        expr: max by (site) (flooddrop_alert{code="override_set"}) == 1
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "An override has been in force at {{ $labels.site }} for an hour"
      - alert: FlooddropForgedDatagrams
        expr: sum by (site) (rate(flooddrop_site_refused_datagrams_total{cause=~"bad_tag|revoked"}[5m])) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Site {{ $labels.site }} receives datagrams with a wrong or revoked key"
      - alert: FlooddropWebhookFailing
        expr: max by (site) (flooddrop_alert{code="webhook_failing"}) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The webhook does not accept the attack notifications of {{ $labels.site }}"
      - alert: FlooddropWebhookLost
        expr: increase(flooddrop_webhook_lost_notifications_total[15m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} abandoned an attack notification"
      # Every code that has no rule of its own, except observe_mode, which is a choice.
      - alert: FlooddropServerAlert
        expr: sum by (site, code) (flooddrop_alert{code!~"collateral_hold|load_shedding|log_disconnected|log_diverged|no_data_plane|observe_mode|override_set|overrides_lost|receive_loss|rules_held_back|rules_not_enforced|storage_failing|suppressed_flood|uplink_full|webhook_failing"}) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Servers of {{ $labels.site }} that report {{ $labels.code }}: {{ $value }}"

  - name: flooddrop-replicas
    rules:
      - alert: FlooddropNoLeader
        expr: absent(flooddrop_replica_is_leader == 1)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "The rule log has no leader, so rules do not spread between sites"
      - alert: FlooddropReplicaNotReady
        expr: flooddrop_replica_ready == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Replica {{ $labels.instance }} is not a current voter"
      - alert: FlooddropReplicaAlert
        expr: flooddrop_replica_alert == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Replica {{ $labels.instance }} reports {{ $labels.alert }}"
