# Run with `promtool test rules deploy/alerts.test.yml`.
rule_files: [alerts.yml]
tests:
  - name: an attack between two scrapes raises one alert for its site
    interval: 1m
    input_series:
      - { series: 'flooddrop_attack_starts_total{site="ams", instance="ams-1"}', values: 0 0 1 1 1 1 }
      - { series: 'flooddrop_attack_starts_total{site="ams", instance="ams-2"}', values: 0 0 1 1 1 1 }
    alert_rule_test:
      - alertname: FlooddropAttack
        eval_time: 2m
        exp_alerts:
          - exp_labels: { site: ams, severity: info }
            exp_annotations: { summary: Site ams is or was just under attack }
      - { alertname: FlooddropAttack, eval_time: 5m, exp_alerts: [] }

  - name: the allowlist does not count against rule_limit
    interval: 1m
    input_series:
      - { series: 'flooddrop_rule_limit{instance="ams-1"}', values: 100x20 }
      - { series: 'flooddrop_global_rules{instance="ams-1"}', values: 95x20 }
      - { series: 'flooddrop_allowlist_entries{instance="ams-1"}', values: 50x9 1x10 }
    alert_rule_test:
      - { alertname: FlooddropRuleTableNearlyFull, eval_time: 8m, exp_alerts: [] }
      - alertname: FlooddropRuleTableNearlyFull
        eval_time: 18m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: The log's rules exceed 90% of rule_limit }

  - name: the log has no leader when no replica answers
    interval: 1m
    input_series:
      - { series: 'flooddrop_replica_is_leader{instance="replica-1"}', values: 1 1 stale }
    alert_rule_test:
      - { alertname: FlooddropNoLeader, eval_time: 1m, exp_alerts: [] }
      - alertname: FlooddropNoLeader
        eval_time: 3m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: The rule log has no leader, so rules do not spread between sites

  - name: each server alert fires one rule, including a code that has none of its own
    interval: 1m
    input_series:
      - { series: 'flooddrop_alert{code="no_data_plane", site="ams", instance="ams-1"}', values: 1 1 1 1 }
      - { series: 'flooddrop_alert{code="webhook_failing", site="ams", instance="ams-1"}', values: 1 1 1 1 }
      - { series: 'flooddrop_alert{code="unopened_tunnel", site="ams", instance="ams-1"}', values: 1 1 1 1 }
    alert_rule_test:
      - alertname: FlooddropNoDataPlane
        eval_time: 3m
        exp_alerts:
          - exp_labels: { site: ams, severity: critical }
            exp_annotations: { summary: "Servers of ams that cannot drop packets: 1" }
      - alertname: FlooddropWebhookFailing
        eval_time: 3m
        exp_alerts:
          - exp_labels: { site: ams, severity: warning }
            exp_annotations: { summary: The webhook does not accept the attack notifications of ams }
      - alertname: FlooddropServerAlert
        eval_time: 3m
        exp_alerts:
          - exp_labels: { site: ams, code: unopened_tunnel, severity: warning }
            exp_annotations: { summary: "Servers of ams that report unopened_tunnel: 1" }
