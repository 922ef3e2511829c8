# B2376: a gateway with a wrong clock made drafts that could not run

**Fixed.** Found by reading the code, by a model.

A gateway whose clock was two days slow gave out a draft whose window had closed. `/v1/drafts` dated the id, and judged `opens`, by its own clock.

It now takes the time from a fresh seal, which costs one more read. The commands still date a draft by their own clock.

Test: `SpoiledRepeatsIT.onAWrongClock` failed without the fix.
