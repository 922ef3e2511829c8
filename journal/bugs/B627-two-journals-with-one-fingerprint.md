# B627: another gateway's payment under an equal key could pass for a gateway's own

**Fixed in 0.3.0.** A key now has 128 bits, and all of a member's gateways share it by design. Test: `ReplicasUnderFaultsIT`. The rest describes the journals of 0.2.0.

Found by a reviewer, in a reading of the second fix of [B555](B555-an-earlier-journal-of-keys-comes-back.md).

## How it showed

**Made rare, and still open.** For one key in 4,096, two of a member's journals made the same ids. If one had found the other's payment in a recovery or a check, an equal request under that key was reported as settled.

## Cause

Only 12 bits of a fingerprint come from the journal's own secret. The other 36 must be shared, so that a journal finds what a stand-in has paid.

## Fix

A request's serial numbers begin at one of 6,384 places, which the journal's own secret picks for the key. So the ids agree for one equal key in 26 million, and the request must be equal too.
A definition of assets has a fixed serial number, and stays at one in 4,096.

**What is left.** For one equal key in 4,096 the answer is `key-forgotten`, even for another payer, though it was the other journal that paid. Nothing is signed, and the answer names the transaction.
If the other journal's request was refused, this one gets that one's time, and may expire. A fresh key still gets `key-used-elsewhere` by chance, once in 69 billion for each stored key of its payer.
An id has no other bits to spare. Its time is what `LatencySampler` measures by, and a shorter check would make every recovery store more of what strangers have paid.

## Cost

The ids have changed again, within format 4 of the journal, which no release has had.

## Tests

`KeyMarkTest.twoJournalsMakeDifferentIdsEvenWhereTheirFingerprintsAgree`. `twoJournalsGiveNoKeyTheSameFingerprint` shows what is left, and is expected to fail.

## Attempts to break it

No key with equal fingerprints was tried on real processes.

Another tester's restores in turn held.
