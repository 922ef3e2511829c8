# B3352: `node join` gave no index to a newcomer that its charter made an archiver

**Fixed.** Found by independent testing of the operator's tools, by a model. Once the former archivers had been replaced, no node had an index, and `statement` exited with 3. Nothing was lost.

**Cause.** `node join` and `amend` chose the setting by the present epoch.

**Fix.** Both ask the terms that seat the node.

**What is left.** A seated executor that a charter makes an archiver keeps its own setting, which [the guide](../../docs/pruning.md) tells its operator to change.

**Test.** `CeremonyTest.aNewcomerThatItsCharterMakesAnArchiverKeepsTheIndex`.
