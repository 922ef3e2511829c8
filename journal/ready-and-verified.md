# Ready, and verified

## The problem

Since [B2242](bugs/B2242-ready-after-a-partial-check.md) a node was `ready` only once it had reread every byte, because an operator who sees `ready` may wipe the next node.
That reading grows with the ledger: an executor would need about six hours after one year, so a rolling restart would take days. In the drill it read 5.7 GB, at full speed, just while each node was cold.

## Decisions

**One word did two jobs, so there are two.** `ready` says that a node signs, serves and knows of no loss. `verified` says that it has also read all its data since its start.
A restart destroys nothing and waits for `ready`. These wait for `verified`: `status --confirm` in every layer, `intact_height`, signing for a charter, the completion that retires a leaver,
the deletion of a damaged database, and every wipe of the campaign, the nemesis and the simulator.

**A node that has met a loss is not ready until it is verified.** One loss suggests others. That covers an empty disk, a mark that does not vouch for the data, an owed piece, a lacking volume or file, and damage that the check itself meets.
It is remembered only until the node stops. A node that has repaired its loss and restarts is `ready` like any other, and still not `verified`.

**On the wire `READY` still means verified.** A node of 0.4.0 deletes damaged files when enough peers say `READY`, and its `status --confirm` clears a wipe.
So a node that is only ready says `REFILLING` and sets a new flag, which 0.4.0 ignores. An old node's `READY` is read as verified, which it is.
The obvious form, `READY` with a flag for verified, was rejected on paper: old readers would have destroyed copies on an unread node's word, and new ones would never have seen an old node verified.

**A status is unverified unless it is said to be.** Several classes rebuild a status to add a remark, and one that forgets the flag then errs on the safe side.

**The check yields only to a crowded machine.** There each slice is followed by a rest nine times as long, between 250 ms and 5 s. It does not rest while a charter is pending, since that waits for it.
This saves no work. It moves the work out of a node's first seconds. A fixed pace would have made every wipe on an idle machine wait longer for nothing.

**The scrub of pieces reads at most 64 rows a second,** where it read 512. A pass over small pieces took 0.5 cores among 60 holders, so this should save about 0.4. Packing still reads back every piece against the chain.

## What was measured

`VerifiedTest` gives a node 320 MiB on a crowded machine, in simulated time. A node of each layer is ready before the check's 20 s have passed, and verified after them.
The two paces were not timed by themselves on real processes, and no start was timed on ten years of volumes.

## What is left

A holder still waits 35 s for its old promises, and for the gaps that it missed, before it is `ready`. It signs and serves meanwhile.
