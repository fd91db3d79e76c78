import type { Api, LinkRecord } from "tickarena";
import { createButton, createRow, formatDate, setAction, showRows } from "./controls";
import { getElement } from "./dom";
import { copyLink, getShareToken, makeLink } from "./links";
import { pollWhileVisible } from "./side_panel";

const POLL_INTERVAL_MS = 5000;

/** Creates, lists and revokes an arena's share links. */
export function startSharePanel(api: Api, arenaId: number): void {
  const output = getElement<HTMLInputElement>("share-link");
  output.onfocus = () => output.select();

  const createLinkRow = ({ id, role, participantCount, expiresAt }: LinkRecord) => {
    const revokeLink = async () => {
      if (confirm(`Revoke this ${role} link? Everyone who joined with it is disconnected.`)) {
        await api.revokeLink(arenaId, id);
        output.hidden = true;
        await refreshList();
      }
    };
    const usage = role === "spectator" ? "" : `${participantCount} joined · `;
    return createRow(
      `${role[0].toUpperCase()}${role.slice(1)} link ${id}`,
      `${usage}until ${formatDate(expiresAt)}`,
      createButton("Revoke", revokeLink, "danger"),
    );
  };
  const refreshList = async () => {
    const links = (await api.listLinks(arenaId)).filter(({ isRevoked }) => !isRevoked);
    showRows("link-list", links, createLinkRow);
  };

  for (const role of ["student", "spectator", "teacher"] as const) {
    setAction(`share-${role}`, async () => {
      output.value = makeLink(await getShareToken(api, arenaId, role));
      // The page may be on a projector.
      output.hidden = role === "teacher";
      await copyLink(output.value, `${role} link`);
      await refreshList();
    });
  }
  pollWhileVisible(refreshList, POLL_INTERVAL_MS);
}
