# B261: a flood of large JSON trees stalled `/ready` for 7 s

Found by a developer or a reviewer during the fixes. Which of them was not recorded.

## How it showed

Three tokens sent bodies of 200,000 tokens of JSON on 192 connections, on a very busy machine. In one of three runs of `scripts/gateway-crowd`, `/ready` took up to 7.2 s. The heap was collected in full ten times in nine seconds.

## Cause

This is inferred from the collector's log. The budget of memory lets some twenty such trees be built at once. Each then lives long enough to be copied and promoted, and their threads keep the processors from the probe's.

## Fix

At most two bodies of more than 64 KiB are parsed as JSON at a time. The others wait their turn, within their `wait`.

## Cost

A large body can queue behind other callers' large bodies.

## Tests

`LargeBodiesTest` counts the bodies that are being parsed, and fails without the turns. `scripts/gateway-crowd --only 'large trees'` is the case.

## Attempts to break it

The flood was run again. It caused no full collection, but `/ready` still took 5.8 s in one of two runs. The rest of the cause is [B312](B312-refusals-take-the-processors.md).

Trees of just under 64 KiB take no turn, so three tokens sent those on 768 connections. `/ready` took at most 1.2 s, and 3.6 s under the large trees. The whole run of `scripts/gateway-crowd` had one full collection.
