# B491: a stranger could lock out pages that had a good token, and probes of `/ready/`

Found by a reviewer who was trying to break an earlier fix.

## How it showed

By reading the fix of [B326](B326-ready-is-late-beside-strangers.md), and then in a test. With 800 connections of a stranger at the same address, as all are behind a proxy, a browser's preflight got 429.
A page in `origins` could then send no request with its token. A probe of `/ready/`, which is the same route as `/ready`, got 429 too. That broke P63.

## Cause

That fix queues every request that shows no token, and a preflight never shows one. It knew a probe by one spelling of its path.

## Fix

The preflight of an origin in `origins` takes no turn, and nor does `/ready/`. Their connections are still closed after 16 answers.

## Cost

A stranger can name such an origin, and have these empty answers as fast as it can connect, as it can have probes.

## Tests

`StrangersTest.strangersCannotHaveAPreflightOrAProbeRefused` failed before, in both cases. `aConnectionGetsOnlyAFewPreflights` has the limit that stays.
