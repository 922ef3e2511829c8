# B3396: one caller shuts out another's largest bulks of operations

**Open.** Found by independent testing of the gateway's limits, by a model. It breaks P63. By arithmetic, release 0.5.0 has it too.

## How it shows

One limited token held four slow uploads of large payment files. Another's bulk of 10,000 liens got 429 in 27 of 27 tries, and 200 once the uploads had ended. Beside three uploads it got 200.
In a mixed load of 18 callers, 4 MiB of clearings got 429 in 58 of 58 tries.

## Cause

One caller need leave only 171 MiB of the budget. Before a bulk is parsed, `PaymentRoutes.mostMemoryForBulk` assumes the most operations and the most positions at once. That is about 220 MiB for those liens, and 290 MiB for those clearings.

## Options

None of these was built.

| Option | What it would leave |
|---|---|
| Count operations and positions in the scan that counts the body's tokens | By arithmetic, both bulks above would fit. One with 10,000 operations and the most tokens is still charged over 210 MiB |
| Make one caller leave more | A caller could then not hold its own largest request, once that is over half of the budget |
| Read a bulk as it arrives, as a payment file is read, and drop each proof once it is checked | This is the likeliest whole fix, since it lowers what is really held |

## Test

`RequestLimitsTest.aCallerThatTakesAllItCanLeavesRoomForAnothersHeaviestBulkOfOperations`, which is marked as a known bug. It uses the charges after parsing, so a fix must also test the estimate before it.
