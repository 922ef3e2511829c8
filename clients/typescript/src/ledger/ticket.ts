import type { Hex } from '../codec/bytes.ts';
import { checked, hash, i64, list, struct, u8, union, type ValueOf } from '../codec/layout.ts';
import { hashOf } from '../crypto/hash.ts';

const TICKET_TAG = 16;

/** What the bodies of a draft with a deadline share, so that only one of them runs. Any of the `parties` may use it up. */
export const Ticket = struct({
  terms: hash,
  deadlineMillis: i64,
  parties: checked(
    list(u8, i64),
    (parties) =>
      parties.length >= 1 &&
      parties.length <= 64 &&
      parties.every((party, at) => at === 0 || (parties[at - 1] as bigint) < party),
    'a ticket has 1 to 64 parties, in rising order',
  ),
});
export type Ticket = ValueOf<typeof Ticket>;

const Tagged = union('operation', TICKET_TAG, { ticket: Ticket });

/** The name under which the register files a ticket's use. */
export function nameOfTicket(ticket: Ticket): Hex {
  return hashOf('leaf', Tagged, { ...ticket, type: 'ticket' });
}
