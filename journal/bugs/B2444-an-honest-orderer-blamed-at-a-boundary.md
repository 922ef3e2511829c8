# B2444: an executor blamed an honest orderer as an epoch began

**Open.** Found by chaos seed 111461 of `14182b5a`. No fix has been tried.

Two milliseconds after epoch 5 began, an executor blamed `ordering:4` for a broken chain. That leaves no evidence, but warns its operator falsely.
The suspect is the last case of `SegmentChecker.check`, which blames whoever offers blocks that do not follow its head.

Test: `FailingSeedsTest.noHonestOrdererIsBlamedAsAnEpochBegins` is expected to fail.
