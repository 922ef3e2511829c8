# B3380: the same `pain.001` was paid twice, under two readings of its ids

**Fixed** before any release. Found by independent testing of the fixes to tokens and files, by a model. A file had an umlaut in its ids, and a header whose charset was not the declared one. It paid again when it was repeated after the upgrade from 0.5.0, or given to `pay`.

**Cause.** The first fix of [B3221](B3221-a-files-charset-was-ignored.md) let the header choose the text, and payment keys are made from the decoded ids. That fix's entry guessed that a repeat would get `DU01`, which holds only for an ASCII `MsgId`.

**Fix.** The same bytes have one reading, which is the one that 0.5.0 gave them. The header can only have a file refused.

**Tests.** The two of B3221.
