# B2255: a merged benchmark compared starting balances only with the first share's

Fixed. Found by reading, by a model, and then shown by the test below.

Two shares that read different balances at one height passed, if the first share had read at another height and the sums agreed. Every pair of shares is now compared: each balance at one height, and the sums otherwise.

Test: `SharedStartTest.anyTwoSharesThatReadAtOneHeightMustAgreeOnEveryBalance` failed with the old comparison.
