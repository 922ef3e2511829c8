/** Numbers and times as people read them. Times are UTC, since members in several zones compare them. */

const GROUPED = new Intl.NumberFormat('en-US');
const COMPACT = new Intl.NumberFormat('en-US', { notation: 'compact', maximumFractionDigits: 1 });

export const NONE = '–';

export const number = (value) => (value === null || value === undefined ? NONE : GROUPED.format(value));
export const compact = (value) => COMPACT.format(value);
export const count = (value, one, many = `${one}s`) => `${number(value)} ${value === 1 ? one : many}`;
export const capital = (words) => words.charAt(0).toUpperCase() + words.slice(1);
export const spaced = (name) => name.replaceAll('-', ' ');

/** Minor units as a bigint, exactly. */
export function amount(minorUnits, scale) {
  const size = minorUnits < 0n ? -minorUnits : minorUnits;
  const unit = 10n ** BigInt(scale);
  const fraction = scale === 0 ? '' : `.${String(size % unit).padStart(scale, '0')}`;
  return `${minorUnits < 0n ? '−' : ''}${GROUPED.format(size / unit)}${fraction}`;
}

export function bytes(size) {
  if (size < 1000) return `${size} B`;
  return size < 1e6 ? `${(size / 1e3).toFixed(1)} kB` : `${(size / 1e6).toFixed(2)} MB`;
}

/** A time may be anything that a signer chose, so one that no calendar holds is shown as a number. */
export function dateTime(time) {
  const date = new Date(typeof time === 'bigint' ? Number(time) : time);
  return Number.isNaN(date.getTime()) ? `${time} ms` : date.toISOString().replace('T', ' ').replace('Z', '');
}

export const clock = (time) => dateTime(time).slice(-12);
