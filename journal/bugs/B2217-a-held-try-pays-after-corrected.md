# B2217: a held try can still pay after `corrected`

**Open.** It is what the fix of [B2034](B2034-pays-after-corrected.md) left, and was noted during that work, by a model.

## How it showed

A try that arrives after its key was answered with `corrected` is paid in two cases:

- The body that was called a mistake was readable, but differed from the held one.
- It is the second of two abandoned tries, which a proxy delivers in turn on open connections.

## Cause

`MistakeNotes` takes the first for the correction, and the second for a caller that sends its request again after the 503. Each has the same bytes as the request that it is taken for.

## What is left to try

Neither of these has been tried.

- A mistake's note could count for every body under its key. That ends the first case, and costs every correction a 503.
- The answer could carry a value that the next try must repeat, which no held try can know. That ends both, but every caller must change, and so must the tests of B2034.

## Test

In `UnpaidAnswersIT`, `aHeldTryDoesNotPayAfterAReadableButDifferentRetryWasCalledAMistake` and `twoHeldTriesOnOpenConnectionsDoNotPayAfterAMistake` are expected to fail. They have no proxy, and send each held try at the moment of its delivery.
