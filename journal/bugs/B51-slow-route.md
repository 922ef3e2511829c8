# B51: another bank's slow gateway held up every bank file, and had payments expire

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

A route's owner gave true signatures after 12 s each. Another sender's file that took no route, with `wait=5`, was answered after a minute. With 3,073 routed payments, all expired before they were sent.

## Cause

The owner was asked, and the route's accounts were read, while the journal of files was locked. Each request to the owner had 15 s, and their sum had no limit.
`wait` also did not bound a series of reads, a request's body, or the wait for an earlier try with the same key.

## Fix

A file is decided in three steps. Under the lock, it reads what the journal says of its payments. Without the lock, it is routed and signed. Under the lock again, it is stored,
but only if the journal still says the same. Otherwise the signatures, which nobody has seen, are thrown away, and it begins again.

Every wait of a request takes its timeout from what is left of `wait`. The owners never get more than half of an id's window in all, also from the command line.
Requests that need an owner's signature may take half of their class's places, which the owners share as callers do. Files have eight places, where they had three.

## Cost

A file opens the journal once more. A large file by a route whose owner is merely slow needs a longer `wait`, and cannot be paid whole if its signatures take more than 120 s, or 150 s from the command line.
It then gets `signer-unavailable`, none of it is paid, and its message id stays unused. Three files, four bulks and 256 transfers can depend on one owner at a time.
A local HSM's signatures, and the writing of an answer to a slow reader, are not bounded by `wait`.

## Tests

`InterbankIT.aRoutesOwnerThatIsSlowHoldsUpNoOtherSendersFile` failed before. `twoFilesThatWaitTogetherForARoutesOwnerPayTheirCommonPaymentOnce` guards the second look at the journal.
`GatewaySharingTest` has the body and the earlier try. `scripts/gateway-crowd` floods a route whose owner never answers.

The fix was later switched off in parts. With the owner asked under the lock again, the first test still passed, since `wait` freed the lock. `anotherSendersFileIsPaidWhileARoutesOwnerIsBeingAsked` is new, and fails then.
The first test now also checks the routed file's own answer, and so fails if the owner's time is not taken from `wait`. Without the second look at the journal, the test of two files fails.

## Attempts to break it

No way to pay twice was found, by reading. The owner is shown bodies and never the payer's signature, so it cannot submit what was thrown away. Nothing is stored or sent before the last step, so a crash before it
leaves nothing. That step looks again at the message id, at every payment's earlier signing and at what was forgotten, and refuses a journal that has been restored meanwhile. A failure to sign is `same`, or exit code 3, and so never says that nothing was sent.
`InterbankIT` and `BankFilesIT` were run again. The sharing of places was broken twice: see [B310](B310-one-caller-holds-a-route.md) and [B311](B311-three-tokens-hold-every-place.md).
