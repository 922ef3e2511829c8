# B2012: one member could hide a pending charter from `status`

Found by independent testing of lying members, by a model. Fixed.

The member gave half the nodes a charter with one more signature. `status` showed only what most nodes reported alike, signers included, and so showed nothing.

`status` now shows the pending charter of its own verified directory, on no node's word. For others it counts the charter and each signer apart.
`charter submit` had the same mistake, and now takes the most frequent reason before the most frequent words.

Test: `EpochChangeTest`. It failed with the old way of counting put back.
