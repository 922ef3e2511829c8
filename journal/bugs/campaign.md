# Bugs found by the fault campaign

**None, in its first run at full size:** 31/60/13, 2 million accounts, 5,000 transfers and 200 reads a second. Each part was
run once and passed. No node's log has an error or a stack trace. The 32 cores were shared with other work and often
saturated, so the times say little about speed. Each part ran on the newest commit, so no one commit has passed all five.

| Part | Commit | Took | Scenarios | Transfers | Longest time until whole again |
|---|---|---:|---:|---:|---|
| `storms` | fcd2058 | 663 s | 8 | 2,344,544 | 164 s, `kill-everything` |
| `disks` | a9e63ca | 392 s | 6 | 1,371,671 | 64 s, `rollback-storage` |
| `wipe-all` | b84a5f1 | 588 s | 4 | 2,279,345 | 176 s, `wipe-quarter-4` |
| `lies` | 31794e7 | 318 s | 14 | 1,015,163 | 8.7 s, `storage-sign-without-storing` |
| `crashes` | 13fa752 | 276 s | 10 | 872,558 | 20 s, `kill-storage` |

In `disks` every lost disk was noticed, the rolled-back ones too: the nodes counted 40 losses in storage and 20 in ordering,
and the executors adopted 8 snapshots.

## Not failures, but worth knowing

- While the backlog of `kill-everything` drained, answers fell from about 10,000 a second to about 500 for 15 s, with every
  node up, and then returned. The cause was not found.
- In `storms`, `no-quorum-ordering` began with about 90,000 transfers waiting. A new transfer would hardly have been saved
  within its 10 s even with a quorum, so *no-quorum-no-save* showed little there. The same goes for the two outages after it.
- The four waves of `wipe-all` took 55, 67, 106 and 176 s to be whole, as history grew to under 8 minutes of this load.

## Again, after the speed changes

Four parts were repeated once on 009d788, beside two runs of the test suite, and passed. `wipe-all` was not repeated.

| Part | Transfers |
|---|---:|
| `storms` | 1,319,170 |
| `lies` | 946,603 |
| `crashes` | 861,539 |
| `disks` | 1,123,837 |

With a third of every layer failing together, the p99 was 1.6 s killed, 2.2 s paused, 1.8 s forging and 6.0 s withholding.
After `kill-everything` the network took 88 s to be whole.

## At 15,000 a second

**A wiped executor that kept pace, but some way behind, never became ready.** Found by reading the logs of a `wipe-execution` that took
328 s, in [the examination](../examination.md). The part passed, and no answer was wrong.

- **Symptom.** `execution:12` said "lacks the results of 784 older blocks" from 100 s after its restart until 319 s. Its counters showed
  no request to a peer. Two that were wiped with it had refilled in 9 s each.
- **Cause.** Two thresholds. An executor counts as at the tip within 128 blocks, but `Learner` began a refill only within 64, so that
  signing current roots would come first. This one stayed 65 to 85 behind. The simulator's nodes always closed their lag.
- **Fix.** It also refills whenever it is at the tip. `CatchUpTest.nodeThatKeepsPaceSomeBlocksBehindStillGetsItsOlderResults` delays its
  pieces by five blocks, and never saw it ready before the fix.
- **Still open: why it lagged.** Both laggards kept the index, which stood about 63 blocks behind their ledgers, near where running waits for it.
  `EntryIndex` makes and writes one slice at a time, with four changes of thread for each, and the load average was near 200. We think that is the
  limit, and have not measured it. Filling the index's holes still waits for a lag of 64 or less.
