# A voter's last gateway left while another voter was down

- **Found by.** A model testing the fix for a [leaving gateway](leaving-gateway-cuts-off-voter.md).
- **Symptom.** Of three voters, one was down and one had a single gateway. That gateway left with `--mappings keep`, and every query got 503 once it stopped.
- **Cause.** The check of gateways counted the other voters by the directory, whether they ran or not. The check of running voters counted the one that it reached through the leaving member.
- **Fix.** Before it removes a voter's last gateway, the leader asks the voters that do not depend on it. It refuses unless those that confirm are a majority.
- **Test.** `GatewayLeaveTest` fails without the fix.
- **Script.** `gateway_leave_with_stopped_voter.py` exits with 1 before the fix, and with 0 after it.
- **Cost.** Such a removal waits up to 2 s for a silent voter, and so do the changes behind it.
