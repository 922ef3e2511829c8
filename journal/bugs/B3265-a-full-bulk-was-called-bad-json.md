# B3265: a bulk of 8,000 liens was called malformed JSON

**Fixed.** Found by independent testing from the guides and at the limits, by a model.

**Cause.** The parser stopped at 200,000 tokens, which was chosen for transfers. A hold takes up to 25, and a bulk of clearings could use under a fifth of its 4 MiB. The error did not name the limit.

**Fix.** The limit follows from the longest body and the densest content that can fill it, which is clearings' positions. A request is charged for the tokens that its body can have, which one pass over its bytes bounds. Denser junk gets `too-large`, with the limit.

**Cost.** The densest bulk is charged 84 MiB for its tree, where every large body was charged 16. A bulk of 10,000 transfers is charged less than before.

**Test.** `LargestBodiesTest`.
