# B665: a holder that one fetch had caught was not replaced in the others

Found by a tester of earlier fixes, who searched for attacks on the bound in the simulator.

## How it showed

```sh
./granary sim --load 15000 --links 40:500 --sites 3 --loss 0.1 --duration 6 --drain 8 --weight 8 --seed 41410 --faults scripts/faults/searched-flood-and-corrupt.csv
```

An honest member waited 4.45 s, and [the bound](../../docs/bounded-wait.md) allows 4.22. Every transfer was saved. Eleven other seeds and the search's own gave 3.25 to 4.14 s.

## Cause

Nothing became final from 0.77 s to 3.09 s, and then the executors had nine blocks to fetch at once. [B666](B666-a-backlog-behind-silent-holders.md) explains that, and says which honest messages took longer than δ.
At 3.12 s twenty holders began to serve corrupt pieces.

`PieceFetcher` asks one more holder for each that fails it, unless that one is suspect, because suspects are not counted on. But it looked whether the holder was suspect when the answer came,
and not when it was asked. So a liar was replaced only in the first fetch that caught it. The executor that we traced had over a hundred fetches open, and most of them sat out a timeout of 0.33 to 0.41 s.

## Fix

Each fetch remembers which holders it counted on when it asked them, and replaces each of those that fails it.

## Cost

No message or format changed. Replacements are asked for sooner, and the traced run delivered fewer pieces in all.

## Tests

`FetchingTest.aHolderThatFailsManyFetchesAtOnceIsReplacedInEachWithoutATimeout` fails without the fix. The run above now gives 4.12 s. Its backlog becomes final in the same millisecond as before, and the first block of it runs 0.16 s sooner.

## Attempts to break it

Holders that fall silent give the fetcher nothing to react to, and the same attack then takes 4.41 s. That is [B666](B666-a-backlog-behind-silent-holders.md), which is open.

A tester then ran three lies of a storage node on real processes, and payments resumed within a second of each. A stall that this tester saw came of two faults among four nodes, and 169ed080 has it too.
