# B3252: the archive's README and hints gave commands that it lacks

**Fixed.** Found by independent testing from the guides, by a model.

**Cause.** The archive had the checkout's README, and every hint said `./granary`.

**Fix.** Hints use `CommandName`, which is `granary` unless a checkout's launcher says otherwise. The archive's README has a first section of its own, and its pages say `granary` for every command that it has.

**Test.** `scripts/smoke-release` runs a hint of `up` as it is printed, and reads the README.
