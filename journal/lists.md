# Lists, an asset's feed, and statements in pages

An issuer could not see its asset at other members, nothing listed records, and HTTP refused a statement of over 25,000 entries. All three had to be
proven complete, also on a ledger whose history must replay to the same roots. The options were weighed on paper. Only the chosen ones were built.

## An asset's feed

| Option | Cost, computed | Verdict |
|---|---|---|
| A counter for each asset, and its number in each entry | 16 bytes more to hash for each transfer, and a leaf for each asset in a block. A reader gets about 1 kB for each of its own entries | A new rule and layout. It cannot cover old history, which would need a second mechanism |
| Merge all members' feeds | About 1 kB for each of the ledger's entries, a cursor for each member, and a look-up for each account | The chosen design at five times the bytes |
| Indexers sign the filtered page | Only the asset's entries travel | It needs f + 1 honest indexers. The standard is f + 1 in all, so one fault would stop every feed |
| **Whole slices of consecutive blocks, filtered by the client** | 185 bytes for each of the ledger's entries: 5.5 MB/s at 15,000 transfers a second, or 44 GB for a day of 120 million. Nothing for each block | Chosen. One honest indexer is enough |

An entry does not name its asset. The first plan cached each account's asset in the client, but a cold cache of 2 million accounts takes 250 s of look-ups
at an executor's rate. So the executors sign which of a page's accounts hold the asset, and a page needs no state.

## Lists

| Option | Why not |
|---|---|
| Check a count, or a sum against `held` or the supply | It needs all pages at one height, so each reader would pin a snapshot. A sum misses empty accounts, and nothing counts the holds in an account's favour |
| Walk the register's linked leaves | Every list, however short, downloads all 2 million accounts: 300 MB |
| **Executors search, and f + 1 sign the same keys** | Chosen. It trusts just what a state root does, and needs no index |

Only keys are signed, because balances change in every block and honest executors would rarely agree on them. If the keys differ too, the client names a ledger time just
ahead, and each executor searches as it reaches it. At first it named a height, which [failed for distant readers](bugs/B3271-a-far-reader-got-no-changing-list.md).

## Statements

A page is an ordinary statement of a shorter period, so no verifier or file format changed. Pages go backwards, as the chain of hashes does.
Paging needs `limit`, so an older program still gets the whole statement or `too-large`. The command was not made faster.

## Measured

Single runs of the commands, JVM included, on 4/4/4 with 2 million accounts while `bench` sent 5,000 transfers a second. **The machine's load average was 78 to 115 on 32 cores,**
so the times are upper bounds. `balance` took 1.5 s.

| Command | Records | Seconds | The command's processor seconds |
|---|---:|---:|---:|
| `hold list`, on a ledger with no holds | 0 | 1.4 | 2.9 |
| `asset holders` of an unused asset, which searches every account | 0 | 1.6 | 3.3 |
| `account list` | 1,000 | 2.0 | 3.1 |
| `account list --all` | 44,000 | 7.5 | 4.4 |
| `asset holders --limit 100000` | 100,000 | 5.2 | 6.1 |
| `asset holders --all` | 2 million | 28 | 28 |
| `feed --asset --limit 100000` | 100,000 | 2.6 | 7.7 |
| `feed --asset` of an unused asset, through about 7 million entries | 0 | 19 | 18 |

`bench` reported: Saved 499,527 of 499,527 transfers, 4,993 a second; 0 unanswered. Latency: median 98.5 ms, p99 306 ms, worst member's p99 457 ms, slowest 513 ms. Longest gap 303 ms. Reads: p99 37.7 ms. No violation.

An earlier run with no transfers, while the load average rose to 155, was worse: 9.5 s for the holds, 21 s for 100,000 holders and 48 s for all.

## What is left

- **A small asset's feed costs as much as the whole ledger's.** Pages are fetched one after another, two round trips each, so a distant reader of a very busy ledger falls behind. Fetching ranges of heights side by side would end that.
- The executors' cost of a search was estimated, not measured, and so was the share of their thread that its rate allows. Nothing ran at 31/60/13, or with many holds.
- The new layouts have no golden vectors. The two clients are checked against each other on a running network.
