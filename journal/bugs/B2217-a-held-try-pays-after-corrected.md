# B2217: a held try could still pay after `corrected`

Fixed, by withdrawing a promise that no gateway can keep. It is what the fix of [B2034](B2034-pays-after-corrected.md) left, and was noted during that work, by a model.

## How it showed

A try that arrives after its key was answered with `corrected` is paid in two cases:

- The body that was called a mistake was readable, but differed from the held one.
- It is the second of two abandoned tries, which a proxy delivers in turn on open connections.

The key still pays once. A caller that keeps it, as it was told to, gets the receipt or `key-reused`. Only one that drops the key without cancelling it is misled.

## Why the promise cannot be kept

The manual says to correct a request and keep its key, and P53 says that a retry of an unused key pays. A correction may be another body, or the same body after a route was filled or a token changed.

Take a run in which a caller hears `corrected`, corrects the request, and is paid at its nth try. In a second run the caller sends those n tries first, and gives each up. A proxy holds them. The caller sends the mistake, hears `corrected`, and stops. The proxy then delivers the n tries at the times of the first run, and waits for each answer.

A try has nothing in it from an earlier answer, so every gateway sees the same bytes at the same times in both runs, and pays in both. A gateway can only choose n, which in 0.4.0 was 1 for another body and 2 for the same.

## What was tried

The same body was barred for good: once it had become payable, its next try cancelled the key and got `new-key`. On real processes no such try paid any more. But no caller could then mend a cause and keep its key, and three tests of that failed, in `UnpaidAnswersIT` and `ReplicasIT`. One of them only corrects a body that was not JSON.

A replica that lacks a signing key says `corrected` too, so its sibling would cancel what it should pay, which is [B2043](B2043-a-replicas-lack-is-final.md) again. Those cases take only plain use, and the first case of this bug would remain. So the change was undone.

| Not tried | Why |
|---|---|
| A 503 for every correction | It raises n from 1 to 2, and fails a program that corrects a typing error and expects 200 |
| A value in the answer that the next try must repeat | It ends both cases, but no present caller could correct anything |
| A header in which a caller numbers its tries, so that none at or below a mistake's pays | A second reader, a model, suggested it, and found the argument above sound. It protects only callers that change, as `DELETE` already does |

## Fix

A request that can pay or cancel never hears `corrected`. Its mistake says `look-up`, and `"sent": false` if this very request sent nothing. A caller that gives a key up sends `DELETE /v1/keys/{key}`, after whose 200 no try pays.

`MistakeNotes` is gone, with the note of a mistake, the reopening, its 503 and the probe of the caller's connection. So a mistake no longer takes a block, and is reported in a halt too.
The gateway still asks the executors for their present height and looks the key up there, so that a retry which has become a mistake gets the outcome of the try that paid.
`KeyChain` still steps over the notes that 0.4.0 wrote, since a key may have paid under a later link.

| Rejected | Why |
|---|---|
| A fifth word, such as `after-correction` | The description lists the four as an enum. A generated client fails to read another, takes that for a broken connection, and sends the mistake for ever. Every program already knows `look-up`, and keeps its key after it |
| Dropping `corrected` for reads, drafts and routes too | There it is true, since no try of them pays. A gateway of 0.4.0 also takes any other word from a route's owner for an outage, and would tell its callers to retry for ever |
| `signer-unavailable` for every missing key or route | Its `same` would have a program repeat a real mistake for ever. It stays for a bulk or a file that may have begun |

## Tests

In `UnpaidAnswersIT`, `aMistakeSaysOnlyThatItSentNothingAndLeavesItsKeyUnused` fails without the fix. `aHeldTryDoesNotPayOnceItsKeyHasBeenCancelled` and `theNotesThatRelease04WroteForMistakesLeaveAKeyToPayOnce` guard what is still promised.
[The tests of the withdrawn promise](../replaced-tests.md#the-promise-of-corrected) are gone.
