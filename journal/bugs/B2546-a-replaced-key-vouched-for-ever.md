# B2546: TypeScript believed a replaced member's key for ever

**Fixed.** Found on real processes by independent testing, by a model. It broke P48 and P100.

A lying gateway had only a member's key, which a charter had long since replaced. It hid the handover, and vouched that a paid key was cancelled. `keyOutcome` said so, and its caller would have paid again.
The same key could tie a key to any old receipt. A voucher has no date, and was compared only with the newest epoch that the client happened to know.

An answer that rests on a voucher now needs a fresh receipt, or a header from `/v1/tip` that the orderers finalized in the last 30 s. If that is of a later epoch, the client fetches the handovers and checks the voucher again.
A fresh read would do too, but would cost the executors a round. The Java client takes no vouchers: it reads the member's log.

It costs one request at most every 15 s, and such an answer is `unknown` while ordering stands still. A replaced key can still vouch for 30 s after its epoch's end.

Test: "a voucher counts only if its epoch went on until lately", in `test/payers-member.test.ts`, failed without the fix.
