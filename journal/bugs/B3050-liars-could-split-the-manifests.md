# B3050: liars could give honest holders different manifests

**Fixed** before any release. Found by reading the code. It needed more than f lying orderers, who finalize an uncertified batch, and 20 lying holders.

A holder that rebuilt a stripe from its peers' shards checked certificates only for the batches that the manifest called odd. Twenty liars can give a stripe by themselves, so they could show one holder
an uncertified batch as an ordinary one, and another holder a different batch. The honest holders' shards would then match no one manifest, and the stripe would be lost once its proofs were pruned.

A holder now checks every certificate unless more than f holders offer the manifest. `PrunedOddVolumesTest.liarsCannotGiveHonestHoldersDifferentManifests` fails without that.
