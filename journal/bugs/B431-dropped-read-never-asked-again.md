# B431: a read that every executor had dropped was not asked again in time

Found by a run of the test suite.

## How it showed

`BusyReadersTest.requestsThatAMembersQuotaHasNoRoomForAreAllAnsweredInTheEnd` failed once the fix of [B351](B351-voters-fetch-a-liars-block.md) had changed the course of its seed: one of its 2,560 reads of an account timed out.
Without that fix the same happened with two of eight seeds.

## Cause

An executor drops a read for which the member's quota has no room, and says nothing. The client counts the reply as owed for ten seconds, and meanwhile repeats only its oldest read.
So if all executors had dropped two reads of one client, the second waited for a hedge after the first was answered, and that came after its timeout.

## Fix

At a hedge, a read is also repeated to an executor that has replied to others since it was asked, and has then been silent for a second (`OwedReplies.hasLeftOut`).

## Cost

An executor may be asked again for a read that it is holding for a seal. That happens only at the read's hedges, which back off, and only while the executor owes less than a page.
A client that has had no reply at all from an executor since it asked still repeats only its oldest read there.

## Tests

The test above, unchanged. Its case then lost no read with any of twelve seeds. Without this fix four of the first eight had lost one or two.
