# B2002: one lying executor halted the ledger at a change of epoch

Found by independent testing of lying nodes, by a model. Fixed.

A liar withheld its echo of an opening block. An honest executor returned far behind, restarted its log from that block, and asked the liar for it.
The answer was true, but listed the block itself as its bridge. The log kept no finalization of a bridged segment, the echo cannot be signed without one, and nothing asked again.

**Fix.**

- `TipFinalization` asks one source after another for as long as the log's tip lacks its own finalization. Storing the finalization under its block would not have been enough: a liar can attach any other block's.
- The verifier removes a needless bridge, and gives a known opening block the proof of its handover.
- A follower drops a source whose short segments end in a bridge, since none of those is ever echoed.
- An orderer that fills a gap keeps a finalization only if it holds that very block. It used to keep that of a rival, which its scrubber would have stopped on.

The last two were found by reading, and have no test of their own. We also read the other optional parts: those of `Tip`, `Reported`, `Notice`, `DirectoryPage` and `Seal`. Leaving one out is refused, or equals an older answer.

**Cost.** While its tip is not in memory, an executor reads one row a tick.

**Repair may still drop older finalizations, which is no bug.** Any block is served under the nearest finalization above it, and only the tip needs its own.

**Tests.** `OddProofsTest`. Both its bridges halt the ledger without the fix. Its other case replays two epochs from orderers that have lost their older finalizations, and passed before too.
