const TRUNCATION_SUFFIX = "… (cut off)";

export function truncateText(text: string, lengthMax: number): string {
  return text.length > lengthMax
    ? text.slice(0, lengthMax - TRUNCATION_SUFFIX.length) + TRUNCATION_SUFFIX
    : text;
}

/** Formats a value for the output. Data looks like JSON, but keeps the values that JSON lacks. */
export function formatValue(value: unknown, lengthMax: number): string {
  // Each value takes at least one character, so further ones would be cut off.
  let remainingCount = lengthMax;
  const formatItems = <Item>(items: Iterable<Item>, formatItem: (item: Item) => string) => {
    const texts: string[] = [];
    for (const item of items) {
      if (remainingCount-- <= 0) {
        break;
      }
      texts.push(formatItem(item));
    }
    return texts.join();
  };
  const formatNested = (item: unknown, ancestors: unknown[]): string => {
    if (typeof item === "string" || item instanceof Date) {
      return JSON.stringify(item);
    }
    if (typeof item !== "object" || !item || item instanceof Error || item instanceof RegExp) {
      return String(item);
    }
    if (ancestors.includes(item)) {
      return "[circular]";
    }
    const formatChild = (child: unknown) => formatNested(child, [...ancestors, item]);
    if (item instanceof Promise) {
      return "[a promise; add await]";
    }
    if (item instanceof Map) {
      return `Map {${formatItems(item, (entry) => entry.map(formatChild).join(" => "))}}`;
    }
    if (item instanceof Set) {
      return `Set {${formatItems(item, formatChild)}}`;
    }
    if (Array.isArray(item) || (ArrayBuffer.isView(item) && Symbol.iterator in item)) {
      return `[${formatItems(item as Iterable<unknown>, formatChild)}]`;
    }
    return `{${formatItems(Object.entries(item), (entry) => entry.map(formatChild).join(":"))}}`;
  };
  try {
    return truncateText(typeof value === "string" ? value : formatNested(value, []), lengthMax);
  } catch {
    return "[an object that cannot be printed]";
  }
}
