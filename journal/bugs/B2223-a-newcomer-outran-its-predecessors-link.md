# B2223: a storage newcomer rebuilt pieces that it could have copied

Found when two cases of `PieceHandoverTest` began to fail, after other fixes had changed what their seed does.

A newcomer copied a piece only if the link to its predecessor was up when that repair began. Links open as each node hears of the charter, so a newcomer that heard the orderers first rebuilt its first pieces, at twenty times the cost.
We inferred that from the code and from the fix, and did not trace the run. Nothing was lost.

The predecessor's link now gets one timeout to open. If that node is dead, the refill begins a second later, or five on a crowded machine.

Test: `PieceHandoverTest`, which is unchanged.
