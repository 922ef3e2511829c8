# B3385: `follow` still took two mistakes in its URL for an outage

**Fixed.** Found by independent testing of the fixes to tokens and files, by a model. They were `protocolVersion=2` and a negative timeout, which B3273's fix let through as numbers.

**Fix.** The version must be one that the driver speaks, and no timeout may be negative.

**Test.** Two more rows of `DatabaseUrlTest.aParameterThatCannotMeanWhatItSaysIsRefused`.
