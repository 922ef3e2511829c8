# B2646: after `charter rekey --hsm`, the label `member` named the retired key

**Fixed.** Found by reading the code, by a model, and then shown with SoftHSM.

**Cause.** A key is labelled after its file, so the new one stays `member.next`. Whoever replaced a lost file with `key attach` and `object=member` got the retired key, which the nodes refuse.
The same holds for any key that was ever replaced, such as an account's: a label says what a key was made for, and not whether it still serves.

**A first fix was undone** (430f772b). It labelled the new key `member` too, so that `key attach` asked for an id. An officer's key with that label and no id then stopped signing as soon as `charter rekey --hsm` had run.
Changing labels in `--finish` would alter keys that officers have made, in a step that cannot be atomic with the file's.

**Fix.** No label is trusted, and none is changed. `key attach` takes the key's public half, or an id, and otherwise lists the token's keys. It writes the id into the file if the key has one.
A file without an id finds its key by the public half that it holds. PKCS#11 does not tie the two halves together, so where several private halves share the id or the label, each signs a test message until one verifies.

**Cost.** `key attach` with a label alone no longer works. A file without an id reads the token's public halves once in each session.

**Tests.** `HsmKeysIT.aMembersLabelNeverStandsForItsOldKeyAlone` was the known bug's test, and now also attaches the right key. `keysThatShareALabelAreToldApartByTheirPublicHalves` covers files that have only a label, for keys with their own ids, one id, or none.
