# B2545: a command with a slow clock made drafts that could not run

**Fixed.** It is what B2376 left. Found by reading the code, and shown on real processes, by a model.

With a clock two days slow, `--draft` wrote a file whose window had closed. `--at +1s` and a hold's `--expires +1h` counted from that clock too.

`--draft`, `trade draft`, `trade renew`, `netting draft` and `--expires` now count from the later of the clock and a fresh seal, which costs one more read. A clock that is over 30 s fast fails that read, and is named.

A command that sends at once still dates its id by its own clock, since it must name the id even if the ledger does not answer. On a slow clock it is proven expired, and pays nothing.

Test: `SpoiledRepeatsIT.aDraftFromASlowClockRuns` failed without the fix.
