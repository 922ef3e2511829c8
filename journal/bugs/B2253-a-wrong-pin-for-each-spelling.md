# B2253: a wrong PIN was offered once for each spelling of a token's URI

Fixed. Found by reading, by a model, and then shown by the test below. It broke P49.

Two key files named one token and one PIN file, with and without `file:`. One process offered the wrong PIN twice, and a few tries lock a token. Rejected PINs were kept by the URI's text.

They are now also kept by the maker, serial number and label that the token reports, and its logins take turns. A canonical URI was rejected, since one may name the label and another the serial number. It costs one more call for each login.

Test: `HsmKeysIT.wrongPinIsOfferedOnceAndACorrectedOneIsTakenUp` failed without the fix.
