# B44: blocks that were not final filled every orderer's heap

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

While nothing became final, a lying leader proposed 39 kB of junk in each of its views, which decodes to about 230 kB. After twenty minutes an orderer
needed 697 MiB to start, and it has 512.

## Cause

Every pending block stayed in memory until a finalization pruned it, whether it was rejected or not, and a start loaded them all. So did every certificate.
The finalization that ended the run then committed all its blocks in one write.

## Fix

Pending blocks and certificates stay on disk, and memory holds only the last 64 and 256 of them (`CachedValues`). Of the others it holds a block's header
and a certificate's vote, whose sizes no leader can choose, and the batch ids of notarized blocks. Rejected blocks are treated like the rest, since dropping them
would not stop a leader that pads a valid block. A start reads the tables in pages. A long run is committed from the top down, 2 MiB at a time, like any gap.

What stayed in memory for each view still added up. That was [B80](B80-memory-for-each-view.md), whose fix replaced `CachedValues`.

## Cost

None while blocks become final. After more than 64 views without a finalization, old blocks and certificates are read from disk on the thread that votes, and a peer's
request for one is charged eightfold. After a run of more than 2 MiB, an orderer pauses its voting until it has written the last 30 s of the run, and says
`refilling` until it has written all. Rejected blocks still take disk space until the next finalization.

## Tests

`MemoryWithoutFinalityTest` starts an orderer on 300 notarized and 300 rejected blocks of that kind, and then makes the run final. The start took 134 MiB before, and takes 14.
The two cases that first showed the bug were run again: 12 MiB in place of 697, and 0, 1 and 1 MiB in place of 27, 54 and 82. No real process was run out of memory.

## Attempts to break it

`InterruptedCommitTest` kills every orderer, or cuts its power, near the start, the middle and the end of a commit of eleven writes, while the holders keep acknowledging a batch from the bottom of the run.
Every orderer finished the run, and ordered that batch once. It was ordered twice with the planted bug `gap-hides-no-live-batch`. On later code this test passes with that bug, for a reason that was not traced, so the bug now names `LeadingAfterAGapTest`, which fails with it.

The rest was only read, and nothing was found. A block is still written before any vote for it, and is pruned only by a write that follows the one that makes it final.
Liars that ask for old blocks or certificates can empty both caches, but their shared rate allows about 2,000 reads a second. The time that those take on a real disk was not measured.
