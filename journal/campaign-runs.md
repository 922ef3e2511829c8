# Runs of the fault campaign

These are of commits before release 0.3.0.

**With lanes,** at a6d7bd4, `storms` passed at 7,500 a second, and `members`, `lies` and the four crashes of orderers at 5,000. `disks` and the other crashes
passed at c7627be, at 5,000. `wipe-all` has not been run. The runs below were made before there were lanes, and so without the part `members`.

**At 15,000 a second,** with the side load, `storms`, `lies` and `disks` passed at the first try at f0959e0, with 24.4 million transfers.
They took 11, 7 and 20 minutes, and `disks` about 60 GB. While the quorums stood, the worst p99 was 11.5 s, on a saturated machine. `disks` showed a
defect in catching up, and has not been repeated since the fix. `crashes` and `wipe-all` have not been run at this rate.
[The independent history check](examination.md) has the runs with lanes, and `scripts/examine FOLDER` judges a part's record a second time.

**At 5,000 a second,** before there were trades, all five parts passed at the first try, with 6.6 million transfers, on a machine that was also running the tests: `storms`, `lies` and
`crashes` at 6be09b0, and `disks` and `wipe-all` at 015714b, which changed the interval between blocks and the pace of repair. While the quorums stood, no
scenario's p99 was over 1.4 s. After everything was killed for 10 s, nothing was saved for 45 s. Twenty storage nodes that had been
away took 50 to 60 s to be `ready`, and 92 s late in `wipe-all`.
