# B200: `/ready` misses its five seconds

Found by a developer or a reviewer during the fixes. Which of them was not recorded.

## How it showed

On real processes, a gateway with no ledger answered `/ready` with 503 after 5.6 s. P65 promises an answer within 5 s. The check of the promises
allowed 7 s, and so did not see that every such answer is late.

## Cause

`GatewayReadiness` has no deadline of its own. It waits for a read whose timeout is the whole 5 s. That timeout begins when the client's one thread takes
the call, and ends when the same thread runs the timer. So a silent ledger is always reported after more than 5 s, and a busy client delays the answer without bound.

## Fix

Each probe has a deadline of its own, 4 s after its head arrived, on a timer that is not the client's. That leaves a second to send the answer.

## Cost

A gateway that needs between 4 and 5 s to prove an answer now says 503.

## Tests

`GatewayReadinessTest.aProbeIsAnsweredWithinFiveSecondsWhileTheClientIsBusy` failed before. `scripts/gateway-crowd` times the probe under each flood. The check *ready-in-time* of `scripts/nemesis` times the real answer.

## Attempts to break it

The deadline cannot count the time before a probe's head is read. A flood of refusals made that long enough to miss the 5 s, which is [B312](B312-refusals-take-the-processors.md).
