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

## Other creators

An independent review found that a merge still ends the local links of a guest teacher, or of an admin with another subject, if the
backup revokes the same subject. Only a link's token names its creators, so the cluster cannot tell which revocations end links.
The check now refuses every new foreign revocation while the cluster has an arena from another source, and lists them all. That
includes key deletions, since clusters can share a key. `GuestLinkMergeTest` failed before. Storing each link's creators was
rejected: it changes a stored format and misses existing links.

Cost: such a merge needs one request for each new revocation, even one that ends no link. So does a cluster's own backup
after a rollback that leaves no arena in common, because nothing else identifies a backup's cluster.
