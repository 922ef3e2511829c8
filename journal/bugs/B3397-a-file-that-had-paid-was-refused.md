# B3397: a payment file that had paid was refused, and the advice paid it again

**Fixed** before any release. Found by independent testing of the fix of [B3380](B3380-a-files-header-changed-its-keys.md), by a model.
A `pain.001` had UTF-8's byte order mark and declared ISO-8859-1. Release 0.5.0 paid it. Its repeat got 400 and "Make them agree", and with an umlaut in its ids the corrected file paid again. A file of plain ASCII with that mark was refused too.

**Cause.** The parser refused such a file, and a parser cannot know whether the ledger has it. It also took the mark's own three bytes for text beyond ASCII.

**Fix.** The parser only notes the doubt. `FilePayer`, which every route passes, refuses the file if a fresh view shows that it has not begun. So a repeat keeps its answer, with any header.

**The option that lost.** The report suggested that the mark refuse nothing. A new file's references would then be signed garbled, which is B3221.

**Cost.** The refusal takes a read of the ledger.

**Tests.** `BankFileEnquiriesIT.aFileWhoseEncodingIsInDoubtCannotBeginAndKeepsItsAnswerIfItHas` and `Pain001Test.plainAsciiIsInNoDoubt`. Both failed without the fix.
