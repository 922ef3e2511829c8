# B340: junk keeps out a lone batch that scattered junk has made dear

**Open.** It is older than the fix of [B240](B240-room-in-the-certificate.md), and was found by attacking that.

## How it showed

In a scenario, each honest holder acknowledged an honest batch together with fourteen junk batches that no other holder had. No other batch shared those signatures.
Fourteen lanes also sent one thin batch each tick. The honest batch was still not ordered after 25 s.

## Cause

A certificate carries every id that its acknowledgements name, so the batch needs 21 kB. A leader first serves all batches whose price is under a third of the certificate, and the thin ones then leave no room.
When many honest batches share a tick, each one's price is a part of that, so the attack needs a quiet ledger or a member that cuts in ticks of its own.
Scattered junk counts against its lane's quota of 64 for a batch's lifetime, so each lying lane can spoil 64 ticks in 30 s.

## Fix

None. An orderer cannot tell this batch from one that a lying lane made dear on purpose. Serving such batches first lets fourteen liars take half of every block, which `AcknowledgementTest` forbids.
Serving them when the lane has saved up the price would end the starving, but that takes over 4 s for each batch, and liars could save up together. Neither was built.
A cure must make the batch cheap: acknowledgements that sign a Merkle root of their ids, or aggregate signatures. Both change a signed format.

## Cost

None.

## Tests

`CertificateRoomTest.aLoneBatchThatScatteredJunkMakesDearIsOrderedWithinTheBound` is expected to fail.
