# The query engine on 200 small machines

## Question

Does the main job (400 queries a second with checked answers, edits and publishes) hold when each member has one small machine, members have gigabytes, and sites are 20 to 60 ms apart?
[Earlier](snapshots-on-machines.md#200-one-core-machines), 200 such machines held only 200 queries a second, on the `simple` network and at one site.

One machine of 32 threads cannot answer it. Its two coordinators have 16 cores and 18 GB each, where a small machine has 2 cores and 4 GB; its disk holds no 200 databases of a gigabyte;
it has no delay between sites; and it cannot lose power. 200 members is the size of the earlier run, and the smallest at which the default roles are those of a large network.
