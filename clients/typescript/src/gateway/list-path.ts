import { wellFormed } from '../errors.ts';
import { firstKey, type Selection } from '../proof/list.ts';

export interface PageOptions {
  /** The `nextCursor` of the page before. */
  readonly cursor?: string | undefined;
  /** The most records wanted: 1 to 1,024, which is the default. */
  readonly limit?: number;
}

/** The gateway's route for a page of a list. It throws for a caller's mistake, which must not pass for a gateway's lie. */
export function pathOfList(selection: Selection, { cursor, limit }: PageOptions): string {
  firstKey(selection, cursor);
  const query = new URLSearchParams({ limit: `${limit ?? 1024}`, ...(cursor !== undefined && { cursor }) });
  switch (selection.type) {
    case 'accounts':
      return `/v1/members/${selection.member}/accounts?${query}`;
    case 'holders':
      return `/v1/assets/${selection.asset}/holders?${query}`;
    case 'holds': {
      const { account, asPayer, asPayee } = selection;
      wellFormed(asPayer || asPayee, 'the account must be the payer, the payee or both');
      return `/v1/accounts/${account}/holds?${query}&side=${asPayer ? (asPayee ? 'both' : 'payer') : 'payee'}`;
    }
  }
}
