# `PeerqueryNoVoterMajority` was silent while all voters were down

- **Found by:** a model testing the operator's tools.
- **How it showed:** Only `PeerqueryPeerDown` fired.
- **Cause:** Only voters export its metrics.
- **Fix:** It also fires if they are absent.
- **Test:** `packaging/prometheus-alerts.test.yml`, which `bin/check` runs.
- **Script:** `operations/no_majority_alert_silent_without_voters.py` exits with 0, with and without `--control`.
- **Cost:** A Prometheus without a voter among its targets must omit the group `peerquery-network`.
