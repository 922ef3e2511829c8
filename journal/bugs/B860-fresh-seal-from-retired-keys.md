# B860: retired keys could answer a new client before the handover

This was a hole in the design, found while building the client. No release had it.

The design let a client take an answer at once if its seal was under 30 s old, since the orderers vouch for a seal's time through its header.
A later amendment left the seals of epoch 0 without a header, so that old receipts stay valid. Five founding executors' keys and any old finalization
could then date a seal at will. A client that starts from genesis would have believed it, if the liar answered before an honest node sent the handover.

An answer now waits for [a sign that the epoch goes on](../epoch-verifiers.md#the-live-client). `ChangeOfEpochTest` has the case.
The same hole in the TypeScript client is [B2370](B2370-retired-executors-fooled-typescript.md).
