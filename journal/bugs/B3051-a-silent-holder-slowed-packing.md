# B3051: a silent holder made packing fall behind

**Fixed** before any release. Found by the simulator's seed 50020186, with four holders and volumes of four blocks. Nothing was lost.

In a ledger that prunes, a holder reads a stripe from its peers' packs, and fetches pieces only once it doubts that the packs have it. If just a few peers had packed the volume and another was silent, that took three timeouts,
or 1.1 s for each volume. Volumes closed every 0.4 s, and the newest go first, so the older ones were never packed. A standard volume takes 14 minutes to fill.

A reader now doubts as soon as n − 2f holders say that they lack the manifest. With f silent, either that happens or more than f offer it.
The fix changes the seed's story, so the seed shows nothing. `ManifestsTest.aSilentHolderDoesNotMakePackingFallBehind` fails without it.
