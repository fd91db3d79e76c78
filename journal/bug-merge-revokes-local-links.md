# Restoring another cluster's arena revoked local links

- **Found by** an independent test of the operator's tools.
- **Symptom.** After `restore --arena`, links from this cluster's command line got `token_revoked`.
- **Cause.** The backup's revoked subjects apply to the whole cluster, and every cluster's command line is the subject `admin`.
- **Fix.** If the cluster has none of the backup's arenas, and a new revocation of `admin` or of an owner is later than a local
  arena's creation, the restore fails before it changes anything.
- **Rejected.** Omitting such a revocation. Two clusters can share a token key or a sign-in service, so a revoked token could
  open the restored arena.
- **Test.** `ForeignRevocationTest`.
- **Cost.** Such a merge needs the same revocation by hand, and new links. Other subjects are still revoked without a notice.

## After an earlier merge

An independent review found that one arena from the backup, or one with an equal sequential id, turned the check off. It now covers
each local arena that is neither in the backup, by id and history, nor a copy from it (`SecondMergeTest`, which failed before).
Local links to such a copy still end with the backup's revocation.

The next review found that this refused the cluster's own backup, if a rollback had brought back an arena that the backup lacks.
One arena with an entry's id and history id now proves that the backup is this cluster's (`OwnBackupTest`, which failed before).
A cluster that was restored from an older backup has no such arena, so the merge of a newer one can still be refused.

## An arena that is newer than the revocation

An independent test of the operator's tools found that a merge still revoked the links of such an arena. The check compared the
arena's creation time, but a link has the `iat` of its creator's token, which may be older or absent. The cluster does not store
that time, so the check now ignores times (`OlderAccountTokenTest`, which failed before).

**Cost:** a merge into a replacement cluster that already has new arenas needs each such revocation by hand.

## Open: other creators

An independent review found that a merge still ends the local links of a guest teacher, or of an admin with another subject, if the
backup revokes the same subject. Only a link's token names its creators, so the cluster cannot tell which revocations end links.
No fix was built. Two remain to try: storing each link's creators, which changes a stored format and misses existing links, or refusing
every new foreign revocation, which needs one request by hand for each. `GuestLinkMergeTest` is expected to fail.
