# B3161: a client on a crowded machine stays with a lying disperser

**Open.** Found on real processes by independent testing. No answer was wrong.

## How it showed

At 31/60/13 on saturated cores, beside a third of liars in each layer, one honest member waited 10 to 13 s for nearly every transfer, for six minutes. Its disperser lied.
A second run had the client's counters. The member waited 14 to 22 s, and one of its processes copied only 3 of about 100 transfers into its own lane.

## Cause

While the client's machine is crowded and blocks come late, the client takes the ledger to be short of processors. Its reach then moves at a quarter of the ledger's speed, or less.
Each promised parcel is copied only when the reach passes it, so a steady stream of parcels falls ever further behind, up to a batch's lifetime of 30 s.
A caller that gives up sooner takes its parcel away before any copy is made. The disperser is then never blamed, and the retry goes to it again.

## What to do

Run clients on a machine whose processors are under 85% busy. Where that cannot be, give calls a timeout of over 30 s.

## A possible fix

Once a disperser has failed a parcel and delivered nothing since, its other late parcels could be copied at once. Parcels that callers give up should count as failures too.
Neither was tried. The patience exists because needless copies [collapse a ledger on one crowded machine](../reserved-shortcuts.md), so a fix must be measured there.

## Tests

In `CrowdedClientTest`, with five transfers a second for 30 s, a client that is not crowded waits at most 1.4 s. A crowded one has 29 saved in 30 s, after up to 24 s, and none if its callers give up after 2 s.
