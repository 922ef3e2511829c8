# B3354: after `node move` by a root with a strict umask, the node did not start

**Fixed.** Found by independent testing of the operator's tools, by a model.

**Cause.** The `directory` file took its mode from the writer's umask, and the node runs as another user.

**Fix.** All of that file is public, so it is always written with mode 0644.

**Test.** `DirectoryFileTest`.
