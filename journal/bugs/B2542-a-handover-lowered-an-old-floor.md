# B2542: `folderFloor` let a handover lower an earlier release's floor

**Fixed.** Found by independent testing, by a model. B2381's fix caused it.

An earlier release keeps its floor in a file `HEIGHT`, which binds for ever. This release wrote the same file beside `HEIGHT.EPOCH`, and so took the other's for its own if the heights were equal, and deleted it if its own was higher. A handover then lowered both.

The copy for earlier releases is now named `0HEIGHT`. They read it as the same number, and this release ignores it. A plain `HEIGHT` always binds, so the mark `any` is gone.
The cost is one empty file that stays after an upgrade.

Test: "keeps an earlier release's floor beside an equal or higher one of an ended epoch", in `test/epochs.test.ts`, failed without the fix.
