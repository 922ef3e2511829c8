# Three layers, and their thresholds

*Inherited from the starting design. No figure here was measured by us unless it says so.*

## Problem

At 40,000 transfers a second of 500 bytes, a leader that carried the data would send 20 MB/s to each of 30 peers. And a
leader that carried only digests could get one ordered and never release it, which would stall every executor.

## Options

**Storage's thresholds.** With s nodes silent or lying, writing needs q ≤ 60 − s and reading needs k ≤ q − s.

| q / k | Expansion | Writes with 20 silent | Reads with 20 signers gone |
|---|---|---|---|
| 41 / 22, the textbook | 2.73× | no | no |
| 41 / 21 | 2.86× | no | yes |
| **40 / 20** | 3.0× | yes | yes |

The requirement says "a third silent", which is 20 and not 19, so we pay for 3×.

**Badly coded batches.** Polynomial commitments let a holder refuse one before it signs, but need a trusted setup and, in
one published measurement, 30 s of cryptography for 29 MB. We use hashes and re-encode on reading. The price is a weaker
promise: everybody recovers the same *verdict*, which may be "void".

**Ordering.** DAG mempools spread data among orderers, and ours carry none. One-round protocols need n ≥ 5f + 1, which is
6 faults of 31. The starting design tried the Java engines: BFT-SMaRt keeps no votes on disk and stalled 6.5 s on a
leader's crash at 31 nodes, Hiero has no veto before ordering, and QBFT is tied to Ethereum. So we wrote Simplex.

**Execution.** Once the order is agreed, one honest signature suffices, so a client needs 5 of 13 and not 9.
