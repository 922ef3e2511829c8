# B2560: damaged proof files strand a volume whose pieces are intact

**Open.** It is fixed for the case that was found, and not if one more holder is hit. Found on real processes by independent testing, by a model. Both cases are beyond the fault limits.

**How it showed.** One byte was flipped in the same volume's proof file on three of four holders. They still lacked the volume after 130 s, and `audit` exited with 3.

**Cause.** A holder found its pieces only through the proof file, and a repair needed k peers' pieces with their paths: 2 of 4, or 20 of 60. A path can be computed again only from the whole batch.

**Fix.** A build reads its old pack by the blocks' layout. If `StripeFetcher` is about to give up a batch and is one piece short, it adds the holder's own. The result is kept only if it has the root that the chain names. A failure blames nobody.
No format or message changes, and nothing unproven is stored or served. It costs one more read of a damaged stripe, and such a repair first waits for four timeouts. If the peer is away then, the next try comes when the build gives way to another volume.

**What is left.** That gains exactly one holder. A batch needs k − 1 sound paths, so it is still stranded if all 4 holders lose the same part of a proof file, or 42 of 60. That figure is by reasoning. These were weighed by reading, and not written:

| Way | Why not |
|---|---|
| Answer `StripeRequest` with pieces that have no path | A request names no block, so a holder knows the layout only while it builds that stripe, and k holders must do so at once. Paths are also how a liar is found: released holders would blame honest peers, and one liar could spoil every try |
| Ask for whole shards | It is a new message, and 20 true shards cannot be told from false ones without a certificate of the packs |

Nothing is lost while the packs are kept, since a tool could decode k of them and check the roots. No such tool exists.

**Tests.** `LostProofsTest`. Three damaged holders fail without the fix, and four are expected to fail. A false piece in a pack with sound checksums is not kept. The finder's case is now repaired on real processes, and its audit passes.

**Wrong guesses.** The test first passed without the fix. It did so with no restart, and with one just after the damage. Probably the holders' caches served the pieces in the first case, and the databases had them back in the second.
