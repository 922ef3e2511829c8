# B261: a flood of large JSON trees stalled `/ready` for 7 s

## How it showed

Three tokens sent bodies of 200,000 tokens of JSON on 192 connections, on a very busy machine. In one of three runs of `scripts/gateway-crowd`, `/ready` took up to 7.2 s. The heap was collected in full ten times in nine seconds.

## Cause

This is inferred from the collector's log. The budget of memory lets some twenty such trees be built at once. Each then lives long enough to be copied and promoted, and their threads keep the processors from the probe's.

## Fix

At most two bodies of more than 64 KiB are parsed as JSON at a time. The others wait their turn, within their `wait`.

## Cost

A large body can queue behind other callers' large bodies.

## Tests

None shows the stall, and **the flood has not been run again since the fix.** `scripts/gateway-crowd --only 'large trees'` is the case.
