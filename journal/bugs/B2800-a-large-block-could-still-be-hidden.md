# B2800: a leader could still keep a large notarized block from the next leaders

Found by a test of [coded proposals](../coded-proposals.md) before their release. It cost time only.

A leader first sent its victims a badly signed or rival proposal, and then sent the large block whole to the rest. The victims ignored the pieces that the voters passed on, and the voters, having passed on pieces, did not relay the parent. Two honest turns then failed.

The same kind had a second case. The leader's signature was coded with the block, so a leader that gave each voter another signature made their pieces differ.

An orderer now keeps every block that pieces rebuild, whatever the leader told it. Only the block is coded, and the vote travels beside each piece.
`CodedProposalsTest.leaderCannotKeepALargeNotarizedBlockFromTheOthers` fails with the planted bug `rebuilt-block-dropped`, and `votersCutTheSamePiecesWhicheverSignatureTheLeaderGaveThem` covers the second case.
