/** The calendar repeats every 400 years, which brings any 64-bit time within the range of a `Date`. */
const CYCLE_YEARS = 400n;
const CYCLE_MILLIS = 146_097n * 86_400_000n;

/** A time in ISO 8601, exactly as the ledger's files show it: with no fraction if that is zero. */
export function instant(timeMillis: number | bigint): string {
  const millis = BigInt(timeMillis);
  const near = new Date(Number(millis % CYCLE_MILLIS)).toISOString();
  const year = BigInt(near.slice(0, 4)) + (millis / CYCLE_MILLIS) * CYCLE_YEARS;
  const sign = year < 0n ? '-' : year > 9999n ? '+' : '';
  const digits = (year < 0n ? -year : year).toString().padStart(4, '0');
  return sign + digits + near.slice(4).replace('.000Z', 'Z');
}
