# B2201: one empty message from a newcomer made every storage node exit

Found by independent testing of lying nodes, by a model. Fixed.

A pending charter added a fifth orderer or executor to a network with four storage nodes. That newcomer sent `Repairing`. Holders took it from a newcomer of any layer, and used its seat's number as an index into an array of storage's size.

Links now carry that message only between storage nodes, whose number of seats never changes. It costs nothing.

The test of [B2001](B2001-a-view-that-no-vote-can-have.md) had newcomers as senders, but only of seats that every layer had.
`ExtremeMessagesTest.soDoNewcomersOfSeatsThatNoCommitteeHasYet` now sends every kind of message from seats beyond those, before and after they are taken. It fails without the fix.
