# A failing refresh showed in no exit status, metric or alert

- **Found by.** A model testing the operator's tools.
- **Symptom.** `status` exited with 0 while it printed a failed publish and a broken mapping. Withdrawn records stayed published unnoticed.
- **Cause.** The command looked only at `ready`, and `/metrics` had nothing of the publisher.
- **Fix.** `status` also exits with 3 for a failed publish, a withheld table and a mapping that needs repair. The gauge `peerquery_publish_failing` has an alert.
- **Test.** `StandardFilesNetworkTest` and `GraphMaintenanceTest` fail without the fix. `prometheus-alerts.test.yml` tests the alert.
- **Script.** `status_exits_with_0_despite_problems.py` exits with 0.
- **Cost.** A script that used `status` to wait for readiness must ask `/ready`.
