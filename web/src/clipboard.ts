import { getElement, showToast } from "./dom";

/** Shows `url` only on request, because the page may be on a projector. */
export async function copyLink(url: string, description: string, note = ""): Promise<void> {
  const showSuccess = () => showToast(`The ${description} is on your clipboard. ${note}`);
  try {
    await navigator.clipboard.writeText(url);
    showSuccess();
  } catch {
    // Browsers deny navigator.clipboard to a page without HTTPS.
    showCopyDialog(url, showSuccess);
  }
}

function showCopyDialog(url: string, onCopied: () => void): void {
  const dialog = getElement<HTMLDialogElement>("copy-dialog");
  const input = getElement<HTMLInputElement>("copy-text");
  const controller = new AbortController();
  const copyUrl = (event: ClipboardEvent) => {
    event.preventDefault();
    event.clipboardData?.setData("text/plain", url);
    dialog.close();
    onCopied();
  };
  document.addEventListener("copy", copyUrl, { signal: controller.signal });
  dialog.onclose = () => controller.abort();
  getElement("copy-confirm").onclick = () => {
    input.select();
    document.execCommand("copy");
  };
  getElement("copy-reveal").onclick = () => Object.assign(input, { value: url }).select();
  getElement("copy-cancel").onclick = () => dialog.close();
  input.value = "•".repeat(24);
  dialog.showModal();
  input.select();
}
