# Late transfers

A transfer is late if it has no verified outcome after 2 s. Figures are simulated, with seed 1, unless they say otherwise.

## The drill

`scripts/drill` writes one faults file and hands it to `bench` or `sim`, so it needed no new kind of fault. A stuttering member is a row of short pauses, and a site without power is a pause that ends in a kill.

- **Whom it counts.** With Zipf traffic the busiest member sends 3,300 a second in a burst, and has reserved 1,400. A token bucket would leave it out for two minutes afterwards. So a member is left out only in the seconds in which it exceeds its reservation.
- **Sites on real processes.** An emulated link does not know its peer, so every pair is 40 ms apart. That is a little harsher than four sites.
- **No goodbye.** A stopped process closes its links, and a leader with no link is skipped at once. A silent one is absent after one view. The parts `restart` and `site` had no timeout at all, so nothing was built.
