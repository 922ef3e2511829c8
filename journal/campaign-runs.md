# Runs of the fault campaign

## On `34b7ffae`

Every part ran once at 31/60/13, with `--rate 3000`. The network had 20 of 32 cores, and other tests kept the machine's load near 200, so the waits say little.

| Part | Result | Minutes | Transfers | Worst p99 while the quorums stood | Longest time until whole |
|---|---|---:|---:|---:|---:|
| `storms` | Passed | 8 | 1,011,574 | 13.1 s | 75 s |
| `lies` | Passed | 11 | 1,453,165 | 5.4 s | 8 s |
| `members` | Passed | 6 | 337,059 | 75.7 s | 15 s |
| `crashes` | Passed | 8 | 1,060,632 | 9.9 s | 68 s |
| `disks` | Passed | 19 | 2,981,665 | 7.6 s | 397 s |
| `wipe-all` | **Failed** | 29 | 4,499,100 | 12.4 s | Over 600 s |

- In `wipe-all` the quarters took 107, 235 and 509 s to be `ready`, since each had a longer history to rebuild. The fourth's 15 holders had about three minutes to go when their ten ran out, and the load ran out with them.
  They then became ready, and neither the checker nor the audit objected. Each rebuilt about 100 pieces a second, where its pace allows 530, and each reported that it was stalled for a quarter to a third of the time.
  With all 32 cores and little beside it, the same part **passed** on `50a478ee`, in one run of 1,978,258 transfers. Its quarters took 49, 90, 165 and 304 s.
- In `members` the long waits are the 14 liars' own. The others' median was 2 s, and their longest 20 s. Nothing was saved for 10 s as the first void batches came.
- In `storms`, nothing was saved for 62 s after everything was killed. Every read of a balance was answered. 141 reads of the register and 35 statements were not, and they wait only 30 s.

## Replacing every node

`scripts/measure-epochs renew full 3000 240` passed at the first try on `b5027c38`, on 24 shared cores, with three liars in each layer.

- A third of each layer changed hands at 165 s, under load. All 718,632 transfers were saved, with no violation. The longest wait was 7.2 s, and the longest gap 2.9 s.
- The first amendment outlasted the start of the other two, so they became one, of 70 newcomers. Its epoch began after the load had ended.
- Every member's key was then replaced. No founding node had data left, and an observer with only genesis proved the first transfer and audited the ledger.

## Before release 0.3.0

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

## The load and the report's columns

Of 100 rows, 78 are ordinary payments, 10 are among 16 accounts whose verdicts depend on the exact order, 5 pay back a saved transfer, 4 are retries,
1 is another body under a used id, and 2 must be refused.

| Column | |
|---|---|
| p99 | Of the transfers that fell due from the first fault until the network was whole again |
| Longest gap | The longest time in that span with no new transfer saved |
| Saved meanwhile | New transfers that were both sent and saved while all the faults were in force |
| Whole after | From the end of the faults until all nodes were `ready`, and what was due by then had been answered |
