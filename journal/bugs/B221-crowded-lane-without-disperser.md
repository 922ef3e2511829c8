# B221. A member with many processes got almost nothing saved while its disperser was down

Found by a developer, while fixing another bug.

## How it showed

This was found while fixing [B36](B36-crowded-lane.md). A member sent 80 transfers a second from 16 processes, and its disperser stayed down. After 40 s, 37 of 800 were saved. So one storage node could stop that member.

## Cause

Each process cut up to five thin batches a second, and the holders take twelve for the whole lane. Each holder took a different subset, so few batches reached a quorum, and the rest kept the lane's 64 places until they expired.
The processes do not know of each other, and lateness alone does not tell a crowded lane from a slow ledger.

## Fix

A holder counts the member's open connections that have lately sent it a piece. While there are more than two, it answers each piece with that number, in the new message `LaneShared`.
A client takes the highest number that more than f holders report, and cuts thin batches so much less often that all the processes together cut ten a second. Full batches are not held back.

## Cost

The protocol has a new message, which an older client would take for a fault. In its own lane, a member with n busy processes waits up to about n ticks for each cut, even if they send so little that they would have fitted: 1.6 s with 16, and 6.4 s with 64,
give or take a quarter. One or two processes get no report, and lose nothing. A crowd's first batches are cut before any report has come, and may be deferred.

## Tests

`CrowdedLaneTest.aMembersProcessesShareItsLaneWhileItsDisperserStaysDown` fails without the fix with 16 processes. With it, all 800 are saved with 16 and with 64, as they were in one run with 3 and with 6.
`LaneShareTest` shows that twenty holders cannot slow a client, and that reports lapse. Nothing was run on real processes.

## Attempts to break it

By reading, and by checking in the simulator that `Direction` lets `LaneShared` from a holder reach a client. A holder counts each member's connections apart, so no member can slow another. Nothing was found, and nothing was run on real processes.

Later, in the simulator, the disperser was down and three more of twelve holders acknowledged nothing and reported 1 or 64 processes. All 3,200 transfers of 16 processes were saved within 2.7 s.
Processes that each send one transfer and end, as commands do, never use a report. With 8, 32 and 60 of them at a time for 90 s, all transfers were saved, at up to the lane's 13 batches a second. The longest waits were 0.9, 9.6 and 26 s.
