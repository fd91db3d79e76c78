# A second upgrade paused after a return to 0.1.0

- **Found by** an independent test of the operator's tools.
- **Symptom.** Upgrade, return to 0.1.0 with empty data directories and a backup, and upgrade again without a reboot:
  every partition reports lost logs and waits for a forced recovery.
- **Cause.** The restart markers of the first upgrade remain, and refute the new disks. No page described a return.
- **Fix.** The changelog describes the return, which includes erasing the markers. The code is unchanged: a node cannot
  tell these disks from copies taken before the first upgrade, because format 1 has no identity, and such copies must
  pause the partition. The data that the markers certified was in fact erased.
- **Test.** None; the finder's control, which erases the markers, upgrades without a pause.
- **Cost.** None.
