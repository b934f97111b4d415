// Each shows NaN, which means "not known", as a dash.

const WHOLE = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const SHORT = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const UNITS = Object.entries({ d: 86_400e6, h: 3600e6, min: 60e6, s: 1e6 });

/** @param {number} value */
export function count(value) {
  return Number.isNaN(value) ? "–" : (value > 0 && value < 1 ? SHORT : WHOLE).format(value);
}

/** @param {number} micros */
export function time(micros) {
  if (Number.isNaN(micros)) {
    return "–";
  }
  const [unit, size] = UNITS.find(([, least]) => Math.abs(micros) >= least) ?? ["ms", 1e3];
  return `${SHORT.format(micros / size)} ${unit}`;
}

/** @param {number} size */
export function bytes(size) {
  const power = Math.min(3, Math.floor(Math.log2(Math.max(1, size)) / 10));
  return `${SHORT.format(size / 1024 ** power)} ${["B", "KiB", "MiB", "GiB"][power]}`;
}

/** @type {(number: number, noun: string) => string} */
export const counted = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;
