# B2034: a gateway paid after its sibling had said `corrected`

Fixed. Found by independent testing of the gateway, by a model. It broke P52 and Q38.

## How it showed

A try waited at a replica that was paused, or was cut off with a fast clock. Its caller gave it up, and a sibling answered `no-route`. The route was filled, the first replica came back, and it paid.

## Cause

The gateway compared the note's ledger time with the time at which it had read the request, by its own clock, and took the old try for a new one.

## Fix

A try that was held up has the same bytes as one sent after the answer, so no date can tell them apart. Only a caller that is still there can. `MistakeNotes` has two rules, and reads no clock:

- A request whose copy was called a mistake does not pay. It writes a note that reopens it, and gets `unanswered`. Only a try that came after the gateway knew that note may pay.
- Under a key that has had any mistake, a request whose connection is closed neither pays nor reopens.

Dating the request by the ledger was rejected, since it may lie unread in a socket. The second rule alone misses a proxy that keeps its own connection open. Refusing that body for ever would break "correct it, and keep the key" where the correction is a filled route.

The reopening is the note of a mistake with another fingerprint, so older logs and gateways need no change.

What is left: two abandoned tries that a proxy delivers one after the other, both on open connections, look exactly like a caller that sends the request again.

## Cost

An unchanged request that is sent again after `corrected` gets one 503, and takes one more block. After a mistake, a caller must not close its sending half while it waits.

## Tests

In `UnpaidAnswersIT`, `aTryThatArrivesAfterItsCopyWasCalledAMistakePaysOnlyIfItsCallerSendsItAgain` and `noNumberOfAbandonedTriesPaysAfterAMistake` failed without the fix. One test of `ReplicasIT` now expects the further 503.

## What the fix missed

Found by independent testing of the fix, by a model. A held try paid after a retry that had lost a byte was `corrected`, since that note had no fingerprint. Such a note now counts for every request under the key, at the cost of one 503. A readable body that differs is still another request. `aMistakeUnderAnUnusedKeyIsToBeCorrected` tests it.

What was left is [B2217](B2217-a-held-try-pays-after-corrected.md), whose fix removed these notes and their tests.
