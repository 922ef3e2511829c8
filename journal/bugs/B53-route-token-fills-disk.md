# B53: a route's token could fill the disk that the journal is on

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

A token for a route had 128 bodies signed in each request, and sent none of them. The log of signatures, which is never cut, grew by 140 GB a day.

## Cause

A route's signature cost its caller nothing. No caller's use of the disk was counted at all.

## Fix

`RouteAllowances` gives each token 960 KiB of lines, made up again every five minutes. The gateway watches one payment of each line, drawn in secret, and pays the line back twice if that runs.
A body that is shown again, or has run already, earns nothing. So a bank that pays has no rate, and one that does not can add 280 MB a day. A plain rate would have had to be either
too low for a busy route or too high for the disk.

A route's lines have 16 digits of each hash, so that the largest file fits in the allowance. Requests of more than 1,024 payments take turns at an owner, or two could use it up with neither whole.

`DiskReserve` is the last guard, for every kind of signature. Once less than 2 GiB is free, nothing is signed for a caller that has had more stored since the start than is left.

Either refusal is `over-quota`, and comes before anything is logged or signed. No line is ever dropped.

## Cost

One look-up of an outcome for each request to sign. A payer that abandons two of the largest files in a row, or whose own callers keep doing so, waits up to five minutes for that route.
A request that needs more than about 3,000 signatures, because its payers have different keys, must wait until earlier payments have earned them. Both counts begin anew when the gateway starts.

## Tests

`InterbankIT.aTokenForARouteCannotFillItsOwnersDiskWithPaymentsThatItNeverMakes` failed before. `aBankThatMakesItsPaymentsHasMoreSignedThanItsAllowance` pays two of the largest files in a row.
`RouteAllowancesTest` and `DiskReserveTest` have the rules. No real disk was filled.

The fix was later switched off in parts. Without the allowance, the first test and all of `RouteAllowancesTest` fail. No test showed that the gateway asks its `DiskReserve`, so `RequestAdmissionTest` is new, and fails if it does not.

## Attempts to break it

A disk that tells no size stopped all signing, which is [B313](B313-disk-of-unknown-size.md). On a small disk an honest caller is refused only once it has been charged as much as is left, so after about half of what was free.
That stays, since such a caller cannot be told from one that is filling the disk.
