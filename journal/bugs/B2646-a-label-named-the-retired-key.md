# B2646: after `charter rekey --hsm`, the label `member` names the retired key

**Open.** Found by reading the code, by a model, and then shown with SoftHSM.

**Cause.** A key is labelled after its file, so the new one stays `member.next`. Whoever replaces a lost file with `key attach` and `object=member` gets the retired key, which the nodes refuse.

**The fix was undone.** It labelled the new key `member` too, so that `key attach` asked for an id. Independent testing showed that this was worse than the bug.
An officer's key with that label and no id stopped signing as soon as `charter rekey --hsm` had run. Earlier releases could not sign with any file that had only the label.

Picking the key by a trial signature would mend the first of those, but not the second. Changing labels in `--finish` would alter keys that officers have made, in a step that cannot be atomic with the file's. Neither was written.

**What is fixed.** A file that was attached by its label stopped signing once another key had that label. It now picks its key by the public half, if both halves have an id. That costs one more search in each session.

**Tests.** `HsmKeysIT.aMembersLabelNeverStandsForItsOldKeyAlone` is marked as a known bug. `keyThatWasAttachedByItsLabelStillSignsOnceOthersShareThat` failed without the part that is fixed.
