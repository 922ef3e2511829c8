# B96: the gateway's description forbade a batch from a member's own lane

Found by a run of the test suite.

## How it showed

On a busy machine `GatewayIT.theConsolesRoutesRetraceATransfer…` failed once, because a block's `disperser` did not match its pattern in `openapi.json`.

## Cause

A client whose receipt is late disperses the batch itself, and the block then names `member:N`. The description allowed only the names of nodes.

## Fix

The description allows a storage node or a member.

## Cost

None.

## Tests

`GatewayTest.theDescriptionAllowsABatchFromAMembersOwnLane`.

## Attempts to break it

The change was read, and nothing was found. Nothing more was run.
