# B2645: `netting sign` did not show the reference and memo that it signed

**Fixed.** Found by reading the code, by a model, and then shown on a real network.

**Cause.** The command checked the transfers and the id, and printed the positions. The drafter also chooses a reference, which every bank's statement shows, and a memo.

**Fix.** It prints both first, quoted and escaped as `trade show` does, and its JSON has `reference` and `memo`. It still asks no question, so a bank that wants to read them before it signs runs `trade show`. Refusing such a draft would have broken `netting draft --reference`.

**Test.** `InterbankIT.theExchangeSettlesADayNetAndNeitherAReplayNorASecondDraftSettlesItTwice` failed without the fix. A first test failed with and without it, since its set-up dropped the text.
