# B2540: a claim vouched for a forged log, and paid twice after the handover

**Fixed.** It is what B2450 left. Found by reading the code, and shown on real processes, by a model. It broke P50.

## How it showed

A gateway missed a handover, and for a few seconds reached only an expelled executor's key, beside the one tolerated liar's. They served a log without a key that had paid 1,000.
The caller repeated that request. The gateway signed a claim, sent it once the honest nodes were back, and the payee had 2,000.

## Cause

A read is believed for up to 30 s after its epoch's end. A false read is corrected by the handover, but a claim that was dated by it stays valid for an id window.

## Fix

A claim is dated by the latest view that had been read *before* the epoch was last confirmed. The executors check all the time since, as they always did.
A confirmation is a new answer from a quorum of storage nodes, or a final header that is over 2 s later than the question. Each log's follower asks for one every thirtieth of an id window, so a payment does not wait for it.

| Option | Why not |
|---|---|
| Do not send a claim again in a new epoch | A storage node may have it already, and a link comes up before the handover does |
| Bind claims to an epoch on the ledger | It changes a released rule, and needs a new version |
| Confirm every view | It adds a round trip to every poll, and 60 messages |

## Cost

An attempt can run for up to about 10 s less of its five minutes. A payer's first claim waits for one round trip to the storage nodes, or for 2 to 3 s if too few of them answer.
Every 10 s each log costs one message to each storage node and executor. None of this was timed.
A call that runs out of time in that wait has unknown outcomes. The first fix threw, so `pay` gave no pending report while storage was away, which `BankFilesIT` showed.

## What no fix in a client removes

Whoever also has a quorum of the ended epoch's orderers' or storage nodes' keys can fake the confirmation, as P95 says. So can executors' keys alone, for as long as a client's clock is slow by over a second and true headers are withheld from it.

## Tests

`PaymentKeysTest.aClaimDoesNotVouchForWhatRetiredKeysHaveProven` failed without the fix, and `ChangeOfEpochTest.onlyNewsConfirmsAnEpoch` covers the confirmation. The case on real processes now pays 1,000.
