# Where the time goes at full size

## Question

Where does the time of the main job go with 800 members of 2 GB, one to a small machine, at three sites? Which phase is furthest from its limit, and at what load or fault does the network break?

Every run of 800 peers had members of 1 or 2 MB, which coordinators copy whole. [The largest run with large members](engine-on-machines.md) had 200 machines, members of 0.1 or 1 GB, and no changed row.
One machine cannot answer it: the sources and their three replicas take about 10 TB, and the filters, the page cache and the registry's load all grow with the number of members.
