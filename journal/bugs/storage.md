# Bugs found in storage

| Symptom | Cause | Fix | Found by |
|---|---|---|---|
| Twenty flooders got 40 MB/s admitted against a budget of 24 | One waiting to pay off a large batch looked idle, so each was given all that was left over | The spare is split among those lately made to wait ([batch budget](../batch-budget.md)) | `SharedBudgetTest` |
| A reader that asked for too much at once got 1 piece where its budget allowed over 100 | The refusals filled its link, and the requests already queued were then refused for lack of room | Room is checked on arrival only; the budget bounds the rest | `HoldingTest` |
| One of twenty nodes wiped under load healed 1,775 promised pieces, and by then lacked 3,526 others | A node that might not sign also kept nothing, so new gaps came faster than it healed | It keeps pieces, and withholds only its signature | A run of 104 processes ([healing](../healing.md)) |
| A quarter of the members had a p99 of up to 711 ms for 16 minutes | A preferred disperser took members while it healed a day's pieces | It leaves them to the stand-ins meanwhile | [A day of history](../day-of-history.md) |

## Whether the tests can fail

26 bugs were planted by hand in the storage layer, one at a time, and its simulator scenarios were run against each.
19 were caught at once. Six of the others led to new scenarios, which catch them: deleting a millisecond early, a sync
that finishes after its batch is ordered, no sync at start, no byte rate, no slowing, and following without waiting
for healing. The last (making a full batch wait for the batch rate, without charging it) is still not caught.

One of those showed a weakness in the scenarios themselves: they restarted a node to ask whether it still had a piece,
and the restart could undo an unsynced deletion. They now force a sync first.

## Lying dispersers starved the ones that clients fled to

- **Symptom:** with 19 dispersers withholding, clients left their honest stand-ins too, for silence.
- **Cause:** the liars' own thin batches counted as use, so a stand-in got a twenty-third of the batch rate.
- **Fix:** stand-ins have a claim on it. Guarded by `WaitUnderFaultsTest`.
- **Found by:** the simulator at full size, once clients stopped hiding it with spare copies.

## A slow honest holder was ranked behind nodes that had no piece

- **Symptom:** with 19 dispersers giving their pieces to a bare quorum, nothing was saved for up to 2.7 s at a time.
- **Cause:** such a batch needs 20 of 21 honest signers. One that had once been late was shunned for 10 to 20 s, like a liar, and
  asked only after the 20 that had not signed, in a third round. We inferred this from the code and the counts of overdue pieces.
- **Fix:** signers come first, and one in doubt is asked without being counted on. Overdue pieces at executors fell from 47,778 to
  8,114 in like runs.
- **Found by:** `bench` at 15,000 a second.

## Gaps were filled exactly as fast as liars made them

- **Symptom:** honest storage nodes said "rebuilding N pieces that it lacks" for as long as anybody watched, with N steady: about
  280 on most nodes of one full-size run. They still signed and served, but an operator who waits for "ready" would wait for ever.
- **Cause:** `GapPace` filled a thirtieth of the largest backlog each second. While withholding dispersers keep making gaps, the
  backlog grows until that rate equals theirs, and stays there: 30 s of gaps. Had it ever emptied, the slow start would have begun
  again and let it grow back. We had thought only of an absence, which ends.
- **Fix:** the rate is a thirtieth of the largest backlog or of the gaps made in the last 45 to 50 s, whichever is more. That outruns
  a steady stream by half, and the slow start is not repeated while the stream lasts. After a restart the two numbers are about the
  same, and so is the pace. Guarded by `GapPaceTest.aSteadyStreamOfGapsIsOutrunAndStaysSo`.
- **Price:** under lasting withholding, healing runs at up to 1.7 times the liars' rate until it has caught up, in about a minute
  and a half, and at their rate from then on.
- **Limit:** `HealingPace` still caps the bytes: 128 MB of batches a second, shared among all that heal in bulk. Each withheld batch
  is rebuilt by about 20 nodes, so by our arithmetic liars that withhold more than about 6 MB a second make gaps faster than they are
  filled, for as long as they keep it up. Without the cap they could make the ledger read twenty times what they send.
- **Found by:** five of 96,000 simulator seeds (`--size mixed`). 20704584, 20760030 and 20776704 are in `failed-seeds.csv`; 20721613
  and 20802730 are of full size, and too slow for the tests. All five now pass.
  The orderer that "cannot reach a quorum" in 20776704 had been cut off
  for good on purpose, and was not waited for.

## An honest disperser cut fifteen thin batches a second

- **Symptom:** 46 batches in 3 s of steady load. Holders take 12 a second, so they would soon have deferred an honest lane.
- **Cause:** a check that ended just before the tick's timer had the batch cut, and the timer then allowed another.
- **Fix:** the timer brings the next cut forward only if it is less than half a period away.
- **Found by:** `DispersalTest.underLoadItCutsTenBatchesASecondWhateverTheSizeOfTransactions`.

## A disperser kept refused transactions in memory

- **Symptom:** 167 MiB live in a heap of 208, after one second of submissions that each had one transfer and 4 MiB of junk.
- **Cause:** checked bytes no longer count against a member, but the valid transaction kept its whole submission alive.
- **Fix:** a refused transaction is let go at once.
- **Found by:** reading, and then [the trial of all bounds](../all-bounds.md).
