// Numbers and times as text. Times are in UTC, like the agents' logs.

const UNIT_PREFIXES = ["", "k", "M", "G", "T", "P"];

/**
 * Formats with three significant digits: `2.5 Mpps`.
 * @param {number | null} value
 * @param {string} unit
 */
export function formatQuantity(value, unit) {
  if (value === null) return "unknown";
  const rounded = Number(value.toPrecision(3));
  const exponent = Math.min(
    Math.floor(Math.log10(Math.max(rounded, 1)) / 3),
    UNIT_PREFIXES.length - 1,
  );
  return `${rounded / 1000 ** exponent} ${UNIT_PREFIXES[exponent]}${unit}`.trim();
}

/** @param {number | undefined} value */
export function formatInteger(value) {
  return value?.toLocaleString("en-US") ?? "";
}

/**
 * @param {number} count
 * @param {string} noun In the singular.
 */
export function formatCount(count, noun) {
  return `${formatInteger(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {number} durationMs */
export function formatDuration(durationMs) {
  const seconds = Math.max(0, Math.round(durationMs / 1000));
  if (seconds < 120) return `${seconds} s`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min`;
  return seconds < 172_800
    ? `${Math.round(seconds / 3600)} h`
    : `${Math.round(seconds / 86_400)} days`;
}

/** @param {{expires_at_unix_ms: number | null}} item */
export function formatExpiry({ expires_at_unix_ms: unixMs }) {
  return unixMs === null ? "never" : formatDuration(unixMs - Date.now());
}

/** @param {string[]} names */
export function formatNames(names, maxCount = 3) {
  const remainder = names.length > maxCount ? ` and ${names.length - maxCount} more` : "";
  return names.slice(0, maxCount).join(", ") + remainder;
}

/** @param {number} unixMs */
export function formatTime(unixMs) {
  return new Date(unixMs).toISOString().slice(11, 19);
}

/** @param {number} unixMs */
export function formatDateTime(unixMs) {
  return new Date(unixMs).toISOString().slice(0, 19).replace("T", " ");
}

/**
 * @param {string} field A field of a match or a header.
 * @param {string | number} value
 */
export function formatFieldValue(field, value) {
  return field === "payload_prefix" && typeof value === "number"
    ? `0x${value.toString(16).padStart(8, "0")}`
    : String(value);
}
