# B37. A partly suspended lane stranded its member

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

A member's lane was suspended. A third of the holders restarted and forgot that, and a third were down. One late receipt took the client off the shortcut, and its next transfer expired after five minutes beside a healthy disperser.

## Cause

The lane lacked a quorum, so every parcel in it was late, and each late parcel kept the client off the shortcut for another 30 s. The only other way back needed more than f holders to report the suspension, and only f did.

## Fix

The rule of [B36](B36-crowded-lane.md): the disperser gets a trial every 10 s while parcels are late in the own lane, whatever the holders say. More than f reports still send the client back at once, and f do not.

## Cost

See B36.

## Tests

`PartlySuspendedLaneTest`, the original case, was expected to fail and now passes. `SuspendedLaneTest` passes unchanged.

## Attempts to break it

Only by reading, as for B36. Nothing was found.
