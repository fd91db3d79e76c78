# A strong motor on a light hub missed its target

**Found by.** An independent review of engine version 3 before its release, on a real cluster.

**How it showed.** A 0.1 m hub with five welded links and 20,000 N m was at arbitrary angles after 15 s.

**Cause.** Newton's method alternated between joint errors a few micrometers apart, at every length of the interval. The
mechanism was then abandoned to the kernels, and did not recover.

**Fix.** From the third halving on, an interval is accepted after the last correction if no joint's error has changed by
more than 0.1 mm.

**Failed attempts.** I first blamed the tension and limited the motor's acceleration. About as many arms still failed.

**Test.** `WorldProperty.StrongMotorOnALightHubHoldsItsTarget`. In the review's sweep of 324 arms, none instead of 10
miss their targets by over 0.002 rad.

**Cost.** Changes engine version 3.
