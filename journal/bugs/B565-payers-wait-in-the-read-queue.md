# B565: on a slow network, two bulks keep a gateway from signing anything

Found by a tester of earlier fixes, on real processes.

## How it showed

With four nodes in each layer and 3.5 s on every link, four callers sent single transfers and two sent bulks of 100, each retrying with `wait=10`. Blocks went on, but nothing that was sent after the delay began
was settled in three minutes. Every try got 503 `unanswered`. With the usual wait of 30 s, all six were answered.

## Cause

Nothing had been signed. The gateway reads the keys of every payer first, and a retry reads them anew.

- A client has 64 reads open, and the rest queue. A bulk had about 75 payers, so it needed two round trips of 7 s, and never got through in 10 s.
- The bulks' retries kept all 64 places taken. The read of a single transfer used up its time in the queue, and was then asked too late.
- After twelve payers from one range, `AccountFinder.find` read that range, even when it had all that it wanted. That was a third round trip.

The proxy that delayed the links had no part in it. The simulator shows the same: 64 of 201 reads are answered.

## Fix

While the client's seals show that blocks are slow, eight reads of one record share a place. `find` reads a range only if some account is still to be asked for.

The client's own round trips do not widen the window, because they are just as long on a narrow link, which more reads would swamp.
But a narrow link keeps bringing replies, and a far one pauses. So if small reads hold all places, and fewer than 16 replies come in 1.5 s, the queued small reads are each sent to one executor, up to 512 in all.
They keep their turn in the queue, and are not hedged before it comes. A read whose turn has come stays with that executor only while that one is replying.

## Cost

There is none while blocks are quick. While they are slow, which lying leaders can feign, a client may have 512 small reads open, a quarter of what an executor keeps for a member.
A client needs up to three seals to notice, which took 50 s. More than 512 payers at once, or a bulk of more than 256, still take several round trips, and need a longer `wait`. Only answers are lost, and none is wrong.

Asking ahead costs at most one more request for a read, but its reply delays others on a link that is both narrow and far or stalling. The simulator ran 26 links, each with 1,260 reads in a minute and a wait of 10 s.
Two, which were overloaded already, became clearly worse: from 191 reads answered to 71, at 33 replies a second with stalls of 2 s, and from 693 to 581, at 100 a second with 3 s for a round trip. None that had answered all reads lost one.
At 7 s for a round trip, 361 became 1,100 or more, or 822 if the link was narrow too. A lying executor can prevent the asking ahead by sending replies all the time, and the client then has 64 places, as before.

## Tests

`QueuedReadsTest.thePayersOfTwoBulksAndOfOneTransferAreReadTogetherOnASlowNetwork` and `AccountFinderTest.noRangeIsReadOnceEveryAccountHasBeenAskedFor` failed before the fix.
`QueuedReadsTest.theyAreReadTogetherWhenOnlyTheClientIsFarAway` failed without the asking ahead. `HedgedReadsTest.readsThatWereAskedAheadOfASilentExecutorLoseNoTime` bounds its requests.

## Attempts to break it

By the fix's author only. In one run of the original case, no try got `unanswered` after the first 52 s, and single transfers and bulks were settled. A narrow link to a slow ledger was not tried.
With 3.5 s on the gateway's links alone, nothing was answered from 30 s to 106 s without the asking ahead. With it, both bulks and the single transfers were answered about every 15 s. The original case still passed.
