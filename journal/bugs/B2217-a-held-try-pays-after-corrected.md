# B2217: a held try can still pay after `corrected`

**Open, and no gateway can end it for callers that follow the manual.** It is what the fix of [B2034](B2034-pays-after-corrected.md) left, and was noted during that work, by a model.

## How it showed

A try that arrives after its key was answered with `corrected` is paid in two cases:

- The body that was called a mistake was readable, but differed from the held one.
- It is the second of two abandoned tries, which a proxy delivers in turn on open connections.

The key still pays once. A caller that keeps it, as it was told to, gets the receipt or `key-reused`. Only one that drops the key without cancelling it is misled.

## Why no fix is possible

The manual says to correct a request and keep its key, and P53 says that a retry of an unused key pays. A correction may be another body, or the same body after a route was filled or a token changed.

Take a run in which a caller hears `corrected`, corrects the request, and is paid at its nth try. In a second run the caller sends those n tries first, and gives each up. A proxy holds them. The caller sends the mistake, hears `corrected`, and stops. The proxy then delivers the n tries at the times of the first run, and waits for each answer.

A try has nothing in it from an earlier answer, so every gateway sees the same bytes at the same times in both runs, and pays in both. A gateway can only choose n, which is now 1 for another body and 2 for the same.

## What was tried

The same body was barred for good: once it had become payable, its next try cancelled the key and got `new-key`. On real processes no such try paid any more. But no caller could then mend a cause and keep its key, and three tests of that failed, in `UnpaidAnswersIT` and `ReplicasIT`. One of them only corrects a body that was not JSON.

A replica that lacks a signing key says `corrected` too, so its sibling would cancel what it should pay, which is [B2043](B2043-a-replicas-lack-is-final.md) again. Those cases take only plain use, and the first case of this bug would remain. So the change was undone.

| Not tried | Why |
|---|---|
| A 503 for every correction | It raises n from 1 to 2, and fails a program that corrects a typing error and expects 200 |
| A value in the answer that the next try must repeat | It ends both cases, but no present caller could correct anything |
| A header in which a caller numbers its tries, so that none at or below a mistake's pays | A second reader, a model, suggested it, and found the argument above sound. It protects only callers that change, as `DELETE` already does |
| `look-up` for every mistake | It only withdraws the promise |

## What a caller does

A caller that gives a key up sends `DELETE /v1/keys/{key}`, after whose 200 no try pays. The manual says so.

## Tests

In `UnpaidAnswersIT`, `aHeldTryDoesNotPayAfterAReadableButDifferentRetryWasCalledAMistake` and `twoHeldTriesOnOpenConnectionsDoNotPayAfterAMistake` are expected to fail. They have no proxy, and send each held try at the moment of its delivery. The second makes the same requests as `aTryThatArrivesAfterItsCopyWasCalledAMistakePaysOnlyIfItsCallerSendsItAgain`, which demands the payment.
