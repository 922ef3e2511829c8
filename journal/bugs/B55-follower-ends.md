# B55: `follow` ended on the documented repair, and would have locked an HSM

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

Emptying both tables ended a running follower with 2 and "another network". With a wrong PIN it exited with 3, after which systemd would offer the PIN again and again.

## Cause

The follower made its row in `granary_feeds` only when it connected. Only the gateway told a locked key from an absent one.

## Fix

The follower makes its row again whenever it has lost its cursor. It exits with 77 for a wrong PIN, and its manual has systemd leave it stopped then.

## Cost

None.

## Tests

`FollowIT.aRunningFollowerFillsTablesThatWereEmptied` and `HsmGatewayIT.wrongPinEndsAFollowerWithTheSameCode`.

## Attempts to break it

The change was read, and nothing was found. Nothing more was run.
