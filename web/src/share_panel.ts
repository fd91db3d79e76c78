import { type Api, type LinkRecord, readTokenClaims } from "tickarena";
import {
  createButton,
  createRow,
  formatDate,
  formatNames,
  markListOutdated,
  setAction,
  showRows,
} from "./controls";
import { getElement, setText } from "./dom";
import { copyShareLink } from "./links";
import { pollWhileVisible } from "./side_panel";

const POLL_INTERVAL_MS = 5000;

const markOutdated = () => markListOutdated("link-list");

function getLinkName({ id, role }: LinkRecord): string {
  return `${role[0].toUpperCase()}${role.slice(1)} link ${id}`;
}

/** Names the other links and the people that the revocation of `link` affects. */
async function describeRevocation(api: Api, arenaId: number, link: LinkRecord): Promise<string> {
  const [links, roster] = await Promise.all([api.listLinks(arenaId), api.getRoster(arenaId)]);
  const hasLink = (list: LinkRecord[], id?: number | null) => list.some((other) => other.id === id);
  const addDescendants = (roots: LinkRecord[]) => {
    const result = [...roots];
    // A link follows its parent in the list.
    links.forEach(
      (other) => !other.isRevoked && hasLink(result, other.parentId) && result.push(other),
    );
    return result;
  };
  const listPeople = (list: LinkRecord[]) =>
    roster.participants
      .filter(
        ({ linkId, status }) => hasLink(list, linkId) && (status === "live" || status === "stale"),
      )
      .map(({ name, role }) => name || `a ${role}`);
  const revokedLinks = addDescendants([link]);
  const people = listPeople(revokedLinks);
  // The list omits expired links, of which any newer one may descend from a teacher's `link`.
  const hasUnknownAncestry = ({ isRevoked, parentId }: LinkRecord) =>
    !isRevoked && (parentId ?? 0) > link.id && !hasLink(links, parentId);
  const possibleLinks = addDescendants(
    link.role === "teacher" ? links.filter(hasUnknownAncestry) : [],
  );
  const possiblePeople = listPeople(possibleLinks);
  const childNames = revokedLinks.slice(1).map(getLinkName);
  return [
    `Revoke ${getLinkName(link)}? Nobody who joined with it can return.`,
    childNames.length > 0 &&
      `This also revokes the links made with it: ${formatNames(childNames)}.`,
    people.length > 0 && `Disconnected now: ${formatNames(people)}.`,
    revokedLinks.some(({ role }) => role === "spectator") && "Its spectators are disconnected.",
    possibleLinks.length > 0 &&
      `Through an expired link, it may also revoke ${formatNames(possibleLinks.map(getLinkName))}.`,
    possiblePeople.length > 0 && `That would disconnect ${formatNames(possiblePeople)}.`,
    hasLink(revokedLinks, readTokenClaims(api.endpoint.token).linkId) &&
      "You will be disconnected too.",
  ]
    .filter(Boolean)
    .join("\n\n");
}

/** Creates, lists and revokes an arena's share links. */
export function startSharePanel(api: Api, arenaId: number): void {
  const output = getElement<HTMLInputElement>("share-link");
  output.onfocus = () => output.select();

  const createLinkRow = (link: LinkRecord) => {
    const revokeLink = async () => {
      if (confirm(await describeRevocation(api, arenaId, link))) {
        await api.revokeLink(arenaId, link.id);
        output.hidden = true;
        await refreshList().catch(markOutdated);
      }
    };
    const usage = link.role === "spectator" ? "" : `${link.participantCount} joined · `;
    const detail = `${usage}until ${formatDate(link.expiresAt)}`;
    return createRow(getLinkName(link), detail, createButton("Revoke", revokeLink, "danger"));
  };
  const refreshList = async () => {
    const links = (await api.listLinks(arenaId)).filter(({ isRevoked }) => !isRevoked);
    showRows("link-list", links, createLinkRow);
  };

  for (const role of ["student", "spectator", "teacher"] as const) {
    setAction(`share-${role}`, async () => {
      const url = await copyShareLink(api, arenaId, role);
      // The page may be on a projector.
      output.hidden = role === "teacher";
      output.value = output.hidden ? "" : url;
      await refreshList().catch(markOutdated);
    });
  }
  pollWhileVisible(refreshList, POLL_INTERVAL_MS, markOutdated);
}

/** Only lists and revokes links. An imported experiment has no other page for that. */
export function startLinkList(api: Api, arenaId: number): void {
  setText("share-title", "Links");
  getElement("share-buttons").hidden = true;
  getElement("panel").append(getElement("share-section"));
  getElement("share-section").hidden = false;
  startSharePanel(api, arenaId);
}
