# B2991: an orderer was ready on answers that it could not verify

Found by `BadReleaseTest`, when other changes shifted its timing so that one orderer was a block behind at the restart.

A starting orderer counted a peer's answer even if it rejected the certificates in it. That is harmless when the peer lies. But on a release that rejects every signature, the orderer said that it was `ready` below the tip, until its scrubber stopped it.

Such an answer no longer counts towards the quorum of a node that has lost nothing. A node that has lost its votes still counts it, so that case remains, on such a release only.
`RollbackCheckTest.answersWhoseCertificatesDoNotVerifyDoNotMakeARestartedNodeReady` failed before.
