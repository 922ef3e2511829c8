# B940: the lie `false-root` crashed its teller after the first epoch

Fixed, in the tests' own code. `scripts/nemesis --amend` showed it as an executor that exited by itself.

The forged seal lacked the header that later epochs need. The simulator then let a faulty node crash, so its tests of false roots in later epochs passed with a silent executor.

`LaterLiesTest` demands that each liar stays up and tells its lie in a later epoch. It fails for `false-root` without the fix.
