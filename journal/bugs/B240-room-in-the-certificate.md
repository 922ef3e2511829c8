# B240: room in the certificate was not reserved, and attacks broke the bound on the wait

Found by a developer, while fixing another bug.

## How it showed

After [B58](B58-hoarding-members.md) was fixed, `searched-one-machine.csv` on three sites gave waits of 4.8 to 7.0 s in the simulator, where the bound allows 4.22 s.
`searched-void-and-hoard.csv` with seed 2 gave 4.3 to 4.6 s, and 6.5 s at `3051ce88`. The runs were traced block by block.

## Cause

1. **A lane's oldest batch could be passed over without limit.** Turns went by usage, and never by age. A batch that missed the block of its tick needs a quorum of signatures
   for itself. Its lane's younger batches went in cheaply, which raised the lane's usage, so its turn did not come. And when an attack begins, the liars have used nothing.
2. **Leaders chose the dearest signatures.** They preferred the acknowledgements with the fewest needless ids, and so those of liars who sign each batch apart. A full block then held 500 signatures for 25 batches.
3. **Junk filled honest leaders' blocks** to 39 kB, which takes several round trips to send. Those views were late, and the deadline stretched for the slow leaders that came next.

## Fix

[Room is reserved](../rules-of-the-bound.md#room-in-the-certificate) (`RoomReservations`). A member's lane earns bytes at a fixed rate, and a batch that it can pay for gets a place in one queue, which leaders serve first.
A leader certifies a batch with the quorum that is cheapest once it is shared. A lane with more than eight batches waiting without a place gets no places, and little room beyond a third of the certificate.

These were tried on the way, and left `searched-void-and-hoard.csv` at 4.3 to 7.1 s: ranking lanes by what they ask over how long they have waited, which scatters a tick's batches over several blocks, and places for lanes that flood.
While their batches still counted as sharing signatures, junk was priced too low, and `flood-and-stall.csv` gave 4.5 s.

Two other ways to break the bound were fixed later, [B340](B340-a-lone-dear-batch.md) and [B341](B341-a-burst-stretches-the-deadline.md).

## Cost

No message, format or rule of the chain changed. Each orderer prices a batch once more, and goes through its waiting batches in each view. That processor time was not measured, and the simulator does not charge it.
A lane that floods is served more slowly, and so is an honest lane that is far over its share, or whose backlog an orderer learns of all at once.

## Tests

`HeavyMemberTest` and three cases of `CertificateRoomTest` failed without the fix. A fourth plays [the dodging of the bill](B62-billed-padding.md#attempts-to-break-it) against a lane within its share, and passed before too.

These are the longest waits, in seconds, of single simulated runs of 6 s on three sites, with one honest member at nine tenths of its reservation. The seed is 1 unless it is given. None was run on real machines.

| Attack | Longest wait |
|---|---:|
| `searched-one-machine.csv`, seeds 1 to 4 | 2.2; 2.3; 2.3; 3.1 |
| `searched-void-and-hoard.csv`, seed 2 | 3.7 |
| `searched-member-hoards.csv`; the same with seed 37 and no heavy member | 3.1; 3.4 |
| `searched-hoard-and-stall.csv`, `searched-bare-quorum-and-flood.csv`, `searched-narrow-links.csv` | 3.2; 2.9; 1.8 |
| `flood-and-stall.csv`, `stretched-deadline.csv`, `forged-void-and-stall.csv` | 2.9; 2.7; 2.6 |
| `bare-quorum-and-burst.csv`, `ten-leaders-in-a-row.csv`, `hidden-blocks.csv` | 2.6; 2.5; 1.7 |
| `padded-acknowledgements.csv`, `forged-and-void.csv`, `member-flood.csv`, `thin-hoard.csv`, `late-pieces.csv` | 1.3; 1.1; 1.1; 1.0; 0.5 |
| `hoard-and-stall.csv`, `withhold-and-dawdle.csv`, `flood-and-censor.csv`, `throttled-dispersers.csv`, `leader.csv`, with load until 4 s after the first fault | 2.6; 2.3; 2.2; 0.6; 0.5 |
| `pause.csv`, `lie.csv`, `crash.csv`, with load until 3 s after it | 1.6; 1.5; 0.8 |
| `one-machine-ten-in-a-row.csv`, before the fix of B341 | **5.6** |

`delay-ramp.csv` and `wiped-executors.csv` were not run, nor were the three files that take away a quorum. No fresh search was made.
