# B3221: the gateway ignored a payment file's charset, and signed a garbled reference

**Fixed.** Found by independent testing of the connectors, by a model, on real processes. It broke P38 and P58.

A file declared ISO-8859-1, and was posted as UTF-8 with `charset=UTF-8`, as HTTP libraries post a string. The creditor saw `fÃ¼r MÃ¼hle`.

**Cause.** The route gave the parser only the bytes.

**Fix.** A file is read by its declaration, and is refused if that names an encoding outside Unicode, the file is not plain ASCII, and its header or byte order mark says otherwise. A file that is not in the encoding that it declares hears so.

**The option that lost.** The first fix (ed943b61f) followed RFC 7303, by which the header decides. It [paid a file twice](B3380-a-files-header-changed-its-keys.md).

**Cost.** What .NET's `StringWriter` makes, which declares `utf-16` and is sent as UTF-8, is refused with its cause, though the standard allows it.

**Tests.** `Pain001Test.aFileIsReadAsItDeclaresWhateverItIsSentWith`, `aFileThatContradictsItsEncodingIsInDoubt` and `aFileThatIsNotInItsDeclaredEncodingIsRefused`. [B3397](B3397-a-file-that-had-paid-was-refused.md) mended the refusal of a repeat.
