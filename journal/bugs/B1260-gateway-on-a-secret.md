# B1260: a gateway refused a read-only secret as its folder

Found by running a gateway as a container would, by a model.

A member's folder had to have mode 0700, and a Kubernetes secret's has 1777 whatever its files have. The message advised a `chmod`, which a read-only mount refuses.
A folder on a read-only mount now passes, and each key's own mode is still checked. That costs nothing.

Test: `CeremonyTest.aFolderThatNobodyCanWriteToMayHaveAnyMode`, which failed before.
