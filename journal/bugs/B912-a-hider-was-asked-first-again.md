# B912: an executor that hid results was asked first again

Fixed. Found by `WayBackTest.anOwnExecutorThatHidesResultsStrandsTheMemberOnlyOnce`, when the fix of B911 changed its trace.

A parcel that had been stuck in a failed lane was at last saved by the disperser. The client held its lateness against the honest executor that watched it, and
turned to the next, which was the hider. That failed the disperser's trial, and transfers waited 9 s for another.

Such a parcel now demotes nobody. Of 20 traces of that test, one failed before B911's fix, five after it, and none now.
Two guesses changed nothing: that an earlier parcel ended the trial, and that newer parcels took all the samples.
