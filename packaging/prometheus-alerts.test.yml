# Run with: promtool test rules packaging/prometheus-alerts.test.yml
rule_files: [prometheus-alerts.yml]
tests:
  - name: the only voter stops
    interval: 1m
    input_series:
      - series: peerquery_network_role_live{role="voter"}
        values: 1 1 1 1 stale
      - series: peerquery_network_role_holders{role="voter"}
        values: 1 1 1 1 stale
    promql_expr_test:
      - expr: count(ALERTS{alertname="PeerqueryNoVoterMajority", alertstate="firing"})
        eval_time: 3m
        exp_samples: []
      - expr: count(ALERTS{alertname="PeerqueryNoVoterMajority", alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: "{}", value: 1}]
  - name: a refresh keeps failing
    interval: 1m
    input_series:
      - series: peerquery_publish_failing
        values: 1x20
    promql_expr_test:
      - expr: count(ALERTS{alertname="PeerqueryPublishFailing", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: "{}", value: 1}]
