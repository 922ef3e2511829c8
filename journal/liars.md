# Liars

## The problem

The ledger's promises are about nodes that lie, so the lies in the tests must be as good as an attacker's. They must run
both in the simulator and in real processes, and leave no "if lying" in honest code. [docs/liars.md](../docs/liars.md)
says what each one does.

## What was considered

The alternatives were rejected on paper; only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| What is a liar? | A second implementation of each layer: it must keep up with the chain to lie well, and would rot. Hooks in honest code: a production node could then lie. | A wrapper around an honest node's network, with its key. The node inside makes the true message, and the wrapper spoils it. |
| How do liars agree? | A channel of their own: one more protocol, and a race with the honest one. | They derive the forgery from what all of them see: the twin of a block from the block, the false root from the true one. |
| How is a real node switched? | A control port: a restarted node is honest until somebody reaches it. A polling thread: it wakes 104 idle processes. | A file beside the key, read on the way to a send or a receive, at most every 10 ms. |
| What does `isolate` do? | Close the links: peers learn of it at once, which is the easy case. | Lose the messages and leave the links up. |

No lie needs to wrap the disk. `sign-without-storing` keeps the piece from the node inside, and keeps it from healing.

The false root is that of a ledger with no accounts. Under it the answer "no such account" has a perfect proof, so only
the count of signatures stands between a client and a wrong read. A random root would fail earlier, and test less.

## What each lie costs

Simulated time at 31/60/13 with standard timing, one seed, 600 transfers at 50 a second, and as many liars as the layer
can bear (storage: the top 20 of the ranking). The simulator charges nothing for CPU, so these show what the protocol's
timers cost and nothing else. In particular they say nothing of what a flood costs real machines.

| Lie | Median, ms | 99th percentile, ms |
|---|---|---|
| none | 123 | 201 |
| storage `withhold` | 123 | 201 |
| `corrupt` | 121 | 199 |
| `sign-without-storing` | 123 | 878 |
| disperser `withhold` | 141 | 821 |
| `bad-encoding` | 591 | 1,115 |
| `flood` | 124 | 218 |
| `equivocate` | 163 | 541 |
| `silent` | 123 | 207 |
| `censor` | 126 | 211 |
| `slow-leader` | 224 | 763 |
| `uncertified` | 123 | 216 |
| `false-root` | 122 | 200 |
| `stale-read` | 123 | 428 |

The median under `bad-encoding` was a [bug](bugs/liars.md). After a change to the client's fail-over the same run gave 650
and 5,677 ms, and with the bug fixed 135 and 2,734 ms. That tail is one episode, and is not explained.

The worst pair tried is `flood` with disperser `withhold` on the top 20: 573 and 4,561 ms. Clients must leave those
dispersers, and the likely cause is that the ones they fall back to are then held to about a batch a second, which is a
known limit of the [batch budget](batch-budget.md).

## On real processes

Each lie and `isolate` was run through `bench --size small` at 200 or 300 transfers a second. Every transfer was saved, and
every lie was told and caught (`bad-snapshot` only once, in a run long enough to need a snapshot). The evidence against an
equivocator, a miscoder and a false attestor was exported, and checked with the genesis file alone.

The latencies of those runs are not worth recording: the machine's load average was about 200 on 32 cores. Five runs had a
99th percentile of 14 to 27 s. Repeated beside a run with no liar, four of them were within a factor of two of it, and
`flood` was four times slower (1,695 against 436 ms). What a flood costs a quiet machine at full size is still to be measured.

## Wrong guesses

- The first scenario for `bad-snapshot` wiped an executor after 3 s and waited for the lie, which never came. The lie is
  told only to a learner, and a short chain is replayed instead. The scenario now keeps storage from the learner until it
  has a snapshot. A test that had asked only for progress would have passed, and shown nothing.
- "Caught" was first to be a count of blames. But an honest node may not blame another for silence, so half of the lies
  would never have been caught. Those have plain counters, which honest slowness also moves.

## The rates of a flood

Each flooding lane sends 15 thin batches a second, or 5 to bloat, or 3 to scatter. All flooders together send 64 full batches a second, nearly the ledger's capacity.
Chaos runs use less (`AttackIntensity`).
