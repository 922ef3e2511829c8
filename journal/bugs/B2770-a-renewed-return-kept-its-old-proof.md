# B2770: a renewed return kept the proof of an ended epoch

Fixed before any release had returns. Found by independent testing, by a model.

A return can run only in the epoch of its payment's proof. `trade renew` copied the old operations, so after a charter it wrote a draft that was refused with `unproven-payment`, however often it was renewed. No money moved wrongly.

`Draft.renewing` now proves each returned payment afresh, and refuses if the entry of that number is no longer that payment. `SecondVersionIT` renews a return across a charter.
