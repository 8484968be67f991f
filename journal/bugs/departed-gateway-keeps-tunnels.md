# A departed member kept serving as a gateway

- **Found by.** A model testing the core, as a lead.
- **Symptom.** Its open tunnels still carried the queries of a member 37 s after the leave, although that member had a second gateway.
- **Cause.** A change of the directory was checked only against the two ends of a connection.
- **Fix.** Each end closes its tunnels through a former member after 5 s. The delay lets a leave get its reply.
- **Test.** `GatewayTest.tunnelThroughAFormerMemberIsClosed`.
- **Script.** `departed_member_stays_gateway.py` exits with 1 before the fix, and with 0 after it.
- **Cost.** Requests on those tunnels fail as at the outage of a gateway. A member whose last gateway leaves is down after 5 s, and no longer only when that process stops.
