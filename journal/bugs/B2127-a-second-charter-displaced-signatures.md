# B2127: nodes forgot a member's signatures when it submitted another amendment

Found by independent testing of epochs and recovery, by a model. Fixed.

A node kept one amendment for each submitter. So a signature on a second charter displaced that on the first, and copies that one member submitted in turn never added up.

A node now merges a member's copies of one charter, and keeps its last eight charters. Some bound is needed, since any member can draft without end, and `charter submit` states it. It costs eight times the memory.

Test: `MembershipTest.aMembersCopiesAddUpWhateverElseItSubmitsBetweenThem`, which fails without the fix.
