# The documented return to an earlier release failed after a scheduled backup

- **Found by** an independent test of the operator's tools.
- **Symptom.** 0.2.0 refused the backup that had been taken before the upgrade.
- **Cause.** The upgrade steps did not ask for a separate directory, and the next backup converts a directory to format 2.
- **Fix.** The steps were wrong, and now ask for one. The conversion stays, because scheduled backups must continue after an
  upgrade.
- **Test.** None; no code changed.
- **Cost.** The space of one more backup.
