# What the fixes of 0.4.0 cost

`936464d3` and `bc8288d8` ran by turns, three times each, on a machine of 32 cores that did nothing else. Every transfer was saved with no violation, and every entry and balance that was read was right.

```sh
./granary bench --size full --keyed --rate 15000 --warmup 55 --duration 30
scripts/measure-payers singles reads --granary CHECKOUT/granary --load 1x1 --load 256x1 --load 256x100 --warmup 10 --seconds 4
```

| Median of three, and range | `936464d3` | `bc8288d8` |
|---|---:|---:|
| At 15,000 a second on 31/60/13: median wait, ms | 272 (168 to 299) | 181 (165 to 221) |
| Worst member's p99, ms | 482 (302 to 682) | 429 (262 to 517) |
| Reads' p99, ms | 26 (20 to 104) | 60 (35 to 98) |
| Executors' cores | 9.0 (8.7 to 9.3) | 9.3 (9.1 to 9.9) |
| A gateway on 4/4/4: one caller's median wait, ms | 43 (40 to 47) | 42 (37 to 46) |
| Payments a second, singly from 256 callers | 2,335 (2,273 to 2,346) | 2,332 (2,196 to 2,409) |
| In bulks of 100 | 30,825 (29,223 to 31,049) | 31,208 (29,294 to 33,864) |
| The gateway's time for each of those, µs | 107 (103 to 138) | 122 (121 to 125) |
| Reads a second, from 16 callers | 8,012 (7,986 to 8,066) | **7,469 (7,221 to 7,536)** |

Only the gateway's reads differ by more than the spread. They are 7% slower, probably for [the round that each now begins with](bugs/B2040-reads-missed-saved-payments.md). The waits of transfers are no gain: the ranges overlap, and the host withheld processors in the earlier commit's first run.

## On a host that withheld processors

The same comparison had been made with `0bf96ffd`, on a noisy host. The later commit did worse there, and three runs cannot tell whether it really suffers more from starvation.

| Runs, in order | `936464d3` | `0bf96ffd` |
|---|---|---|
| Processor time withheld, s | 3,938; 502; 84 | 716; 258; 86 |
| Median wait, s | 39.4; 1.38; 0.26 | 2.91; 1.36; 0.33 |
| Worst member's p99, s | 72.4; 3.81; 0.72 | 17.1; 9.21; **2.88** |
| Payments a second in bulks | 23,940; 29,154; 29,971 | 25,609; 27,650; 27,204 |
| Reads a second | 7,926; 7,448; 8,068 | **4,903; 5,550; 6,370** |
