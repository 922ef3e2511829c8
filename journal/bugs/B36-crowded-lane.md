# B36. One restart of a disperser stopped a member with many processes

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

A member sent 80 transfers a second from 16 processes, and its disperser was down for one second. Three minutes later, with every node ready, 262 of 2,400 transfers were saved.

## Cause

All the processes entered the member's own lane, and cut more thin batches than the holders allow. Each holder took a different subset, so few batches reached a quorum.
The client returned to its disperser only once nothing had been late for 30 s. So the way back from the own lane depended on that lane's working. [B37](B37-partly-suspended-lane.md) has the same cause.

## Fix

`ShortcutChoice` decides by the client's own clock and receipts alone. While parcels are late in the own lane, the disperser gets a trial every 10 s: it is handed the newest open parcel, and all new ones until one of those is late.
Once a parcel that the disperser had is saved, the older ones that are still late in the lane are handed to it too, each at most once in 10 s.

Handing over every late parcel would be simpler, but a ledger that is only slow would then be sent all its load twice, or more often. A first version compared the times of handing over in place of the parcels' order.
An old parcel that was saved through the lane then counted as having overtaken all the others, and a slow ledger got 2.1 copies of each transfer.

## Cost

A member whose lane fails still waits up to about 13 s. Each trial that fails costs one deadline's parcels that deadline and a second copy: with waits of 15 s, there were 1.11 copies of each transfer.
The crowding itself, which matters while the disperser stays down, is [B221](B221-crowded-lane-without-disperser.md).

## Tests

`CrowdedLaneTest`, the original case, was expected to fail and now passes. It also passed in one run with 64 processes, the most that a member may connect.
`WayBackTest` has a lane that fails silently, with a full send window, with callers that give up early, with a disperser that fails its trials, and with an executor that hides results. It also has a lane that is only slow.

## Attempts to break it

Only by reading `ShortcutChoice` and `LaneShare`, which found nothing. Trials depend on no report, and a share needs more than f holders and lapses by itself.

Later, in the simulator, with the disperser down and three more of twelve holders lying: see [B221](B221-crowded-lane-without-disperser.md). Nothing was found.
