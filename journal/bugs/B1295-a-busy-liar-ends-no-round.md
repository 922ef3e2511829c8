# B1295: one busy liar kept a request from ever being repeated

Found by reading the requester. Fixed.

A request began a new round at a timeout only if no peer's turn was still ahead, and a peer that said *busy* got its turn back.
A liar that named a rest which ended just at each timeout therefore always had a turn ahead. Honest peers that had once lacked the answer, or whose answer was lost, were never asked again.
A batch, a repair or a snapshot could then wait for as long as the liar kept its aim. Twenty liars that rest by turns need no aim.

A peer that has said *busy* is now asked out of turn, and no round waits for it.

Test: `RequesterTest.aPeerThatIsAlwaysBusyCannotKeepTheOthersFromBeingAskedAgain`.
