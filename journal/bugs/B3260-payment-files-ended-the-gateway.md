# B3260: six payment files of one limited token made the gateway run out of memory

**Fixed.** Found by independent testing of suspected failures, by a model, on real processes. It broke P20 and P63.

Each file had 100,000 payments with a `Ccy` of 1,400 characters. It was charged 45 MB, and held over 300 MB.

**Cause.** The derived schema has no lengths, and nothing checked those of the currency and the amount. A payment was charged a fixed size and its remittance text.

**Fix.** A `Ccy` of over 35 characters and an amount of over 64 are refused where they are read. A file is charged for each string that it keeps, by its real length and width (`HeapSizes`).
Two more things outlived the payment that brought them, uncharged: the parser's table of names, and its buffers, which never shrink. Both are now charged until the file has been read.

**An option that lost.** Refusing every `Ccy` that is not three letters would turn the `AM03` of one payment, which stored files have, into an error for the whole file.

**Cost.** A plain payment is charged about as much as before.

Three tokens then sent eight files at once, each of 100,000 payments with every kept field at its longest and beyond Latin-1. Two were answered, five got 429 and one lost its connection while it was sending. The gateway stayed ready.

**A large file can still starve beside bulks,** since it does not queue for its memory. Taking what `NbOfTxs` announces at once, and queueing for it, was tried beside eight callers' bulks of 5,000 from the same token, for 45 s each way.
Without it all 17 files and 45 bulks were answered. With it 6 of 15 files and 15 of 58 bulks got 429, so it was dropped. That load did not show the starvation, which was seen with three tokens. It would take room that is kept across callers.

**Tests.** `Pain001Test.aCurrencyOrAnAmountThatIsFarTooLongIsRefusedWhereItIsRead` and `whatAPaymentLeavesBehindIsCountedUntilTheFileHasBeenRead`.
