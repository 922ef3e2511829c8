# B2206: a lying leader kept orderers from ever pruning their pending blocks

Found by independent testing of lying nodes, by a model. Fixed.

An opening block is filed under its parent's view, and was stored before anything had checked that. Over 64 of them with views near 2⁵⁹ filled the part of the table that is in memory, and nothing older was deleted again.

A proposal whose parent's view is not below its own is now refused before it is stored. That costs nothing.
An orderer that was attacked under an earlier release keeps those blocks until its disk is emptied.

A stored header beyond the range of [B2001](B2001-a-view-that-no-vote-can-have.md) at first made an upgraded orderer call its data unreadable, and exit with 65. An independent check of the fixes, by a model, halted a ledger that way.
Such a block can never become final, so it is now left out when the table is opened, and deleted by pruning. Its key must hold the header's digest: any other row that cannot be decoded still stops the node.
Deleting it before the table is read would not do, since a read need not see a write at once. `StoredPendingBlockTest` covers both kinds of row, and its first case fails without this.

Test: `OpeningBlockTest.oneThatNamesAParentOfAFarViewIsNotKept`, which fails without the fix.

Testing this showed a delay with another cause. An orderer that lacked a proposal's parent asked the parent's voters, which put off its request to the leader by two message delays.
A case of `SimplexPitfallsTest` had passed with a millisecond to spare, and now failed. The leader is now asked together with the voters, and the test is unchanged.
