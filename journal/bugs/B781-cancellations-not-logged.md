# B781: the cancellation of a bank file was in no log of signatures

Found by comparing P62 with the access log after one request to each new route.

## How it showed

`DELETE` of a `MsgId` or an `EndToEndId` signed with the member's key, and ended that id for good, but left no line in `access/signatures`.
After a kill, nothing said which caller had done it. Cancellations of keys and runs had their lines.

## Cause

`FileEnquiry` told its `Mandate` that it was sending, but not what it had signed.

## Fix

Both cancellations sign through one method, which does both.

## Cost

One sync for each cancellation.

## Tests

`BankFileEnquiriesIT.eachCancellationIsInTheLogOfSignatures`.
