# B2560: damaged proof files strand a volume whose pieces are intact

**Fixed.** [B2630](B2630-lost-proof-files-beside-liars.md) is what is left beside liars. Found on real processes by independent testing, by a model. The case is beyond the fault limits.

**How it showed.** One byte was flipped in the same volume's proof file on three of four holders. They still lacked the volume after 130 s, and `audit` exited with 3.

**Cause.** A holder found its pieces only through the proof file, and a repair needed k peers' pieces with their paths: 2 of 4, or 20 of 60. A path can be computed again only from the whole batch.

**Fix.** A piece lies at the same offset in every seat's pack, and the blocks give that offset. So a holder that has its piece without the path names the place in a `StripeRequest`, and a peer that cannot prove its piece sends what its pack has there.
`UnprovenFetcher` decodes k of the pieces, drawn anew for each try, and keeps the result only if it has the root that the chain names. All n pieces give the paths without decoding, which serves for a wrongly coded batch.
A failure blames nobody, and nothing unproven is stored. It runs beside the single fetch of a certified batch, until either succeeds. A holder that has lost its pack too waits until k others have mended theirs.

**Cost.** The request has a new field, which needs no new version: `936464d3` skips it and answers as before, and is never sent a piece without a path. Until k − 1 peers are upgraded or have their proofs, the bug remains.
The field makes a peer open one file and read at most 512 KiB, within the rates of repair. Such a repair first waits for the bulk fetch's four timeouts, and then asks for each batch alone. A volume of full size was not timed.

| Way | Result |
|---|---|
| Add only the holder's own piece when the bulk fetch gives up | It was the first fix. It gained exactly one holder, and did not try again if the peer was away. It is deleted |
| Let the peer find the piece by the blocks | Not written. It knows the layout only while it builds that stripe, so k holders would have to do so at once |
| A new message | Not written. A released node takes an unknown kind for a malformed frame |

**Tests.** `LostProofsTest` and `LostProofsOfBadCodingTest`, which fail without the fix. On real processes all four holders had six volumes' proof files flipped, cut or deleted, or three of them did, and two packs were deleted too.
Each file came back byte for byte, and the audit passed. So it did with one holder of `936464d3`, which mended its own files after the others.

**Wrong guesses.** The test first passed without the fix. It did so with no restart, and with one just after the damage. Probably the holders' caches served the pieces in the first case, and the databases had them back in the second.
A holder that was given another's pack seemed stuck after 85 s. It keeps a wrong file on purpose, and its status says so. Once that was moved away, both files were back in 2 s.
While its proof file is missing too, the status at times omits that advice, as in one of four runs. By reading, each report of the missing file clears the verdict until the next build looks again.
