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
