# B3357: the same manifests lost on every holder strand a pruned volume

**Open.** Found by independent testing of the operator's tools, by a model. It needs more faults than the limits allow, but no liar. One bit was flipped in one pruned volume's manifests on all four holders. Every pack was sound, yet the holders stayed `refilling`, and `audit` exited with 3. One sound copy of the file is enough to mend the rest.

**Cause.** `StripeRead` decodes shards only under a manifest that somebody offers. With none, `StripeRebuilder` asks for pieces with their paths, which pruning has deleted.

**No fix has been tried.** A reader could ask for bare shards, and decode subsets until the blocks' hashes and the batches' roots hold. That ends at once without liars. Giving manifests to every ledger, which is the plan for [B2630](B2630-lost-proof-files-beside-liars.md), would not cover this.

**Test.** `LostManifestsTest`, which is marked. Its control spares one holder.
