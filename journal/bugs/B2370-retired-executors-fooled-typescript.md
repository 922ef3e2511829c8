# B2370: retired founding executors' keys could fool a TypeScript client for ever

**Fixed.** It is what [B860](B860-fresh-seal-from-retired-keys.md) left, and was shown with the sample network's keys, by a model. It broke P48.

## How it showed

A gateway hid the first handover, and signed with a quorum of the founding executors' keys, beside an old finalization. The client believed a balance, a receipt, a refusal and an expiry, all from days after the epoch's end.

## Cause

A seal of epoch 0 has no header, so only executors vouch for its time. The Java client fetches a final header, and TypeScript's did not.

## Fix

In epoch 0 the client needs a header that the orderers have finalized, from the new `/v1/tip`. It must be at most 30 s old, or as late as the answer: its seal, the opening of its id's window, or for an expiry the window's end.

| Option | Why not |
|---|---|
| Put the header in the seal | Stored receipts and older verifiers have no room for it |
| Store the handovers with the floor | A client whose gateway has always hidden them never gets one |
| Have a retired node erase its key | The member's folder, its backups or an HSM have the key too, and a recovery may need the leaver. `amend` deletes a local network's leavers, and `status` tells a member to erase its own |

## What no fix removes

Whoever also has a quorum of that epoch's orderers' keys can continue the old chain. A client that has only genesis, and hears only that party, sees exactly what it would see if there had been no handover.
Executors' keys alone can still forge a transaction whose window opened before their epoch ended, and anything for 30 s after the end. Such a receipt is marked `historic` once its seal is 30 s old. P95 states the limit.

## Cost

In epoch 0, one more request and one finalization to check, every 15 to 30 s while calls are made. The client needs a gateway of this release.

## Test

All of `test/retired-executors.test.ts` failed without the fix.
