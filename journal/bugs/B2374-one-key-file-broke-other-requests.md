# B2374: one unreadable key file made other requests a 500

**Fixed.** Seen once by independent testing, by a model.

With a file of mode 644 in a running gateway's `keys/`, a draft for another member's account was a 500. Looking for any key that was not yet known read every file, and stopped at the first bad one.

A search now reads all the files that it can, and fails only if none has the key. A gateway logs that failure, and treats the key as missing. Commands still stop with the file's name.

Test: `InterbankIT.aKeyFileThatCannotBeReadCostsAGatewayOnlyThatKey` failed without the fix.
