# B2063: an executor that lost a file during a replay exited, and again at every start

Found by independent testing of execution, by a model.

## How it showed

An executor was replaying for its index when that volume's file of results was deleted. It exited with 70 and a `LostRowsException`.

## Cause

The lost file became a gap. The replay filled the gap's upper part, and the history at the new top lay in the lost file. State sync read that as indispensable.

## Fix

A gap whose top cannot be read grows to the end of its volume, whose history stays in the database. Having the replay store that history was rejected, since it would not cure a disk that already has such a gap.

If any other reader fails to expect a lost file, the host now logs that and starts the node over, and does not exit. No such reader is known.

## Cost

The rest of one volume is fetched twice.

## Test

`ClosedHistoryTest.aFileOfResultsThatIsLostUnderAReplayIsRepaired`.
