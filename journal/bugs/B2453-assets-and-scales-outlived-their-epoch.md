# B2453: an account's asset and an asset's scale outlived the seal that proved them

**Fixed.** Found by reading the code after B2450, by a model. It was not shown on real processes.

## Cause

The gateway and `follow` cached both for good, since neither ever changes. But an asset that a forced recovery gives up can be defined again with another scale, and retired keys can forge one. Amounts would then be read in the wrong scale.

## Fix

These caches last for one epoch. After a charter they refill, as after a restart.

## Test

`EpochCacheTest` covers the rule, and passed with the gateway's caches as they were. `AssetScaleCacheIT` failed then: after a handover, neither was proven again. No test covers `follow`'s caches.
