# Bugs that the liars found

## Disgraced dispersers starved the honest ones

- **Symptom:** with the top 20 dispersers cutting void batches, the median wait stayed at 650 ms of simulated time, long after
  executors had reported them and clients had left them. With no liar it is 123 ms.
- **Cause:** a disgraced disperser is held to one batch a second, and so was always being made to wait. That marked it as
  wanting more, and the budget went on setting a share aside for it. The honest disperser that clients had fallen back to
  was left 13 batches in ten seconds.
- **Fix:** one that is held to the floor does not count as wanting more. The median is now 135 ms.
- **Found by:** timing each lie at full strength and full size ([liars](../liars.md)). Nothing failed, since transfers were still
  saved. `SharedBudgetTest.dispersersHeldToTheFloorKeepNoShareFromTheOthers` guards it.
