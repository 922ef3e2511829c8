# B3221: the gateway ignored a payment file's charset, and signed a garbled reference

**Fixed.** Found by independent testing of the connectors, by a model, on real processes. It broke P38 and P58.

A file declared ISO-8859-1, and was posted as UTF-8 with `charset=UTF-8`, as HTTP libraries post a string. The creditor saw `fÃ¼r MÃ¼hle`.

**Cause.** The route gave the parser only the bytes.

**Fix.** The order of RFC 7303 holds: a byte order mark, then the header, then the declaration. Bytes that are not in the header's charset are an error, and so is an unknown charset. A file that is not in the encoding that it declares now hears so.

**An option that lost.** Refusing a file whose header and declaration differ would refuse what .NET's `StringWriter` makes, which the standard allows.

**Cost.** A file that 0.5.0 read garbled now has other texts, so sending it again gives `DU01` and pays nothing. Without the `charset` it reads as it did.

**Tests.** `Pain001Test.aByteOrderMarkDecidesAndThenTheCharsetThatAFileIsSentWith` and `bytesThatAreNotInTheirCharsetAreRefused`.
