# B2646: after `charter rekey --hsm`, the label `member` named the retired key

**Fixed.** Found by reading the code, by a model, and then shown with SoftHSM.

**Cause.** A key was labelled after its file, so the new one stayed `member.next`. Whoever replaced a lost file with `key attach` and `object=member` got the retired key.
The attempt showed a second fault. A file that was attached by its label stopped signing once another key had that label, as after a second change of key.

**Fix.** The new key is labelled `member` too, so `key attach` asks for an id until the retired key is deleted. A file that has only a label picks its key by the public half that it holds, which costs one more search in each session.
Changing labels in `--finish` was not chosen: it would alter keys that officers have made, in a step that cannot be atomic with the file's. A key that an earlier release labelled `member.next` keeps that label.

**Tests.** `HsmKeysIT.aMembersLabelNeverStandsForItsOldKeyAlone` and `keyThatWasAttachedByItsLabelStillSignsOnceOthersShareThat` both failed without the fix.
