# Filling roles from volunteers

A network that had grown to 70 members by invitations still had one voter, and nothing said so. Only `cluster up` gave out roles.
The options below were weighed by argument; only the chosen ones were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who decides | The Raft leader, which sends itself the commands of `peer role`. The tested path of a voter change (learner first, one change at a time, a live majority before a removal) stays the only one. | Volunteers that claim a role: a member that is no voter would change the group, and claims would race. |
| A stale decision | Each automatic change names the directory version that it was chosen from, and is refused after any later one. | Repeating the policy in the validator. |
| A dead voter without a replacement | It stays. | Shrinking from five to three, which silently ends the promise for two lost disks. |
| Offers and contact addresses | In the directory. A contact is needed most while its member is down. | In each poll. |
| Last contact and release | In the voters' memory, from the long poll that each member already sends, and exchanged every 10 s. | In the log: each upgrade of a member would send all members a new directory. Probing all members: a connection from each voter to each of them. |
| Memory for a role | A volunteer starts with the role's JVM options. | A restart after the grant, which takes a new voter down just when another has failed. |

Two hazards shaped the policy. A voter that was replaced while it was down must see its revocation and retire its log before it gets
the role again, so a candidate must report the current directory and no term. A revocation by hand ends the approval, or the network would undo it a second later.

A renewed certificate arrives as two files. The first check that they match failed on every EC key, because Netty parsed the key with Bouncy Castle and
the JDK refused to sign with it. The key is now converted first.

## Growth without volunteers

A network with coordinators gains more only from approved volunteers or grants, so its capacity does not grow with the default settings. Both ways to change that were rejected by argument:

- Granting the role to any member shows it others' queries and rows without an approval, and its heap has 512 MB.
- Granting it to the voters adds at most five, with 1 GB each. Every query waits for the voters, and on a shared host [further coordinators cost capacity](second-engine-runs.md#the-number-of-coordinators).
