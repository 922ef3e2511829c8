# B3361: `verify` called a true statement false when it lacked a handover

Found by independent testing of the clients and connectors, by a model.

## How it showed

After a charter, a statement that was fetched with `?handovers=false` got "NOT genuine" and exit code 1, as JSON and as CSV.

## Cause

`StatementVerifier` turned every fault of a seal into `BAD_PROOF`. And [the earlier fix](B2204-a-short-receipt-called-forged.md) knew a missing handover only by the text of the reason, to which a CSV's check adds advice.
Evidence of an unknown epoch, and a list of handovers with a gap, were called false too.

## Fix

The verifier passes the seal's fault on. `Verdict.orThrow` throws `MissingHandoverException` for that fault, and every kind of file then gets a third verdict, `FileVerdict.LacksHandover`.
A `--handovers` file that begins too late gives 3 as well. TypeScript's verdict has `lacksHandover`, and the console says "Not checked".

## Cost

A Java program that switches over `FileVerdict` needs a third case. A forgery that names an unknown epoch gets 3, as before for receipts.

## Tests

`EpochFilesTest.noTrueFileIsCalledFalseWhicheverHandoversItAndItsReaderLack`, `ProofFilesTest.evidenceOfAnEpochThatTheReaderLacksIsNotCalledFalse` and `epochs.test.ts`.
`ProofFilesTest`'s case that changes each character of a file was at first made to accept the third verdict too. A second reader showed that this was needless, and it is as strict as before again.
