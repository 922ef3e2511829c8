# B2708: in German, a node with a missing file stayed halted

**Fixed.** Found by a model, on unchanged processes.

**Cause.** RocksDB and Java pass on the C library's words for an error, and not its number. `RocksErrors` looked for "No such file or directory", and the key cache for "No space left" and the like.

**Fix.** The launcher sets `LANGUAGE=C`, with which the C library translates nothing, whatever the locale. Nodes inherit it. A call of `setlocale` would also cover a program that embeds a node, but would add the foreign linker to each node's start.

**Test.** `LaunchTest.theSystemsErrorsAreNotTranslated`.
