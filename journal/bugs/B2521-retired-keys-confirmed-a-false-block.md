# B2521: retired keys could stop an executor for good, by confirming a false block

**Fixed.** Found by reading the code, by a model, and then shown in the simulator. It takes stolen keys, which the promises exclude.

An executor was cut off while f + 1 others were replaced. Their old keys echoed and attested an invented header, a million blocks ahead. The log jumped there, and stored that as confirmed. With the handover, the node halted or stayed `catching-up`.

**Cause.** An ended epoch's word outranked the handover. It was also taken for blocks of later epochs, in which those keys have no say.

**Fix.** An echo counts only for a block on which the present epoch votes. A log that has jumped over the opening block, to one of an ended epoch, restarts from the opening block. A jump that still waits is dropped. Any halt of a running ledger now ends with the epoch, as in [B2471](B2471-outvoted-by-retired-keys.md).

**What remains.** By reading, such keys can also supply the invented blocks. An executor that has stored those as confirmed cannot tell them from saved ones, so it halts and must be wiped.

**Test.** `FalseHistoryTest.anExecutorToWhichRetiredKeysConfirmedAFalseBlockGoesOnOnceItHasTheHandover`. Its three cases with a million blocks were run without the fix, and failed.
