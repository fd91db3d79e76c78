type StorageName = "localStorage" | "sessionStorage";

/** Holds the items while the page is open, if the browser blocks site data or its quota is used. */
const unsavedItems = new Map<string, string>();

export function readItem(storageName: StorageName, key: string): string | undefined {
  const unsavedText = unsavedItems.get(storageName + key);
  try {
    return unsavedText ?? window[storageName].getItem(key) ?? undefined;
  } catch {
    return undefined;
  }
}

/** Omits the items that will not survive a reload. */
export function listKeys(storageName: StorageName): string[] {
  try {
    return Object.keys(window[storageName]);
  } catch {
    return [];
  }
}

export function readJsonItem<Value>(storageName: StorageName, key: string): Value | undefined {
  return (JSON.parse(readItem(storageName, key) || "null") as Value | null) ?? undefined;
}

/** Returns false if the item will not survive a reload. */
export function writeItem(storageName: StorageName, key: string, text: string): boolean {
  try {
    window[storageName].setItem(key, text);
    unsavedItems.delete(storageName + key);
    return true;
  } catch {
    unsavedItems.set(storageName + key, text);
    return false;
  }
}
