// Text for numbers and times. Times are in UTC, as in the CLI and the logs.

const ABSENT = "–";
export const MAX_DIGIT_COUNT = 7;
const DURATION_UNITS = [["d", 86400], ["h", 3600], ["min", 60], ["s", 1]];
const BYTE_UNITS = ["B", "kB", "MB", "GB", "TB", "PB"];

export function formatCount(count, noun) {
  const digits = count.toLocaleString("en-US");
  return noun ? `${digits} ${noun}${count === 1 ? "" : "s"}` : digits;
}

export function formatPercent(fraction, decimalCount = 1) {
  return fraction == null ? ABSENT : `${(100 * fraction).toFixed(decimalCount)}%`;
}

export function formatNumber(value, digitCount = 3) {
  const isExtreme = value && (Math.abs(value) < 1e-4 || Math.abs(value) >= 1e15);
  const notation = isExtreme ? "scientific" : "compact";
  return value?.toLocaleString("en-US", { notation, maximumSignificantDigits: digitCount }) ?? ABSENT;
}

/** Return the number of significant digits that separates the lowest of `values` from the highest. */
export function countDigits(values) {
  const [low, high] = [Math.min(...values), Math.max(...values)];
  const digitCount = high > low ? Math.ceil(Math.log10(Math.max(high, -low) / (high - low))) : 0;
  return Math.min(Math.max(digitCount, 3), MAX_DIGIT_COUNT);
}

export function formatBytes(byteCount) {
  const exponent = Math.min(Math.floor(Math.log10(byteCount || 1) / 3), BYTE_UNITS.length - 1);
  return `${Number((byteCount / 1000 ** exponent).toPrecision(3))} ${BYTE_UNITS[exponent]}`;
}

export function formatDate(time) {
  return time ? new Date(time).toISOString().slice(0, 10) : ABSENT;
}

export function formatTime(time) {
  return new Date(time).toISOString().slice(0, 16).replace("T", " ");
}

/** `now` is the cluster's time, by which deadlines are measured. The browser's clock may differ. */
export function formatRelativeTime(time, now) {
  const difference = (Date.parse(time) - Date.parse(now)) / 1000;
  const seconds = Math.max(1, Math.floor(Math.abs(difference)));
  const index = DURATION_UNITS.findIndex(([, unitSeconds]) => seconds >= unitSeconds);
  const [[unit, unitSeconds], [minorUnit, minorSeconds] = []] = DURATION_UNITS.slice(index);
  const minorCount = minorSeconds > 1 ? Math.floor((seconds % unitSeconds) / minorSeconds) : 0;
  const duration = `${Math.floor(seconds / unitSeconds)} ${unit}${minorCount ? ` ${minorCount} ${minorUnit}` : ""}`;
  return difference >= 0 ? `in ${duration}` : `${duration} ago`;
}
