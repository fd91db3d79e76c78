# Several drives made a rover oscillate

- **Found by** an independent test of the clients.
- **Symptom.** Three participants drove one rover at 1 m/s, and its speed alternated between 0.2 and 1.45 m/s.
- **Cause.** Each sender's drive applied the whole correction, with its own traction.
- **Fix.** In engine version 3, a rover is driven once per step, at the mean of the held wheel speeds. Rovers with one drive
  keep their order and results.
- **Test.** `WorldProperty.DrivesOfSeveralSendersSetTheirMeanSpeed`.
- **Cost:** Ticks of engine version 3 with several drives on one rover have other hashes. Versions 1 and 2 keep the error.
