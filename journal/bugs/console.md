# Bugs in the console

| Symptom | Cause | Fix | Found by |
|---|---|---|---|
| A latency of 120 ms where the benchmark measured 76 | It started from a batch's cut time, which dispersers set back | It samples transactions' ids: [the story](../console.md) | A screenshot beside the benchmark's report |
| A genuine CSV statement was called not genuine | Only the JSON form names its format, so the CSV was checked as a receipt | It is known by its header | The test in Chromium |
| A memo of random bytes filled its card with junk, and could have held marks that reverse text | It was decoded as text, whatever it was | Such a memo is shown by its length | A screenshot at full size |

**On a phone a statement showed no amounts,** which lay off the screen to the right, **and its opening balance was dated before genesis,** since the usual period is a week.
Each entry now wraps, and the period begins no earlier than genesis. `web-console.test.ts` checks both, at 375 px.
