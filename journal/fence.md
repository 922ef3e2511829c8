# The fence: voting again after a lost disk

## The problem

Simplex is safe because an honest node never signs two conflicting votes in one view, and a node
knows what it signed only from its disk. With an empty disk it can be led to sign again, and is then
as bad as a liar. Beside f real liars that is a fork.

The starting design answers with a fence: take H, the highest certified view, from n−f others "that
have lost nothing", and sign nothing through view H+2. That had been argued on paper only. The models
in [`spec/`](../testing/spec/README.md) were written to find out whether it is right, and what it rests on.

## Why H+2, for any n

Say that node x voted in view V and then lost its disk.

1. x voted in V, so a certificate of view V−1 existed, with at least n−f−1 signers other than x.
2. x now hears from n−f of the n−1 others. The two sets share at least n−2f ≥ f+1 nodes, so one
   honest node y is in both.
3. y stored a certificate of V−2 or later before its vote in V−1 left, and it answers after that,
   because it echoes a nonce that x made after the loss.
4. If y has lost its disk in between, its own fence is at least V−1, by this same argument. It counts
   only once it holds a certificate at or above that fence.

So H ≥ V−2, and the fence covers V. The bound is tight: x alone may have seen the certificate of V−1.

## Options tried

All were run in `spec/fence.pml`: four nodes, one liar, seven views, any number of lost disks.

| Option | Result |
|---|---|
| No fence | Double vote |
| H+1 | Double vote, and two blocks notarized in one view, after one lost disk |
| **H+2 from n−f others that are past their own fences** | **Holds in all 3,767,174 states** |
| H from n−f−1 others, which would need one node fewer to be up | Double vote, even with H+4: the one honest answerer may be any distance behind |
| The opening certificate is not stored with the vote | Double vote, even with H+4 |
| No nonce, or answers from nodes that have no fence yet | Double vote, even with H+4 |
| A node answers as soon as it knows its fence | Double vote with H+2 and with H+3. None found with H+4 in ten views |

The last row does not make H+4 an option: we have no argument for it at 31 nodes, and have one for step 4.

## What the starting design left open

**Who has "lost nothing".** It cannot mean "never lost a disk", or replacing disks one by one would
leave nobody to ask. The natural reading, "has finished taking its fence", is unsafe
(`spec/check fenced-node-answers`):

1. Nodes y and x and the liar certify views 1 and 2. Node z hears nothing throughout.
2. y loses its disk right after its vote in view 2. x has not yet stored a certificate, so y takes H = 0.
3. x votes in views 2 and 3, and loses its disk.
4. y, z and the liar all answer 0. x is fenced through view 2, and votes in view 3 again.

Hence step 4 above: a node counts again once it has stored a certificate at or above its fence.

**The fence is a floor for good.** Simplex accepts finalize votes for past views. A node that drops its
fence once it has moved on can cast one in a view that it had nullified before the loss.

**The loss is recorded first.** Otherwise a node that begins to catch up and then crashes finds a
disk that is not empty, and resumes. For the same reason only creating a node may write its first record.

These three are checked by Spin. The rest of this section is argued only.

**H needs its certificate.** The liar's low answer is harmless, by step 2. A high answer taken on trust
would fence a node for ever.

**Voting again is not the same as being whole.** A node can pass its fence on nullifications alone. It
has also lost the bodies of notarized blocks, and nullifications, that the next leader may need. Losing
disks in turn could erase the last copy. So it is not `ready` until it holds a finalization at or
above its fence and the chain below it.

## What it costs

- A fenced node needs n−f others, both to take H and to pass H+2. So it is one of the f faults until
  then. With four nodes, all three others must be up.
- More than f disks lost at once leave too few to ask, and ordering halts for good. It does not fork.
  Forcing the fence on every node after restoring backups does the same. The operators now have [a way back](bugs/B40-restore-from-backups.md), while some disk holds the chain.
- [The vote mark](bugs/B7-old-disk-fork.md) now shows any rollback of the data folder. What follows holds for a snapshot of the whole machine.
- A rollback is noticed only if one of the first n−f−1 peers to answer shows a lost vote. Otherwise the node
  counts as a liar until the chain has passed those votes. Beside f real liars it can cause a fork
  (`liar-and-hidden-rollback`). Fencing on every start would close that gap, but then a cluster that
  lost power could never start again.
- Since votes go to a collector, fewer peers can show one: the collector of its view, and everybody only if it
  is among the n−f in the certificate, or is to nullify, or was sent to all because the collector was late. The argument
  for H+2 never used peers' copies of votes, and stands. But a node whose votes always come last, and that loses only
  its last few views, depends on those few collectors, which may be liars or answer late. A late answer still fences it.

## Making the search fit

One model with real chains, individual votes in every view and lost disks was estimated at tens of
millions of states for three views, and was not built. Three views are also too few: a fence alone
covers two. Votes conflict only within a view, so the model was split: `fence.pml` watches one view in
full, and `simplex.pml` checks chains, given that no honest node votes twice.

| Model | Views | States | Search |
|---|---|---|---|
| `fence.pml`, first form, with views after the watched one | 4 | 7,807,196 | 29 s; five views did not end within 50 s |
| `fence.pml`, ending at the watched view | 4 | 785,663 | 2.4 s |
| The same, as checked | 7 | 3,767,174 | 15 s |
| `simplex.pml`, as checked | 4 | 2,583,385 | 4.5 s; five views did not end within 50 s |

Seven views let all three honest nodes lose their disks in turn, and then finalize a block together.
All 21 variants take 63 s and 533 MB. These figures were measured with Spin 6.5.2 on one core of a shared machine.
