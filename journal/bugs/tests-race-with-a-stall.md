# Two more tests failed in a stalled JVM

- **Found by:** a check that ran 65 test classes on few cores of a saturated machine, and paused each JVM at random for 30 to 300 ms.
- **`NettyTransportTest.flappingPeerIsNotWaitedForLonger`** failed in 2 of 15 runs. It resumed the peer after a time on the clock, but the failure detector counts its checks, so that its own pause accuses nobody.
  The test now waits for the error, and applies the same limits to the silence that the error names.
- **`MirrorServiceTest`** failed once. Its first read raced with the start of the sole voter, which opens its log only after another member has answered. `MirrorNetwork.startNode` now waits for that.
- **Script:** None.
- **Cost:** None; only tests have changed.
