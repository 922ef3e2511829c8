# B555: a journal of keys that came back after a new one was made paid a key twice

**Fixed in 0.3.0.** There is no journal any more: all folders of a member share the keys on the ledger. Test: `ReplicasIT`. The rest describes the journals of 0.2.0.

Found by a tester of the payers' fixes, on real processes.

## How it showed

**Fixed, unless the new journal was made in another folder, the earlier folder comes back untouched within its boot, and its check of 5 s misses the payment.**

`gateway/` was away, and the operator ran `gateway new-journal`. A new key was paid. The first `gateway/` came back, recovered, and paid the retry of that key again, for a caller with one of its tokens.

## Cause

Each journal of keys has [a secret of its own](B503-restore-to-before-the-gateways-first-start.md), so the recovery could not see the later journal's ids, and ended as if it had.

## Fix

`ChosenJournal` names the journal that last signed in `revoked-tokens`, which a restore of `gateway/` leaves alone, and in the machine's memory. The gateway does not start on any other.

Nothing on the machine shows the later journal if the whole folder goes back across a reboot, or if that journal was made in another folder. So the ledger must show it.
All of a member's journals of keys now make their ids with one secret, which comes from the member's key. Only the last 12 of a fingerprint's 48 bits come from the journal's own.
A recovery, and the check at every start, thus find what any of them has paid. If only the first 36 bits agree, and the payer is the same, the request gets `key-used-elsewhere` and nothing is signed.
It is not reported as paid, because the other journal may be a second gateway's, whose caller chose an equal key.

**What is left.** An untouched folder in the same boot looks like a second gateway that is restarted. It gets only the check of [B85](B85-snapshot-of-a-payers-disk.md), which gives up after 5 s and misses what is under way.
To close that, every start of every gateway would have to wait five minutes and need an indexer. A full recovery only after a long stop would put that cost on every gateway that was serviced, and miss a quick stand-in. A note of the member's last journal would put it on gateways that share a machine, and miss other machines. Neither was built.
A gateway that kept running meanwhile looks for nothing. And a key that the earlier journal has as expired stays so, whatever the later one paid.

## Cost

If only the earlier journal is left, the operator must follow the procedure for a lost one again.

Journals are in format 4, since the ids have changed, and `key-used-elsewhere` is a new error. A journal stores what the member's other gateways paid while it was stopped.
Two gateways that use one key for one payer may get that error. For one such key in 4,096 the fingerprints agree, which is [B627](B627-two-journals-with-one-fingerprint.md).
A fresh key gets the error by chance once in 69 billion, for each key of its payer that a recovery or a check has stored.

## Tests

`GatewayTest.aJournalThatComesBackAfterANewOneWasMadeIsRefused`, which failed without the first fix.
In `RestoredJournalsIT.onACopyOfTheJournalsAloneWhatTheyHaveIsServedAtOnceAndTheRestIsRecovered` a new journal in another folder pays a key. Without the second fix its retry paid again.
`GatewayTest.aJournalRecoversInFullAfterOneInAnotherFolderStoodInForIt` shows what is left, and is expected to fail.

## Attempts to break it

By the author of the second fix, on real processes. The testers' scripts paid once in all their cases. With the new journal in another folder the retry got `key-used-elsewhere`.
So it did after a restore of the whole folder, with the machine's notes of the choice deleted in place of a reboot. A copy of the later journal still gave the first outcome.

Another tester's plain, bulk and routed retries held, and that tester found [B645](B645-a-key-used-elsewhere-was-missed.md).
