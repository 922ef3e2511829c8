# Bugs found by fuzzing

All need a record to change behind the store's checksums. No input from the network has broken a property yet.

| Symptom | Cause | Fix | Found by |
|---|---|---|---|
| A stored batch with an unknown state byte was read as not ordered, so its piece would have been deleted | Every value but 1 meant "held" | It is damage | `layouts`: the record did not encode back to its bytes |
| A checkpoint had 255 spellings. No harm followed | Every value but 0 meant that a finalization follows | It is damage | `layouts`, once the vectors of trades and statements were among its seeds |
| An orderer never finished starting | It walks down its recent blocks by the height inside each, so one filed under a lower height is met for ever | A step that does not go down is damage | `disks`, with random edits |
| An executor stopped on a late retry, and would have again after each restart | The id index trusted the length of its runs, the positions in them, and the result found there | All three are damage | `disks`, with random edits |
| An orderer stopped at each start | A stored certificate named a voter that does not exist | It is damage | `disks`, with random edits |

The first form of `disks` changed one record after a short run, and some 1,000 coverage-guided inputs found nothing. The
last three came from random edits (1,592 inputs, besides the run that hung) once it also changed whole tables, after a
longer run. That form has not had a coverage-guided run yet, and probably has more to find.

The script itself had stopped working: `layouts` loads every class, the vector kernels among them, and only the tests were
given that module. It was noticed when the `rules` target was added.

One finding was the target's own mistake: it held that a changed genesis file can never be accepted, and Jazzer wrote a
valid one for another network by copying the hash out of the comparison. It now checks that what is read can be written
and read again.

Jazzer runs from a script and not through its JUnit binding, so that its agent stays out of the JVM that the other tests
share. The binding was not tried.

| First runs, on a busy machine | Inputs |
|---|---|
| 30 s each: `frames`, `wire`, `layouts`, `batch` | 385,620; 215,832; 72,508; 581,553 |
| 30 s each: `receipt`, `evidence`, `key`, `plan`, `trace`, `faults` | 300,210; 329,412; 62,606; 12,847; 15,495; 16,552 |
| 200 s each: `machines`, `chunks`, `disks` (first form) | 551,143; 582; 774 |
