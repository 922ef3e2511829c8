# An order of leaders that liars cannot foresee

## The problem

Each faulty leader costs about 175 ms, and agreement may need f + 1 turns. The order of leaders followed from genesis, so liars could take the ten seats that lead one after another at any moment that they liked.
In the simulator such a run made transfers wait 2.6 s.

## The options

| Option | Verdict |
|---|---|
| Seed the shuffle with one block's digest | Rejected on paper. Its leader can try millions of digests, and about 40,000 tries buy a run of ten somewhere in the next thousand views |
| Seed it with the leaders' signatures | Rejected on paper. Ed25519 lets a signer choose among many signatures |
| A threshold signature | Rejected on paper. It needs BLS and a ceremony for each epoch |
| One bit of each final block, carried on in every block | Not built. Any block would name its own leader, but every builder and reader of blocks would change |
| **One bit of each final block, read from the chain** | Built. No format changes, and a restarted orderer reads at most 157 headers |

One bit leaves each of the last j leaders of a seed's views two choices, so liars choose among about 2.3 orders on average.

The old schedule stays, with a seed for each two laps in place of the network's hash. So versions 2 and 3 share one piece of logic, and nobody leads twice within f + 1 views in either.

## What it leaves

- **An epoch's first three laps are still public,** since no block has given a bit yet. The kept attacks name views 63 to 85, so they still get their ten turns in a row.
- **Liars who can take over a node within seconds** see each leader 32 to 94 views ahead.
- **Runs do not become rarer.** Ten fixed seats still begin a run of five about once in 400 views.
- **Orderers can disagree** once nothing has been final for 32 views, or while one fills a gap. That costs turns and never safety. So a proposal from the wrong sender is no longer blamed, unless the order is public.
  An orderer that is in doubt asks that sender for its finalization. **We could not show that this rule is needed:** with seven of 16 orderers kept from all finalizations, ordering went on two views after the hiding ended, and three without the rule.
  It stays because we could not argue that liars cannot keep the two groups apart otherwise.
- The console must read the blocks before one to name its leader.

## Links that have aged

A simulated connection was as young as the run, and so still in its slow start. A real one has met losses, and its window is no wider than its usual flight. `sim --aged-links` narrows each window to that at time 0.

At `321e5b29`, with 15,000 a second at 31/60/13, round trips of 40 ms, 0.1% loss and seed 1:

| Ten stalling leaders | Median, ms | Longest | Late in a million |
|---|---:|---:|---:|
| In a row, on young links, for 8 s | 676 | 2,575 | 77,915 |
| In a row, on aged links, for 8 s | 1,974 | 4,333 | 489,768 |
| In seats that the chain shuffles, on aged links, for 20 s | 839 | 5,117 | 260,321 |

**We had guessed that the run of ten was the main cause. It was not.** The last row has no such run, and is the slowest. Three stalled views sufficed: the next block carried 40 more signatures for each tick of backlog, 19 kB in all, and members' copies made it 26 to 38 kB.
Honest turns then took 110 to 190 ms or failed, which added to the backlog.

## A shorter δ

At `c0b5c851`, with coded proposals and the first promises, on aged links for 7 s with seed 1. These are single runs, and each file's liars lead ten views in a row.

| Longest wait, ms; late in a million | δ of 50 ms | δ of 35 ms |
|---|---|---|
| `ten-leaders-in-a-row` | 2,188; 18,957 | 1,769; 0 |
| `flood-and-stall` | 2,209; 32,676 | 2,074; 408 |
| `hidden-blocks` | 1,303; 0 | 1,164; 0 |
| `searched-flood-and-pause` | 3,990; 197,880 | 3,403; 133,871 |
| `searched-hoard-and-stall` | 3,347; 64,575 | 3,509; 134,368 |
| `searched-void-and-hoard` | 4,735; 458,930 | 4,321; 417,594 |

δ stays at 50 ms. The worst attacks are limited by the room in the certificate and not by the turns, and on a crowded machine honest leaders already miss the longer deadline.
