# The batch budget

This budget has since been replaced by quotas for each lane and reservations in the chain: see [lanes](lanes.md).

## The problem

A batch costs the ledger about 110 ms of CPU whatever is in it: 4.4 cores at 40 a second, and 130 if all 60 nodes cut
one every 50 ms (the starting design's estimates). So signers must ration batches and bytes. But a batch needs 40 of
60 signers, each deciding alone, and none can tell junk from a member's transfers by looking at one piece.

## What was considered

The first three were rejected on paper. The last two were built.

| Option | Why not |
|---|---|
| A fixed quota for each disperser | Enough for two to carry 120,000 transfers a second is, times 20 flooders, 600 MB/s |
| One pool, first come first served | Holders see batches in different orders, so under contention each signs different ones and few reach 40 |
| Leftovers handed down the ranking | Clients fall back to low ranks on purpose, and a flooder above them would take the share |
| Each may use what the others did not use in the last second | Flooders all take the same leftovers. See below |
| **Claims, with the spare split among those made to wait** | |

In the chosen one (`SharedBudget`) each of the four preferred dispersers has a claim on a fifth. What they do not use,
and the last fifth, is split evenly among the other dispersers in use. It is computed from the last second's batches,
which all holders see alike. The same class rations batches (60 a second, between 1 and 15 each, full ones exempt) and
bytes (80 MB/s, between 64 kB/s and 40 MB/s each).

Bytes admitted over 10 s, with the preferred four offering 20 MB/s and twenty others flooding (`SharedBudgetTest`). The
figures include each bucket's opening burst. The preferred four lost nothing in either.

| Budget | Flooders' items | "What the others did not use" | Chosen |
|---|---|---|---|
| 80 MB/s | 5 MB | 107.5 MB/s | 98.5 MB/s |
| 24 MB/s (slowed) | 2 MiB | 40.1 MB/s | 32.0 MB/s |

The wrong guess was that recent use shows who is competing. A flooder that must wait ten seconds for each large batch
looks idle for nine of them. Being told to wait is the better sign.

Later, the four stand-ins got [a claim on the batch rate](failover.md) too.

## Decisions that go with it

- **A disperser paces itself by its own holder's quotas,** not by the "deferred" answers of others. A liar's answer then
  moves only the resending of that liar's piece, and a disperser with one batch a second cuts one fat batch rather than
  queueing thin ones.
- **Dispersers and holders stop at the same lag** (48 blocks at the 5th executor). Stopping the honest earlier looks
  prudent, but a flooder would hold the lag between the two limits and have the ledger to itself. At 24 blocks at the
  9th, the byte budget falls to 24 MB/s, which is above the peak. Neither limit has been tuned.
- **Executors report void batches.** At five reports a disperser is left the floor for a minute. Holders could have
  sampled batches themselves, but that costs all 60 a decode and a batch of signature checks, and notices later.
- **Times go by the chain.** A holder takes a batch cut at most 5 s after the last block that it followed, and a
  disperser keeps its cut time within 2.5 s of that block. With a holder's clock in this rule, a wrong clock could have
  made a promise that outlasts the wait after a lost disk.
- **Not yet ordered:** 256 batches or 128 MiB for each disperser. A disperser also says "busy" after 5 s without a
  block, so when ordering has no quorum the backlog is about 5 s of load. If it expires meanwhile, its clients are told.

## What this does not stop

A flood of well-formed, validly signed transactions looks like members' load, and gets a disperser's fair share. Once
ordered it is kept for good: up to the whole budget, a twentieth of it on each node. Only fees or membership rules can
stop that. Twenty such flooders also cut a low-ranked honest disperser to about one batch a second; the preferred four
keep their claims.
