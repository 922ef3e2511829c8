# B2802: one crowded voter let a leader hide a large block

Found by a test of the fix of [B2800](B2800-a-large-block-could-still-be-hidden.md), before its release. It cost time only.

A voter passed on its piece only if it would have coded the block itself, which it does not on a crowded machine or short links. A leader that chose exactly f + 1 honest voters, one of them such a node, left its victims one piece short.
The other voters had passed on pieces, and so did not relay the parent. Two honest turns then failed.

A voter now also passes on its piece once it has seen another orderer's. If no honest voter codes, all relay the parent whole, as before. So one orderer can make the others send pieces of every large block, which costs about as much as sending all votes to all.
`CodedProposalsTest.norCanItByChoosingAVoterWhoseMachineIsCrowded` failed before.
