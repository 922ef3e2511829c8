# B2033: a replica with a slow clock answered a settled key with `corrected`

Fixed. Found by independent testing of the gateway, and of a recorded history, by a model. It broke P50 and P52.

## How it showed

A transfer with its own `id` settled. Its retry, at a replica whose clock was 15 s slow, got `bad-request` and the advice to use a draft, which would have paid again.

## Cause

The id was judged by the local clock while the body was parsed. The route took every failure of parsing as one that all gateways would share.

## Fix

Parsing reads no clock. The id is judged when an unused key is about to be signed, and is early only if the ledger's time and the local clock both say so. The ledger's time alone was rejected, since a view is old after a halt. The mistake then needs [its proof](B2032-half-paid-bulk-called-corrected.md) like any other.

## Cost

An id that lies ahead takes a block to report.

## Tests

`UnpaidAnswersIT.aKeyIsLookedUpBeforeAnyClockJudgesItsRequest` failed without the fix.
