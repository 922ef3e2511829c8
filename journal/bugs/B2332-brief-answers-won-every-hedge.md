# B2332: a liar's brief answers kept a holder from fetching old blocks

**Fixed.** Found by reading the code, by a model, and then shown by a test. It was not shown on real processes.

Where a full answer took a second, an orderer that sent one block at a time won every hedge. A holder that packs a volume, or jumps to the tip, then went at the liar's pace.

**Cause.** `BlockDescent` ended a fetch at the first true block. The honest sources became suspect, and their answers came too late to count.

**Fix.** An answer that is neither full nor complete is held back while another source owes one, and its sender becomes suspect. The longest is taken after 16 s, since an honest source may have a gap.

**Cost.** Up to 16 s more for a fetch if the only source has a gap and another is silent. Where a megabyte takes over 16 s, a liar can still win.

**Test.** Two of the four seats in `BriefAnswersTest` failed without the fix.
