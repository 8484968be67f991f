# Full disks, slow links and several mirrors had not run on real processes

- **Found by:** the review of release 0.2.0's evidence.
- **Full disks:** The history checker's fault gives `EFBIG`. A model testing the core filled `tmpfs` and ext4 file systems instead, under recorded load, in six runs of `d6678de5` with voters, owners and mirrors. No row was wrong and no change was lost.
- **A slow link:** `mirror_on_slow_link.py` limited an owner of `583816dc` to 2 Mbit/s with `tc`. A publish of 15 MB of random text took 59 s. Meanwhile all 260 queries for the owner's rows were complete, in 0.31 s at most.
  The mirror then answered with a new row for the killed owner.
- **Not done:** The [protocol models](mirrors.md#the-protocol) were not extended to several mirrors, their replacement or successive voter changes. Only tests and recorded runs cover those.
- **Fix, test and cost:** None, since nothing failed.
