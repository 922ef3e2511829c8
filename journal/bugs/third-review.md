# A third attacker's reading: trades, the register and the index

Read by somebody who wrote none of it, as the attacker of [SECURITY.md](../../SECURITY.md): the rules, the register and its
snapshots, entries and their index, and the Java client's lookups, feeds, statements and postponed transactions. The gateway, the
command line and TypeScript were not part of it. It found no way to steal, mint, defeat a lien or a threshold, use up another's
ids, or prove something false, and no input on which the rules throw. That is a reading of under half an hour, not a proof.

As in [the first review](attack-review.md), what it found were limits that counted something other than the cost. Times were
measured on a busy machine.

## Fixed

**One member could stop every executor at the same block, and again after each restart.** An operation takes as little as 10
bytes, and makes an entry of 168. So 16 MiB could make 1.19 million entries, which were copied as their buffer grew and once
more at the end. The member can fill the id window first. We gave the ledger the usual heap of 2,400 MiB and two million rows,
and 1,690 MiB of ballast for a full window and the working memory. That block ended in `OutOfMemoryError`. With room to spare, and
transfers between cold register accounts, it took [11 to 14 s](../ledger-state.md#the-worst-block).

| Option | Why not |
|---|---|
| Keep a block's entries in chunks, without copies | Still 240 MB, and no quicker (computed) |
| A block ignores what comes after so many operations | Whoever comes first in the block could make the trades of others expire |
| A batch's header states its operations, and quotas count them | A second budget, in all three layers |
| **Chosen:** a transaction with several operations is followed by zeros, to 256 bytes for each | Every quota, turn and cap on bytes now bounds work too, and a lone transfer is as it was |

The fullest block is now one of lone transfers, with 212,000 entries, and it ran beside the same ballast. A full block of wide
transactions between cold accounts takes 2.6 s. The price is that a trade of four operations takes 1,024 bytes of storage
however short it is. `BatchVerifierTest` failed before the change.

| Attack | Cause | Fix | Test |
|---|---|---|---|
| **One member fills the heap of any executor that runs ahead of its seals.** Touching 100,000 accounts of eight keys kept 45 MB more for each block (measured), or 1.4 GB for 32 | The index's desk kept the register of 32 unsealed blocks, whatever each had replaced | It keeps 64 MB of them, as the teacher does, and the same ones. Reads drop theirs once they are too old to use | `RecentRegistersTest`, of the new bound only |
| **One member's lookups take the whole thread that runs blocks.** An allowance for 250 ms bought 175 ms of plain lookups, or 640 ms of those whose path passes a full catalogue, which is hashed each time | A lookup weighed the same as reading a row | It weighs 16 times as much, and its bytes twice. The worst allowance now takes 51 ms | `GreedyMemberTest`, which failed before |
| Keys ground to share long prefixes hang from chains of forks, which `register_bytes` and the id window's share did not see. Some 2³⁴ hashes would make a member's records take 800 bytes more each (computed) | The heap was estimated from the forks that random keys need | They are counted | `RegisterTest`, which failed before |
| 45 members with 250,000 plain accounts each would take 2.8 GB | The limit was set for one member, and not for all | It is 100,000 | Measured, as follows |

45 members with 100,000 plain accounts each take 1,076 MiB. Beside two million rows and 448 MiB for the working memory and the
least id window, the fullest block ran in 2,400 MiB. With 317 MiB more for earlier registers it still ran, in 9 to 11 s, against 1 to 2. **With eight keys on every account they do not fit** in that heap. That takes most of the members, and one alone
adds under 200 MB (computed). See [sizing](../../docs/operations.md#sizing).

## Found and left

From reading alone.

- **Work is bounded by bytes only roughly.** A transfer between cold register accounts costs 22 to 40 µs of the one thread that
  applies them, so 6 MB/s of them fills it, where storage admits 80. Back-pressure lets 48 blocks queue, which at 2.6 s each is two
  minutes. An executor would have to report its backlog in time, and not in blocks.
- **Anybody can lengthen a feed or a statement** by paying in the smallest amounts, and keepers store 400 bytes for each transfer.
  The owner cannot refuse, short of having the account frozen. A caller that cannot bear a long statement must give `maxEntries`.
- **A customer can use up its member's records** with holds of one unit on its own account. If they have no expiry and name a closed
  account as poster and releaser, the room is lost for good. Freezing the account stops more of them. Honest holds count for a day
  after they end, so a member can place fewer than 100,000 a day.
- **Freezing needs no room,** so a member can go beyond its 100,000 by as many founding accounts as it has.
- **A hold's name does not fix its terms.** Until it is placed, its origin can sign another body with the same id. Read the hold
  before relying on it, or place it in the same transaction as what it secures.
- **One member's holds can delay the return of another's.** 100,000 that lapse together take 25 blocks. A lapsed hold cannot be used meanwhile.
- **A lying keeper can slow the filling of an index,** by sending one block of the many that were asked for. And it can answer a
  feed with an empty page under a seal up to 30 s old. Keepers take turns, so a later question goes elsewhere.
- **One member can keep one of a keeper's two searches busy** with pages whose entries each lie in another block.
- **The bounds are still not summed** against a real executor under every attack at once. The ballast above stands in for that.

What [the second review](second-review.md#found-and-left) left is still open. An account's keys can now be replaced, but those of
nodes and members cannot.

## Suspected, and not so

- That a path could be too long to encode. It may have 255 siblings, and a longer one needs a collision in SHA-256.
- That a hold could be overwritten. Its name has its origin and id, which run once.
- That a row which moves in the middle of a block, or a record filed in the middle of one, could lose its latest entry.
- That the extreme numbers of a chain query could turn a scan of the disk backwards. Keys compare unsigned, so they wrap upwards.
- That a feed's page could outgrow a message. With every entry in another block it has about 2 MB, of 4 (computed).
