# B62: a lying leader billed its padding to an honest lane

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
Lying holders that show each leader dear acknowledgements, and the other orderers cheap ones, could have a lying lane billed too little. No test plays that.

## Tests

`PaddedCertificateTest` failed without the fix. It has three new cases of prices. `AcknowledgementTest` still shows that costly batches do not crowd out honest ones.
