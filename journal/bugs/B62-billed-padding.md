# B62: a lying leader billed its padding to an honest lane

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

By reading, and then in a test: a certificate with 60 signatures and 26 needless ids cost the lane of its one batch nearly twice what the batch needed.
Leaders serve first the lanes that have used least, so that lane went last.

## Cause

`LaneUsage` divided the bytes of the block's certificate among its batches, and the leader chooses the certificate.

## Fix

The bill no longer looks at the certificate. Each orderer prices a batch by the cheapest quorum of the acknowledgements that it has itself received
(`CertificatePrices`). The honest holders make a quorum, so neither a leader nor lying holders can raise the price of a batch that was sent to all.
Counting the price of a lane's oldest waiting batch too was tried and undone: it kept an honest batch out of thirteen blocks.

Prices suppose perfect sharing, so a leader counts them four times. Without that, `searched-bare-quorum-and-flood.csv` kept a heavy honest lane's
batch behind thin junk for ten blocks. A flat price for each batch would be simpler, but a lane that needs a third of a block for each batch would then rank level with honest ones.

## Cost

Each orderer goes through the acknowledgements of every final batch once more. The price is an
estimate, and orderers may differ in it, which only affects the order of their own blocks. Junk that lying lanes scatter among honest holders still makes every batch of its tick dearer.
Lying holders that show each leader dear acknowledgements, and the other orderers cheap ones, can have a lying lane billed too little. No kept test plays that.

## Tests

`PaddedCertificateTest` failed without the fix. It has three new cases of prices. `AcknowledgementTest` still shows that costly batches do not crowd out honest ones.

## Attempts to break it

Twenty lying holders sent their padded acknowledgements only to the next two of 13 leaders, for 14 lying lanes. The other orderers bill a missing acknowledgement as a bare signature.
With 14 needless ids in each, an honest batch waited up to 388 ms to be ordered, against 92 ms when all orderers got them. With 24 it made no difference. So the bill can be dodged,
and it cost three blocks here. That is one more way into [B240](B240-room-in-the-certificate.md), whose fix serves the batches within their share first, whatever others were billed.

`ROOM_PER_PRICE` was not varied. In the trace of B240 it ranked a lane of thin junk at about 5,000, the heavy honest lane at 4,200 and an ordinary one at 2,100, so the heavy lane's margin is thin.
